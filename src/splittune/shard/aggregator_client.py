"""A shard's requests that any aggregator answers: commits, versions and relayed calls."""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence

from splittune.errors import LedgerRollbackError, NotLeaderError, RunNotFoundError, StoreUnavailableError
from splittune.futures import suppress_exception_log
from splittune.ledger.records import AdapterVersion, Outcome, Stream
from splittune.ledger.submissions import Submission
from splittune.monitoring import create_counters
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, Membership
from splittune.rpc.transport import Transport

SHARDS_PER_AGGREGATOR = 4
"""Each aggregator in use writes its own sums, so a further one is used only for each this many shards."""
MIN_SPARING_AGGREGATOR_COUNT = 3
"""With so many, and with more shards than they are meant for, shards send the leader none of this."""
NEW_LEADER_SECONDS = 5.0
"""A new leader lists no follower at first, so a large fleet keeps the known ones for this long."""
MIN_HEDGE_SECONDS = 0.25
HEDGE_LATENCY_RATIO = 4
"""A submission also goes to another aggregator after this multiple of the mean latency."""
MAX_HEDGE_FACTOR = 16
MAX_CONCURRENT_ATTEMPT_COUNT = 2
AVERAGED_COMMIT_COUNT = 16
DEMOTION_SECONDS = 5.0
"""An aggregator that has failed, or that another one has overtaken, is the last choice for this long."""
SILENCE_SECONDS = aggregation.VERSION_WAIT_SECONDS + 1.0
RETRY_SECONDS = 0.1


