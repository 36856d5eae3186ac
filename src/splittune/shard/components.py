"""Constructs a shard's components and connects them to each other."""

import random
from collections.abc import Coroutine
from typing import Any

from aiohttp import web

from splittune.codec.half_precision import count_half_precision_bytes
from splittune.codec.weights.package import read_description
from splittune.codec.weights.shard_model import load_shard_model
from splittune.ledger.rotations import SecretKind
from splittune.processes import count_usable_cores
from splittune.protocol.messages import ShardAddress
from splittune.protocol.shard_url import parse_shard_url
from splittune.rpc.watermark import WATERMARK_FILE_NAME, Watermark
from splittune.run.directory import RunDirectory
from splittune.run.keyring import Keyring
from splittune.shard.admission.capacity import (
    FleetLimits,
    ShardLimits,
)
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
from splittune.shard.lease import LeaseHolder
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
        self._access = run.ledger_access
        self._watermark = Watermark(options.directory / WATERMARK_FILE_NAME, run.bundle.run_id)
        self._leader = self._access.create_leader_client(self._watermark)
        self._store = StoreClient(self._leader, self._access)
        self.drain = DrainState()
        self.reference_cache = ReferenceStorage(
            options.directory, options.settings.reference_budget_bytes, run.bundle.run_id
        )
        self._aggregators = AggregatorClient(
            self._leader.transport,
            self._leader.timeout_seconds,
            rounds_weights=self._model.uses_bfloat16_adapters,
        )
        self.tracker = RunTracker(
            options.resolved_shard_id,
            self._store,
            self._aggregators,
            self.reference_cache.apply_orders,
            self._keyring.apply_rotations,
        )
        planner = create_traffic_planner(self._settings, self._spec)
        self._gate = RunGate(self._settings.training, planner, self.tracker, self.drain, self._signer)
        self._max_keyframe_bytes_per_token = count_half_precision_bytes(2, self._spec.hidden_size)
        self._admission = self._create_admission()
        self._router = Router(options.resolved_shard_id, self.worker_count, random.Random())
        self.steps = self._create_step_service()
        self.lease = LeaseHolder(
            options, self._settings.training, self._gate, self._admission, self.steps.attempts, self.drain
        )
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
            self.tracker.follow_ledger(self.lease.build_report, self.lease.apply_renewal),
            self._gate.monitor_store_contact(),
            self._admission.run(),
            self._evaluation.candidates.follow_reports(),
            self.steps.updates.committer.run(),
            self.steps.attempts.enforce_deadlines(),
            enforce_connection_limits(runner),
            self._traffic.save_periodically(),
            ReferenceCollector(
                self.tracker, self.reference_cache, self._options.resolved_shard_id
            ).collect_periodically(),
        ]

    async def close_connections(self) -> None:
        await self._leader.close()
        self._watermark.close()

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
                get_lease_number=lambda: self.lease.lease_number,
                committer=GroupCommitter(
                    self._store.get_run_constants,
                    options.resolved_shard_id,
                    self._aggregators.commit_submission,
                    self._leader.timeout_seconds,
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
            admin_store=StoreClient(self._leader, self._access),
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

    def _compute_fleet_limits(self) -> FleetLimits:
        plan = self._gate.compute_round_plan()
        return FleetLimits(
            admitted_token_count=plan.max_admitted_token_count,
            gradient_token_count=plan.max_computing_token_count,
            keyframe_bytes_per_second=self._options.settings.keyframe_bytes_per_second,
        )
