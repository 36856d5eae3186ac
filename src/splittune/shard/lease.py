"""A shard's lease: what it reports to the leader, and the shares of the fleet's limits that its runs get."""

import contextlib
import itertools
import secrets
from collections.abc import Mapping
from typing import Protocol

from splittune.errors import SplittuneError
from splittune.protocol import aggregation
from splittune.protocol.aggregation import NO_SHARES, Renewal, RunReport, ShardReport, Shares
from splittune.rpc.leader import LeaderClient
from splittune.shard.drain import DrainState

RELEASE_TIMEOUT_SECONDS = 0.5


class LeasedRun(Protocol):
    def build_report(self) -> RunReport | None:
        """Return None until the shard can serve the run, since a report attracts phones."""

    def apply_shares(self, shares: Shares, report: RunReport) -> None: ...

    def expire_attempts(self) -> None: ...


class LeaseHolder:
    def __init__(self, shard_id: str, url: str, drain: DrainState, runs: Mapping[bytes, LeasedRun]) -> None:
        """`runs` changes as the shard loads and drops runs."""
        self.lease_number = 0
        """The ledger saves a step only while its shard has the lease under which it was admitted."""
        self._shard_id = shard_id
        self._process_id = secrets.token_bytes(8)
        self._url = url
        self._drain = drain
        self._runs = runs
        self._sequence_numbers = itertools.count()

    def build_report(self) -> ShardReport:
        return ShardReport(
            shard_id=self._shard_id,
            process_id=self._process_id,
            url=self._url,
            is_draining=self._drain.is_draining,
            lease_number=self.lease_number,
            sequence_number=next(self._sequence_numbers),
            runs={run_id: report for run_id, run in self._runs.items() if (report := run.build_report())},
        )

    def apply_renewal(self, report: ShardReport, renewal: Renewal) -> None:
        is_new_lease = renewal.lease_number != self.lease_number
        self.lease_number = renewal.lease_number
        for run_id, run in self._runs.items():
            if is_new_lease:
                run.expire_attempts()
            shares = renewal.shares.get(run_id, NO_SHARES if is_new_lease else None)
            if shares is not None and run_id in report.runs:
                run.apply_shares(shares, report.runs[run_id])
        if any(lease.is_draining and lease.shard_id == self._shard_id for lease in renewal.membership.shards):
            self._drain.start_drain()

    async def release_lease(self, leader: LeaderClient) -> None:
        """Call it after the last renewal. Without an answer, the lease expires."""
        if self.lease_number:
            for run_id, report in self.build_report().runs.items():
                self._runs[run_id].apply_shares(NO_SHARES, report)
            with contextlib.suppress(SplittuneError):
                await leader.call_method(
                    aggregation.RELEASE_SHARD, self.build_report(), RELEASE_TIMEOUT_SECONDS
                )
