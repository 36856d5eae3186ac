"""Constructs a shard's components and connects them to each other."""

import random
import time
from collections.abc import Coroutine
from typing import Any

from aiohttp import web

from splittune.codec.half_precision import count_half_precision_bytes
from splittune.codec.weights.package import read_description
from splittune.codec.weights.shard_model import load_shard_model
from splittune.processes import count_usable_cores
from splittune.protocol.messages import ShardAddress
from splittune.protocol.shard_url import parse_shard_url
from splittune.run.directory import RunDirectory
from splittune.run.keyring import Keyring
from splittune.shard.admission.capacity import (
    FleetLimits,
    ShardLimits,
    compute_token_fraction,
)
from splittune.shard.admission.fleet_claims import (
    FleetClaims,
    ResourceCounts,
    compute_phone_share,
    has_starved_peer,
)
from splittune.shard.admission.keyframe_budget import WINDOW_SECONDS
from splittune.shard.admission.service import Admission
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.api.authentication import Authenticator
from splittune.shard.api.held_records import RecordChecker
from splittune.shard.api.listener import enforce_connection_limits
from splittune.shard.api.membership_service import MembershipService
from splittune.shard.api.package_files import PackageFileService
from splittune.shard.api.request_reader import RequestReader
from splittune.shard.api.response_writer import ResponseWriter
from splittune.shard.api.routes import HttpApi
from splittune.shard.api.succession import SuccessionService
from splittune.shard.api.traffic_meter import TRAFFIC_METER_KEY, TrafficMeter
from splittune.shard.drain import DrainState
from splittune.shard.evaluation.candidates import CandidateTracker
from splittune.shard.evaluation.service import EvaluationService
from splittune.shard.options import ShardOptions
from splittune.shard.reference_collector import ReferenceCollector
from splittune.shard.reference_storage import ReferenceStorage
from splittune.shard.routing import Router
from splittune.shard.run_gate import RunGate
from splittune.shard.run_tracker import RunTracker
from splittune.shard.step.adapter_sync import SyncEncoder
from splittune.shard.step.attempts import AttemptTable
from splittune.shard.step.computation import ComputeResources
from splittune.shard.step.error_audit import ErrorAuditor
from splittune.shard.step.forked_passes import ForkedPasses, is_forking_faster
from splittune.shard.step.grants import GrantService
from splittune.shard.step.group_commit import GroupCommitter
from splittune.shard.step.passes import LocalPasses
from splittune.shard.step.references import StepReferences
from splittune.shard.step.service import StepService
from splittune.shard.step.updates import UpdateService
from splittune.shard.step.worker_pool import WorkerPool
from splittune.shard.store_client import StoreClient
from splittune.shard.watermark import WATERMARK_FILE_NAME
from splittune.store.records import ShardLease
from splittune.store.rotations import SecretKind
from splittune.training.clip_norms import measure_clip_norms
from splittune.training.traffic_plan import create_traffic_planner


