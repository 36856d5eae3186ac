"""A shard's requests that any aggregator answers: commits and versions."""

import asyncio
import math
import time
from collections.abc import Collection, Sequence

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
MAX_SHARDS_PER_AGGREGATOR = 32
BYTES_PER_AGGREGATOR = 2**21
"""With small sums, it serves as many as have this much in one sum each. Fewer ones can commit more often."""
MIN_SPARING_AGGREGATOR_COUNT = 3
"""With so many, and with more shards than so many are meant for, the leader is each shard's last choice."""
NEW_LEADER_SECONDS = 5.0
"""A new leader lists no follower at first, so a large fleet keeps the known ones for this long."""
SILENCE_HEDGE_SECONDS = 0.5
"""A submission also goes to another aggregator once the first one has sent no heartbeat for this long."""
MIN_HEDGE_SECONDS = 1.0
HEDGE_LATENCY_RATIO = 4
"""The same after this multiple of the mean latency. The cause is then more often the leader or the store."""
MAX_HEDGE_FACTOR = 16
MAX_CONCURRENT_ATTEMPT_COUNT = 2
AVERAGED_COMMIT_COUNT = 16
DEMOTION_SECONDS = 5.0
"""An aggregator that has failed, or that another one has overtaken, is the last choice for this long."""
RANK_CHECK_SECONDS = 0.25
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
        self._max_sum_bytes = 0
        self._mean_commit_seconds = 0.0
        self._averaged_count = 0
        self._hedge_factor = 1
        """Each hedge doubles it. If the leader is slow, duplicates only add to its work."""

    def follow_membership(self, membership: Membership, shard_id: str) -> None:
        """Spread the shards evenly over the aggregators, and each aggregator's shards over the others."""
        contacts = list(membership.aggregators)
        used_count = math.ceil(max(len(membership.shards), 1) / SHARDS_PER_AGGREGATOR)
        if contacts and contacts[0] != self._leader:
            if self._leader:
                self._demotion_times.pop(self._leader, None)
            self._leader, self._election_time = contacts[0], time.monotonic()
        self._is_large_fleet = used_count > MIN_SPARING_AGGREGATOR_COUNT
        if self._is_large_fleet and time.monotonic() < self._election_time + NEW_LEADER_SECONDS:
            contacts += [contact for contact in self._demotion_times if contact not in contacts]
        spares_leader = self._is_large_fleet and len(contacts) >= MIN_SPARING_AGGREGATOR_COUNT
        last_choices = [contacts.pop(0)] if spares_leader else []
        if self._max_sum_bytes:
            shard_count = min(BYTES_PER_AGGREGATOR // self._max_sum_bytes, MAX_SHARDS_PER_AGGREGATOR)
            used_count = math.ceil(max(len(membership.shards), 1) / max(shard_count, SHARDS_PER_AGGREGATOR))
        if len(contacts) > 1:
            used_count = min(used_count, len(contacts))
            rank, first_index = divmod(
                sum(lease.shard_id < shard_id for lease in membership.shards), used_count
            )
            first = contacts.pop(first_index)
            contacts = [first, *contacts[rank % len(contacts) :], *contacts[: rank % len(contacts)]]
        self._demotion_times = {
            key: self._demotion_times.get(key, -math.inf) for key in contacts + last_choices
        }

    async def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        """Return the first answer of any aggregator. The updates' keys make a second commit a duplicate."""
        body = aggregation.encode_message(submission)
        for total in submission.sums.values():
            self._max_sum_bytes = max(self._max_sum_bytes, len(total.gradient_sum))
        start_time = time.monotonic()
        hedge_seconds = max(HEDGE_LATENCY_RATIO * self._mean_commit_seconds, MIN_HEDGE_SECONDS)
        hedge_time = start_time + hedge_seconds * self._hedge_factor
        attempts: dict[asyncio.Task[bytes], AggregatorContact] = {}
        failure = "no aggregator answered"
        try:
            async with asyncio.timeout(self._timeout_seconds):
                while True:
                    for contact in self._select_contacts(attempts.values(), time.monotonic() >= hedge_time)[
                        :1
                    ]:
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

    def _select_contacts(
        self, asked: Collection[AggregatorContact], is_late: bool
    ) -> list[AggregatorContact]:
        """Return further aggregators for a submission. A mere change of rank must cause no duplicate."""
        silent = [
            item
            for item in asked
            if self._transport.get_silent_seconds(item, aggregation.COMMIT_PATH) > SILENCE_HEDGE_SECONDS
        ]
        for contact in silent:
            self._demote_aggregator(contact)
        if len(asked) - len(silent) >= (MAX_CONCURRENT_ATTEMPT_COUNT if is_late else 1):
            return []
        return [contact for contact in self._rank_aggregators() if contact not in asked]

    async def wait_for_version(
        self, run_id: bytes, stream: Stream, held_number: int
    ) -> AdapterVersion | None:
        """Return a version with a higher number, or None if none came soon."""
        contact = self._rank_aggregators()[0]
        request = aggregation.VersionRequest(run_id, stream, held_number, self._rounds_weights)
        reply = self._transport.send_request(
            contact, aggregation.VERSION_PATH, aggregation.encode_message(request)
        )
        task = suppress_exception_log(asyncio.create_task(reply))
        try:
            while not (await asyncio.wait([task], timeout=RANK_CHECK_SECONDS))[0]:
                if self._rank_aggregators()[0] != contact:
                    return None
            return aggregation.decode_version(task.result()) if task.result() else None
        except (RunNotFoundError, StoreUnavailableError, LedgerRollbackError) as error:
            # A follower may not have read the run's creation yet.
            if not isinstance(error, RunNotFoundError):
                self._record_failure(contact, error)
            await asyncio.sleep(RETRY_SECONDS)
            return None
        finally:
            task.cancel()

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
        """All followers refuse during an election."""
        if not (self._is_large_fleet and isinstance(error, NotLeaderError)):
            self._demote_aggregator(contact)

    def _demote_aggregator(self, contact: AggregatorContact) -> None:
        if contact in self._demotion_times:
            self._demotion_times[contact] = time.monotonic()

    def _rank_aggregators(self) -> list[AggregatorContact]:
        min_time = time.monotonic() - DEMOTION_SECONDS
        return sorted(self._demotion_times, key=lambda contact: max(self._demotion_times[contact], min_time))
