"""A shard's lease: what it reports to the leader, and the shares of the fleet's limits that it gets."""

import contextlib
import itertools

from splittune.config.training import TrainingSettings
from splittune.errors import SplittuneError
from splittune.ledger.records import ShardLease
from splittune.protocol import aggregation
from splittune.protocol.aggregation import NO_SHARES, Renewal, ShardReport
from splittune.shard.admission.service import Admission
from splittune.shard.drain import DrainState
from splittune.shard.options import ShardOptions
from splittune.shard.run_gate import RunGate
from splittune.shard.step.attempts import AttemptTable

RELEASE_TIMEOUT_SECONDS = 0.5


class LeaseHolder:
    def __init__(
        self,
        options: ShardOptions,
        settings: TrainingSettings,
        gate: RunGate,
        admission: Admission,
        attempts: AttemptTable,
        drain: DrainState,
    ) -> None:
        self.lease_number = 0
        """The ledger saves a step only while its shard has the lease under which it was admitted."""
        self._options = options
        self._settings = settings
        self._gate = gate
        self._admission = admission
        self._attempts = attempts
        self._drain = drain
        self._sequence_numbers = itertools.count()

    def build_report(self) -> ShardReport:
        admission = self._admission
        return ShardReport(
            lease=ShardLease(
                shard_id=self._options.resolved_shard_id,
                url=self._options.url,
                load=admission.load,
                computing_token_count=round(admission.mean_gradient_token_count),
                admitted_token_count=round(admission.mean_admitted_token_count),
                is_draining=self._drain.is_draining,
            ),
            lease_number=self.lease_number,
            sequence_number=next(self._sequence_numbers),
            demands=admission.measure_demands(),
            keyframe_total_bytes=admission.keyframe_total_bytes,
            token_limit=self._gate.compute_round_plan().max_admitted_token_count,
            phone_limit=self._settings.active_phone_limit,
            keyframe_bytes_per_second=self._options.settings.keyframe_bytes_per_second,
        )

    def apply_renewal(self, report: ShardReport, renewal: Renewal) -> None:
        shares = renewal.shares
        if renewal.lease_number != self.lease_number:
            self.lease_number = renewal.lease_number
            self._attempts.expire_admitted_attempts()
            shares = shares or NO_SHARES
        if shares is not None:
            self._admission.apply_shares(shares, report.keyframe_total_bytes)
        shard_id = report.lease.shard_id
        if any(lease.is_draining and lease.shard_id == shard_id for lease in renewal.membership.shards):
            self._drain.start_drain()

    async def release_lease(self) -> None:
        """Call it after the last renewal. Without an answer, the lease expires."""
        if self.lease_number:
            self._admission.apply_shares(NO_SHARES, self._admission.keyframe_total_bytes)
            with contextlib.suppress(SplittuneError):
                await self._gate.tracker.store.leader.call_method(
                    aggregation.RELEASE_SHARD, self.build_report(), RELEASE_TIMEOUT_SECONDS
                )