class ShardComponents:
    def __init__(self, run: RunDirectory, options: ShardOptions) -> None:
        self._run = run
        self._options = options
        self._settings = run.bundle.manifest.settings
        self._spec = run.bundle.inspect_model(options.model_name)
        self._model, self._phone_head = load_shard_model(
            self._spec, options.compute, run.bundle.files, run.repair_path
        )
        self._thread_count = options.compute.threads_per_step or 1
        default_worker_count = max(1, count_usable_cores() // self._thread_count)
        self.worker_count = options.settings.worker_count or default_worker_count
        self._passes = self._create_passes()
        self._keyring = Keyring(run.server_configuration, run.bundle.run_id)
        self._signer = self._keyring.signer
        self._store = StoreClient(run.open_ledger())
        self.drain = DrainState()
        self.reference_cache = ReferenceStorage(
            options.directory, options.settings.reference_budget_bytes, run.bundle.run_id
        )
        self._aggregators = AggregatorClient(
            self._store.ledger,
            run.server_configuration.signing_key,
            rounds_weights=self._model.uses_bfloat16_adapters,
        )
        self.tracker = RunTracker(
            self._store,
            self._aggregators,
            self.reference_cache.apply_orders,
            self._keyring.apply_rotations,
            watermark_path=options.directory / WATERMARK_FILE_NAME,
        )
        planner = create_traffic_planner(self._settings, self._spec)
        self._gate = RunGate(self._settings.training, planner, self.tracker, self.drain, self._signer)
        self._claims = FleetClaims(options.resolved_shard_id)
        self._has_inherited_claim = False
        self._max_keyframe_bytes_per_token = count_half_precision_bytes(2, self._spec.hidden_size)
        self._admission = self._create_admission()
        self._router = Router(options.resolved_shard_id, self.worker_count, random.Random())
        self.steps = self._create_step_service()
        self._evaluation = EvaluationService(
            settings=self._settings,
            store=self._store,
            candidates=CandidateTracker(settings=self._settings, store=self._store, run_tracker=self.tracker),
            model=self._model,
            phone_head=self._phone_head,
            package_excess_loss_nats=read_description(run.bundle.files).excess_loss_nats
            if run.bundle.has_package
            else 0,
            executor=self.steps.workers.executor,
        )
        self._api = self._create_api()
        self._traffic = TrafficMeter(self._store)

    def build_application(self) -> web.Application:
        application = self._api.build_application(self._evaluation.list_routes())
        application[TRAFFIC_METER_KEY] = self._traffic
        application.on_cleanup.append(self._traffic.save_all_totals)
        return application

    def create_background_coroutines(self, runner: web.AppRunner) -> list[Coroutine[Any, Any, None]]:
        return [
            self.tracker.follow_ledger(self._build_lease, self._apply_view),
            self._gate.monitor_store_contact(),
            self._admission.run(),
            self._evaluation.candidates.follow_reports(),
            self.steps.updates.committer.run(),
            self.steps.attempts.enforce_deadlines(),
            enforce_connection_limits(runner),
            self._traffic.save_periodically(),
            ReferenceCollector(self._gate, self.reference_cache).collect_periodically(),
        ]

    def has_store_contact(self) -> bool:
        """A halted run has its own metric. A full store may still renew leases, but commits nothing."""
        return self.tracker.has_recent_view and not self.steps.updates.committer.is_failing

    def collect_metrics(self) -> dict[str, float]:
        steps = self.steps
        tracker = self.tracker
        return {
            **steps.collect_metrics(),
            **steps.attempts.collect_metrics(),
            **steps.auditor.collect_metrics(),
            **steps.references.collect_metrics(),
            **steps.resources.collect_metrics(),
            **steps.updates.collect_metrics(),
            **self._admission.collect_metrics(),
            **self._evaluation.collect_metrics(),
            **self._api.package_files.collect_metrics(),
            **self._api.writer.collect_metrics(),
            **self._aggregators.counters,
            "version": tracker.shard_version.number if tracker.has_view else 0,
            "phone_version": tracker.phone_version.number if tracker.has_view else 0,
            "run_halted": float(tracker.is_halted),
            "store_contact": float(self.has_store_contact()),
        }

    def _create_passes(self) -> LocalPasses:
        """It may fork, so it precedes every thread and connection."""
        part_count = self._options.settings.gradient_part_count or self._thread_count
        process_count = min(self.worker_count * part_count, count_usable_cores())
        arguments = (self._model, self._phone_head, self._options.settings.graph_budget_bytes)
        if is_forking_faster(self._model, process_count):
            return ForkedPasses(*arguments, process_count, self._thread_count, part_count)
        return LocalPasses(*arguments)

    def _create_admission(self) -> Admission:
        limits = ShardLimits(
            worker_count=self.worker_count,
            max_admitted_token_count=self.worker_count
            * self._options.settings.max_in_flight_tokens_per_worker,
            batch_token_count=self._settings.samples.batch_token_count,
        )
        return Admission(
            limits,
            self._compute_fleet_limits,
            initial_keyframe_bytes_per_token=self._max_keyframe_bytes_per_token,
            paces_phones=self._settings.training.pace_phones is not False,
        )

    def _create_step_service(self) -> StepService:
        options = self._options
        bundle = self._run.bundle
        codec = bundle.create_codec(self._spec, options.compute)
        attempts = AttemptTable(self._admission, options.settings.turn_timeout_seconds)
        references = StepReferences(
            bundle, self.reference_cache, options.settings.max_reference_age, self.tracker.revoked_phone_ids
        )
        return StepService(
            attempts=attempts,
            grants=GrantService(
                settings=self._settings,
                adapter_value_count=self._spec.full_layout.value_count,
                hidden_size=self._spec.hidden_size,
                max_keyframe_bytes_per_token=self._max_keyframe_bytes_per_token,
                signer=self._signer,
                gate=self._gate,
                admission=self._admission,
                router=self._router,
                attempts=attempts,
                references=references,
                sync_encoder=SyncEncoder(self.tracker, codec.adapters, self._signer),
                observe_stage=options.observe_stage,
            ),
            workers=WorkerPool(
                self._admission, self._gate, self.worker_count, self._thread_count, self._spec.hidden_size
            ),
            resources=ComputeResources(codec=codec, passes=self._passes),
            auditor=ErrorAuditor(
                self._spec.hidden_size,
                self._settings.codec.error_bound,
                options.settings.audit_fraction,
                random.SystemRandom(),
            ),
            updates=UpdateService(
                signer=self._signer,
                tracker=self.tracker,
                claims=self._claims,
                committer=GroupCommitter(
                    self._store.ledger, options.resolved_shard_id, self._aggregators.commit_submission
                ),
                adapter_codec=codec.adapters,
                clip_norms=self._run.bundle.manifest.clip_norms
                or measure_clip_norms(self._spec, self._settings.training),
                observe_stage=options.observe_stage,
            ),
            references=references,
            observe_stage=options.observe_stage,
        )

    def _create_api(self) -> HttpApi:
        authenticator = Authenticator(self._keyring, self.tracker)
        return HttpApi(
            spec=self._spec,
            samples=self._settings.samples,
            url_path=parse_shard_url(self._options.url).path,
            authenticator=authenticator,
            admin_store=StoreClient(self._store.ledger),
            reader=RequestReader(),
            writer=ResponseWriter(self.drain, self._gate),
            steps=self.steps,
            membership=MembershipService(
                manifest_digest=self._run.bundle.manifest_digest,
                evaluation=self._settings.evaluation,
                keyring=self._keyring,
                records=RecordChecker(self._keyring, self._gate),
                store=self._store,
                gate=self._gate,
                router=self._router,
                admission=self._admission,
                references=self.steps.references,
                updates=self.steps.updates,
            ),
            succession=SuccessionService(
                self._run,
                ShardAddress(self._options.resolved_shard_id, self._options.url),
                authenticator,
                self._gate,
            ),
            package_files=PackageFileService(
                self._run.bundle.files,
                self._options.settings.download_bytes_per_second,
                lambda request: authenticator.require_secret(request, SecretKind.ENROLMENT_SECRET),
            ),
        )

    def _build_lease(self) -> ShardLease:
        lease = ShardLease(
            shard_id=self._options.resolved_shard_id,
            url=self._options.url,
            load=self._admission.load,
            computing_token_count=round(self._admission.mean_gradient_token_count),
            admitted_token_count=round(self._admission.mean_admitted_token_count),
            demanded_phone_count=round(self._admission.peak_phone_count),
            is_draining=self.drain.is_draining,
        )
        if not self.tracker.has_view:
            return lease
        if not self._has_inherited_claim:
            self._inherit_keyframe_claim()
        self._admission.update_capacity()
        limits = self._compute_fleet_limits()
        requested = ResourceCounts(
            int(limits.token_fraction * limits.admitted_token_count),
            self._compute_phone_share(),
            self._admission.count_requested_keyframe_bytes(),
        )
        lease = self._claims.add_claims(lease, requested, self._admission.count_used_resources())
        # A smaller claim must apply before other shards can read it.
        self._admission.update_capacity()
        return lease

    def _apply_view(self) -> None:
        shard_id = self._options.resolved_shard_id
        if any(lease.is_draining and lease.shard_id == shard_id for lease in self.tracker.view.shards):
            self.drain.start_drain()
        limits = ResourceCounts(
            self._gate.compute_round_plan().max_admitted_token_count,
            self._settings.training.active_phone_limit,
            int(WINDOW_SECONDS * self._options.settings.keyframe_bytes_per_second),
        )
        if not self._claims.confirm_claims(self.tracker.view.claims, limits, time.monotonic()):
            self.steps.attempts.expire_admitted_attempts()
        self._admission.update_capacity()

    def _inherit_keyframe_claim(self) -> None:
        """The first renewal overwrites the claim of the previous process with this shard's ID."""
        self._has_inherited_claim = True
        for claim in self.tracker.view.claims:
            if claim.shard_id == self._options.resolved_shard_id:
                self._admission.inherit_keyframe_bytes(claim.claimed_keyframe_bytes)

    def _compute_phone_share(self) -> int:
        if not self.tracker.has_view:
            return 0
        shard_id = self._options.resolved_shard_id
        view = self.tracker.view
        demands = {shard_id: 0} | {lease.shard_id: lease.demanded_phone_count or 0 for lease in view.shards}
        phone_limit = self._settings.training.active_phone_limit
        return compute_phone_share(shard_id, demands, phone_limit, view.progress.acknowledged_token_count)

    def _compute_fleet_limits(self) -> FleetLimits:
        plan = self._gate.compute_round_plan()
        leases = self.tracker.view.shards if self.tracker.has_view else ()
        loads = {lease.shard_id: lease.load for lease in leases}
        own_load = loads.pop(self._options.resolved_shard_id, 0.0)
        reserved = self._claims.reserved_counts
        # A claim is rounded down.
        step_fraction = (self._settings.samples.max_batch_token_count + 1) / plan.max_admitted_token_count
        return FleetLimits(
            token_fraction=compute_token_fraction(own_load, list(loads.values()), step_fraction),
            reserved_token_count=reserved.token_count,
            reserved_keyframe_bytes=reserved.keyframe_bytes,
            may_exceed_share=not has_starved_peer(self._options.resolved_shard_id, leases),
            shard_count=self.tracker.shard_count,
            admitted_token_count=plan.max_admitted_token_count,
            gradient_token_count=plan.max_computing_token_count,
            active_phone_count=min(reserved.phone_count, self._compute_phone_share()),
            keyframe_bytes_per_second=self._options.settings.keyframe_bytes_per_second,
        )
