"""Everything that a shard holds for one run: its versions, admission, steps, commits and evaluation."""

import math
import random
import time
from dataclasses import dataclass

from splittune.codec.half_precision import count_half_precision_bytes
from splittune.futures import run_until_first_ends
from splittune.protocol.aggregation import RunReport, Shares
from splittune.protocol.runs import RunDescription
from splittune.protocol.shard_url import parse_shard_url
from splittune.run.keyring import Keyring
from splittune.shard.admission.capacity import FleetLimits
from splittune.shard.admission.service import Admission
from splittune.shard.admission.shard_resources import ShardResources
from splittune.shard.api.authentication import Authenticator
from splittune.shard.api.held_records import RecordChecker
from splittune.shard.api.membership_service import MembershipService
from splittune.shard.api.request_reader import RequestReader
from splittune.shard.api.response_writer import ResponseWriter
from splittune.shard.api.run_routes import RunApi
from splittune.shard.api.traffic_meter import TrafficMeter
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.drain import DrainState
from splittune.shard.evaluation.candidates import CandidateTracker
from splittune.shard.evaluation.service import EvaluationService
from splittune.shard.lease import LeaseHolder
from splittune.shard.options import ShardOptions
from splittune.shard.reference_buffer import ReferenceBuffer
from splittune.shard.routing import Router
from splittune.shard.run_gate import RunGate
from splittune.shard.run_loader import RunModel
from splittune.shard.run_tracker import RunTracker
from splittune.shard.step.adapter_sync import SyncEncoder
from splittune.shard.step.attempts import AttemptTable
from splittune.shard.step.coder_processes import CoderProcesses
from splittune.shard.step.error_audit import ErrorAuditor
from splittune.shard.step.grants import GrantService
from splittune.shard.step.group_commit import GroupCommitter
from splittune.shard.step.model_passes import PassKind
from splittune.shard.step.pass_processes import PassProcesses
from splittune.shard.step.references import StepReferences
from splittune.shard.step.service import StepService
from splittune.shard.step.updates import UpdateService
from splittune.shard.step.worker_pool import WorkerPool, WorkerThreads
from splittune.training.traffic_plan import create_traffic_planner


@dataclass(frozen=True, kw_only=True)
class SharedServices:
    """What all runs of a shard use."""

    options: ShardOptions
    deployment: DeploymentTracker
    lease: LeaseHolder
    drain: DrainState
    keyring: Keyring
    authenticator: Authenticator
    reader: RequestReader
    resources: ShardResources
    threads: WorkerThreads
    passes: PassProcesses
    coders: CoderProcesses
    references: ReferenceBuffer
    package_urls: tuple[str, ...]


