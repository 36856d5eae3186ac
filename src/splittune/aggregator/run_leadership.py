"""What the leader does for one run: it publishes the versions, and has the rounds committed."""

import asyncio
import contextlib
import logging
import math
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor

import msgspec

from splittune.aggregator.retry_hints import RetryHints, SavedHints
from splittune.aggregator.served_run import ServedRun
from splittune.errors import ObjectLostError, RunNotFoundError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.operations import deployment
from splittune.ledger.operations.lifecycle import seal_run
from splittune.ledger.records import AdapterVersion, RunState, ShardLease, Stream
from splittune.ledger.run_state import RunLedger
from splittune.ledger.state import LedgerState
from splittune.ledger.vectors import DamagedWeightsError
from splittune.protocol.refusals import MAX_BACKOFF_SECONDS

RETRY_SECONDS = 0.25
FAILURE_RETRY_SECONDS = 30.0
THREAD_TIMEOUT_SECONDS = 5.0
THREAD_POLL_SECONDS = 0.01

logger = logging.getLogger(__name__)


class RunLeadership:
    def __init__(self, state: RunLedger, ledger: Ledger, served: ServedRun) -> None:
        self.served = served
        self.shards: Sequence[ShardLease] = ()
        """A copy of the fleet's list, for the threads that commit rounds."""
        self._outage_end_time = -math.inf
        self._busy_time = time.monotonic()
        self._state = state
        self._ledger = ledger
        self._has_lost_version = self._has_logged_halt = False
        self._hints_key = f"retry-hints/{ledger.run_id.hex()}"
        saved = state.ledger.deployment.metadata.get(self._hints_key)
        self._hints = RetryHints(
            msgspec.msgpack.decode(saved, type=SavedHints) if saved else None, time.time()
        )
        self._executor = ThreadPoolExecutor(len(Stream), "rounds")
        self._futures: list[Future[None]] = []

    @property
    def has_lost_object(self) -> bool:
        return self._has_lost_version or any(item.has_lost_object for item in self.served.committers)

    async def run(self) -> None:
        """An error in the run's rounds must not stop the other runs. After cancelling, `wait_for_threads`."""
        with contextlib.suppress(RunNotFoundError):
            await self._publish_latest_versions()
            while not self._state.has_ended:
                try:
                    await self._commit_rounds()
                except RunNotFoundError:
                    raise
                except Exception:
                    logger.exception("the rounds of run %s have failed", self._ledger.run_id.hex())
                    self.served.has_failed = True
                    await asyncio.sleep(FAILURE_RETRY_SECONDS)
                    self.served.has_failed = False

    async def wait_for_threads(self) -> None:
        """A thread that hangs is abandoned. The ledger refuses its round if that is out of date."""
        self._executor.shutdown(wait=False)
        deadline = time.monotonic() + THREAD_TIMEOUT_SECONDS
        while time.monotonic() < deadline and not all(future.done() for future in self._futures):
            await asyncio.sleep(THREAD_POLL_SECONDS)
        self.served.remove_committers()

    def announce_backlog(self) -> None:
        token_counts = {
            key: sum(group.record.token_count for group in stream.groups.values())
            for key, stream in self._state.run.streams.items()
        }
        for committer in self.served.committers:
            committer.announce_backlog(token_counts)

    def record_shards(self, shards: Sequence[ShardLease], had_phones: bool) -> None:
        """`had_phones` describes the shards before the last leases expired."""
        self.shards = shards
        if had_phones:
            self._busy_time = time.monotonic()
        if shards:
            self._outage_end_time = -math.inf
        elif had_phones:
            # The wait is limited, since a run must also be sealed if no shard returns.
            self._outage_end_time = time.monotonic() + MAX_BACKOFF_SECONDS

    def record_contact(self, state: LedgerState) -> None:
        """Call it whenever the store has confirmed the leader."""
        if self.served.has_failed:
            # No committer does it, and only a run that has ended can be deleted.
            seal_run(self._state)
        lifecycle = self._state.run.lifecycle
        if lifecycle.state is RunState.HALTED and not self._has_logged_halt:
            logger.error("ledger_rollback: %s (run %s)", lifecycle.halt_reason, self._ledger.run_id.hex())
            self._has_logged_halt = True
        is_refusing = lifecycle.state is RunState.PAUSED or time.monotonic() < self._outage_end_time
        saved = self._hints.record_contact(is_refusing, time.time(), time.monotonic() - self._busy_time)
        if lifecycle.state not in (RunState.OPEN, RunState.PAUSED):
            deployment.write_metadata(state, self._hints_key, None)
        elif saved is not None:
            deployment.write_metadata(state, self._hints_key, msgspec.msgpack.encode(saved))

    async def _publish_latest_versions(self) -> None:
        for stream, feed in self.served.feeds.items():
            while feed.number < self._state.version_numbers[stream]:
                try:
                    pending = self._executor.submit(self._ledger.read_version, stream)
                    feed.publish_version(await asyncio.wrap_future(pending))
                    self._has_lost_version = False
                except (StoreUnavailableError, DamagedWeightsError) as error:
                    if (
                        isinstance(error, ObjectLostError | DamagedWeightsError)
                        and not self._has_lost_version
                    ):
                        logger.error("the latest %s version is lost: %s", stream, error)
                        self._has_lost_version = True
                    await asyncio.sleep(RETRY_SECONDS)

    async def _commit_rounds(self) -> None:
        loop, served = asyncio.get_running_loop(), self.served

        def publish_version(version: AdapterVersion) -> None:
            loop.call_soon_threadsafe(served.feeds[version.stream].publish_version, version)

        await asyncio.wait([served.create_committers])
        served.remove_committers()
        served.committers = served.create_committers.result()(
            self._ledger,
            publish_version=publish_version,
            list_shards=lambda: self.shards,
            are_phones_waiting=lambda: self._hints.are_phones_waiting(time.time()),
        )
        stop = threading.Event()
        try:
            self._futures = [self._executor.submit(item.run, stop) for item in served.committers]
            await asyncio.gather(*map(asyncio.wrap_future, self._futures))
        finally:
            stop.set()
        # The run has ended, or has no committers.
        await asyncio.Future()