class AggregatorClient:
    def __init__(self, transport: Transport, timeout_seconds: float, *, rounds_weights: bool = False) -> None:
        """`rounds_weights` suits a shard that computes with bfloat16 adapters, and halves each version."""
        self.counters = create_counters(["hedged_commits_total"])
        self._transport = transport
        self._timeout_seconds = timeout_seconds
        self._rounds_weights = rounds_weights
        self._demotion_times: dict[AggregatorContact, float] = {}
        """Of every aggregator, in this shard's order of preference."""
        self._leader: AggregatorContact | None = None
        self._election_time = -math.inf
        self._is_large_fleet = False
        self._mean_commit_seconds = MIN_HEDGE_SECONDS
        """Until the first answer, a guess at which a distant store causes no hedging."""
        self._averaged_count = 0
        self._hedge_factor = 1
        """Each hedge doubles it. If the leader is slow, duplicates make every group be summed repeatedly."""

    def follow_membership(self, membership: Membership, shard_id: str) -> None:
        """Spread the shards evenly over the aggregators, and each aggregator's shards over the others."""
        contacts = list(membership.aggregators)
        used_count = math.ceil(max(len(membership.shards), 1) / SHARDS_PER_AGGREGATOR)
        if contacts and contacts[0] != self._leader:
            self._leader, self._election_time = contacts[0], time.monotonic()
        self._is_large_fleet = used_count > MIN_SPARING_AGGREGATOR_COUNT
        if self._is_large_fleet and time.monotonic() < self._election_time + NEW_LEADER_SECONDS:
            contacts += [contact for contact in self._demotion_times if contact not in contacts]
        if used_count > len(contacts) >= MIN_SPARING_AGGREGATOR_COUNT:
            del contacts[0]
        if len(contacts) > 1:
            used_count = min(used_count, len(contacts))
            rank, first_index = divmod(
                sum(lease.shard_id < shard_id for lease in membership.shards), used_count
            )
            first = contacts.pop(first_index)
            contacts = [first, *contacts[rank % len(contacts) :], *contacts[: rank % len(contacts)]]
        self._demotion_times = {key: self._demotion_times.get(key, -math.inf) for key in contacts}

    async def relay_calls(self, calls: list[aggregation.EncodedCall]) -> list[bytes | None]:
        """Call through the first aggregator. A slow or new leader must not get all shards' calls directly."""
        method, failure = aggregation.CALL_OPERATIONS, "no aggregator answered"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2 * self._timeout_seconds):
                while True:
                    try:
                        if reply := await self._send_to_first(method.path, calls):
                            return aggregation.decode_message(reply, method.reply_type)
                    except (StoreUnavailableError, LedgerRollbackError) as error:
                        failure = str(error)
                        await asyncio.sleep(MIN_HEDGE_SECONDS)
        raise StoreUnavailableError(failure)

    async def _send_to_first(
        self, path: str, request: object, silence_seconds: float | None = None
    ) -> bytes | None:
        """Return None once another aggregator ranks first."""
        contact, body = self._rank_aggregators()[0], aggregation.encode_message(request)
        reply = self._transport.send_request(contact, path, body, silence_seconds=silence_seconds)
        task = suppress_exception_log(asyncio.create_task(reply))
        try:
            while not (await asyncio.wait([task], timeout=MIN_HEDGE_SECONDS))[0]:
                if self._rank_aggregators()[0] != contact:
                    return None
            return task.result()
        except (StoreUnavailableError, LedgerRollbackError) as error:
            self._record_failure(contact, error)
            raise
        finally:
            task.cancel()

    async def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        """Return the first answer of any aggregator. The updates' keys make a second commit a duplicate."""
        body = aggregation.encode_message(submission)
        start_time = time.monotonic()
        hedge_seconds = max(HEDGE_LATENCY_RATIO * self._mean_commit_seconds, MIN_HEDGE_SECONDS)
        hedge_time = start_time + hedge_seconds * self._hedge_factor
        attempts: dict[asyncio.Task[bytes], AggregatorContact] = {}
        failure = "no aggregator answered"
        try:
            async with asyncio.timeout(self._timeout_seconds):
                while True:
                    count = MAX_CONCURRENT_ATTEMPT_COUNT if time.monotonic() >= hedge_time else 1
                    contacts = self._rank_aggregators()[:count]
                    for contact in [item for item in contacts if item not in attempts.values()][:1]:
                        if attempts:
                            self.counters["hedged_commits_total"] += 1
                            self._hedge_factor = min(2 * self._hedge_factor, MAX_HEDGE_FACTOR)
                        request = self._transport.send_request(contact, aggregation.COMMIT_PATH, body)
                        attempts[suppress_exception_log(asyncio.create_task(request))] = contact
                    done, _ = await asyncio.wait(
                        attempts, timeout=RETRY_SECONDS, return_when=asyncio.FIRST_COMPLETED
                    )
                    for task in done:
                        if task.exception() is None:
                            self._record_answer(list(attempts.values()), attempts[task], start_time)
                            return aggregation.decode_outcomes(task.result())
                        failure = str(task.exception())
                        self._record_failure(attempts.pop(task), task.exception())
                        await asyncio.sleep(RETRY_SECONDS)
        except TimeoutError:
            if len(attempts) == 1:
                self._demote_aggregator(*attempts.values())
            raise StoreUnavailableError(
                f"no commit was confirmed within timeout_seconds={self._timeout_seconds:g}: {failure}"
            ) from None
        finally:
            for task in attempts:
                task.cancel()

    async def wait_for_version(
        self, run_id: bytes, stream: Stream, held_number: int
    ) -> AdapterVersion | None:
        """Return a version with a higher number, or None if none came soon."""
        request = aggregation.VersionRequest(run_id, stream, held_number, self._rounds_weights)
        try:
            reply = await self._send_to_first(aggregation.VERSION_PATH, request, SILENCE_SECONDS)
            return aggregation.decode_version(reply) if reply else None
        except (RunNotFoundError, StoreUnavailableError, LedgerRollbackError):
            # A follower may not have read the run's creation yet.
            await asyncio.sleep(RETRY_SECONDS)
            return None

    def _record_answer(
        self, contacts: Sequence[AggregatorContact], winner: AggregatorContact, start_time: float
    ) -> None:
        duration_seconds = time.monotonic() - start_time
        if len(contacts) == 1:
            self._hedge_factor = 1
        self._averaged_count = min(self._averaged_count + 1, AVERAGED_COMMIT_COUNT)
        self._mean_commit_seconds += (duration_seconds - self._mean_commit_seconds) / self._averaged_count
        for contact in contacts[: contacts.index(winner)]:
            self._demote_aggregator(contact)

    def _record_failure(self, contact: AggregatorContact, error: BaseException | None) -> None:
        """All followers refuse during an election. A change of rank cancels requests, and so connections."""
        if not (self._is_large_fleet and isinstance(error, NotLeaderError)):
            self._demote_aggregator(contact)

    def _demote_aggregator(self, contact: AggregatorContact) -> None:
        if contact in self._demotion_times:
            self._demotion_times[contact] = time.monotonic()

    def _rank_aggregators(self) -> list[AggregatorContact]:
        min_time = time.monotonic() - DEMOTION_SECONDS
        return sorted(self._demotion_times, key=lambda contact: max(self._demotion_times[contact], min_time))