class ServedRun:
    def __init__(self, shared: SharedServices, loaded: RunModel) -> None:
        self.bundle = loaded.bundle
        self.tracker = RunTracker(shared.deployment, self.bundle.run_id)
        self._shared = shared
        self._loaded = loaded
        self._settings = self.bundle.manifest.settings
        self._spec = loaded.model.shard.spec
        self._signer = shared.keyring.get_run_signer(self.bundle.run_id)
        planner = create_traffic_planner(self._settings, self._spec)
        self._gate = RunGate(self._settings.training, planner, self.tracker, shared.drain, self._signer)
        self._max_keyframe_bytes_per_token = count_half_precision_bytes(2, self._spec.hidden_size)
        self._admission = Admission(
            shared.resources,
            self._settings.samples.batch_token_count,
            self._compute_fleet_limits,
            initial_keyframe_bytes_per_token=self._max_keyframe_bytes_per_token,
            paces_phones=self._settings.training.pace_phones is not False,
            # A private round holds one update of each phone, so it may need any number of them.
            queued_phone_limit=math.inf
            if self._settings.training.differential_privacy.is_enabled
            else shared.options.settings.queued_phone_limit,
        )
        self._router = Router(
            shared.deployment.shard_id, shared.resources.computing_batch_count, random.Random()
        )
        self.steps = self._create_step_service()
        self._evaluation = self._create_evaluation_service()
        self.api = self._create_api()

    async def serve(self) -> None:
        """Run the background tasks until one of them fails."""
        await run_until_first_ends(
            self.tracker.follow_run(),
            self._gate.monitor_store_contact(),
            self._admission.run(),
            self._evaluation.candidates.follow_reports(),
            self.steps.updates.committer.run(),
            self.steps.attempts.enforce_deadlines(),
            self.api.traffic.save_periodically(),
        )

    def build_report(self) -> RunReport | None:
        if not self.tracker.has_view:
            return None
        admission = self._admission
        return RunReport(
            load=admission.load,
            token_seconds=self._poll_token_seconds(),
            worker_count=self._shared.resources.worker_count,
            phone_count=admission.phone_count,
            deferred_phone_count=admission.deferrals.count_phones(time.monotonic()),
            computing_token_count=round(admission.mean_gradient_token_count),
            admitted_token_count=round(admission.mean_admitted_token_count),
            demands=admission.measure_demands(),
            keyframe_total_bytes=admission.keyframe_total_bytes,
            token_limit=self._gate.compute_round_plan().max_admitted_token_count,
            phone_limit=self._settings.training.active_phone_limit,
            keyframe_bytes_per_second=self._shared.options.settings.keyframe_bytes_per_second,
        )

    def apply_shares(self, shares: Shares, report: RunReport) -> None:
        self._admission.apply_shares(shares, report.keyframe_total_bytes)
        self._admission.deferrals.record_counts(
            report.phone_count, shares.queued_phone_count, max(len(self.tracker.shards), 1), time.monotonic()
        )

    def expire_attempts(self) -> None:
        self.steps.attempts.expire_admitted_attempts()

    def collect_metrics(self) -> dict[str, float]:
        steps, tracker = self.steps, self.tracker
        return {
            **steps.collect_metrics(),
            **steps.attempts.collect_metrics(),
            **steps.auditor.collect_metrics(),
            **steps.references.collect_metrics(),
            **steps.workers.collect_metrics(),
            **steps.updates.collect_metrics(),
            **self._admission.collect_metrics(),
            **self._evaluation.collect_metrics(),
            **self.api.writer.collect_metrics(),
            "version": tracker.shard_version.number if tracker.has_view else 0,
            "phone_version": tracker.phone_version.number if tracker.has_view else 0,
            "pass_token_seconds": self._poll_token_seconds(),
            "run_excluded": float(tracker.is_excluded),
            "run_halted": float(tracker.halt_reason is not None),
        }

    def _poll_token_seconds(self) -> float:
        speed = self._shared.resources.speed
        return speed.poll_token_seconds(time.monotonic(), is_excluded=self.tracker.is_excluded)

    def _create_step_service(self) -> StepService:
        shared, options, adapter_codec = self._shared, self._shared.options, self._loaded.adapter_codec
        deployment = shared.deployment
        attempts = AttemptTable(self._admission, options.settings.turn_timeout_seconds)
        references = StepReferences(
            self.bundle,
            shared.references,
            options.settings.max_reference_age,
            deployment.revoked_phone_ids,
            deployment.store,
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
                sync_encoder=SyncEncoder(self.tracker, adapter_codec, self._signer),
                observe_stage=options.observe_stage,
            ),
            workers=WorkerPool(
                shared.threads,
                shared.passes,
                self._loaded.model,
                self._admission,
                self._gate,
                self._count_cores,
            ),
            coders=shared.coders,
            codec_source=self._loaded.codec_source,
            vocabulary_size=self._spec.vocabulary_size,
            auditor=ErrorAuditor(
                self._spec.hidden_size,
                self._settings.codec.error_bound,
                options.settings.audit_fraction,
                random.SystemRandom(),
            ),
            updates=UpdateService(
                signer=self._signer,
                gate=self._gate,
                get_lease_number=lambda: shared.lease.lease_number,
                committer=GroupCommitter(
                    lambda: self.tracker.constants,
                    deployment.shard_id,
                    deployment.aggregators.commit_submission,
                    deployment.store.leader.timeout_seconds,
                ),
                adapter_codec=adapter_codec,
                clip_norms=self._loaded.clip_norms,
                observe_stage=options.observe_stage,
            ),
            references=references,
            observe_stage=options.observe_stage,
        )

    def _create_evaluation_service(self) -> EvaluationService:
        store = self.tracker.store
        return EvaluationService(
            settings=self._settings,
            store=store,
            candidates=CandidateTracker(settings=self._settings, store=store, run_tracker=self.tracker),
            model=self._loaded.model.shard,
            phone_head=self._loaded.model.phone_head,
            package_excess_loss_nats=self._loaded.package_excess_loss_nats,
            threads=self._shared.threads,
        )

    def _create_api(self) -> RunApi:
        shared = self._shared
        return RunApi(
            description=RunDescription(
                self.bundle.manifest_json, shared.package_urls, self.bundle.authority_pem
            ),
            spec=self._spec,
            samples=self._settings.samples,
            is_proxied=bool(parse_shard_url(shared.options.url).path),
            authenticator=shared.authenticator,
            reader=shared.reader,
            writer=ResponseWriter(shared.drain, self._gate.outage),
            traffic=TrafficMeter(self.tracker.store),
            steps=self.steps,
            membership=MembershipService(
                manifest_digest=self.bundle.manifest_digest,
                evaluation=self._settings.evaluation,
                keyring=shared.keyring,
                signer=self._signer,
                records=RecordChecker(shared.keyring, self._signer, self._gate),
                store=self.tracker.store,
                gate=self._gate,
                router=self._router,
                admission=self._admission,
                references=self.steps.references,
                updates=self.steps.updates,
            ),
            extra_routes=self._evaluation.list_routes(),
        )

    def _count_cores(self, kind: PassKind) -> int:
        options = self._shared.options
        return options.gradient_core_count if kind is PassKind.GRADIENT else options.thread_count

    def _compute_fleet_limits(self) -> FleetLimits:
        plan = self._gate.compute_round_plan()
        return FleetLimits(
            admitted_token_count=plan.max_admitted_token_count,
            gradient_token_count=plan.max_computing_token_count,
            keyframe_bytes_per_second=self._shared.options.settings.keyframe_bytes_per_second,
        )
