"""A shard's requests that any aggregator answers: the commit of its sums, and the next version."""

import asyncio
import math
import time
from collections.abc import Sequence

from splittune.errors import LedgerRollbackError, StoreUnavailableError
from splittune.futures import suppress_exception_log
from splittune.ledger.records import AdapterVersion, Outcome, Stream
from splittune.ledger.submissions import Submission
from splittune.monitoring import create_counters
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, Membership
from splittune.rpc.transport import Transport

SHARDS_PER_AGGREGATOR = 4
"""Each aggregator in use writes its own sums, so a further one is used only for each this many shards."""
MIN_HEDGE_SECONDS = 0.25
HEDGE_LATENCY_RATIO = 4
"""A submission also goes to another aggregator after this multiple of the mean latency."""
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
        self._mean_commit_seconds = MIN_HEDGE_SECONDS
        """Until the first answer, a guess at which a distant store causes no hedging."""
        self._averaged_count = 0

    def follow_membership(self, membership: Membership, shard_id: str) -> None:
        """Spread the shards evenly over the aggregators, and each aggregator's shards over the others."""
        contacts = list(membership.aggregators)
        if len(contacts) > 1:
            shard_count = max(len(membership.shards), 1)
            used_count = min(math.ceil(shard_count / SHARDS_PER_AGGREGATOR), len(contacts))
            rank, first_index = divmod(
                sum(lease.shard_id < shard_id for lease in membership.shards), used_count
            )
            first = contacts.pop(first_index)
            contacts = [first, *contacts[rank % len(contacts) :], *contacts[: rank % len(contacts)]]
        self._demotion_times = {contact: self._demotion_times.get(contact, -math.inf) for contact in contacts}

    async def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        """Return the first answer of any aggregator. The updates' keys make a second commit a duplicate."""
        body = aggregation.encode_message(submission)
        start_time = time.monotonic()
        hedge_seconds = max(HEDGE_LATENCY_RATIO * self._mean_commit_seconds, MIN_HEDGE_SECONDS)
        attempts: dict[asyncio.Task[bytes], AggregatorContact] = {}
        failure = "no aggregator answered"
        try:
            async with asyncio.timeout(self._timeout_seconds):
                while True:
                    contacts = self._rank_aggregators()[:MAX_CONCURRENT_ATTEMPT_COUNT]
                    for contact in [item for item in contacts if item not in attempts.values()][:1]:
                        self.counters["hedged_commits_total"] += bool(attempts)
                        request = self._transport.send_request(contact, aggregation.COMMIT_PATH, body)
                        attempts[suppress_exception_log(asyncio.create_task(request))] = contact
                    done, _ = await asyncio.wait(
                        attempts, timeout=hedge_seconds, return_when=asyncio.FIRST_COMPLETED
                    )
                    for task in done:
                        if task.exception() is None:
                            self._record_answer(list(attempts.values()), attempts[task], start_time)
                            return aggregation.decode_outcomes(task.result())
                        failure = str(task.exception())
                        self._demote_aggregator(attempts.pop(task))
                        await asyncio.sleep(RETRY_SECONDS)
        except TimeoutError:
            raise StoreUnavailableError(
                f"no commit was confirmed within timeout_seconds={self._timeout_seconds:g}: {failure}"
            ) from None
        finally:
            for task in attempts:
                task.cancel()

    async def wait_for_version(self, stream: Stream, held_number: int) -> AdapterVersion | None:
        """Return a version with a higher number, or None if none came soon."""
        contact = self._rank_aggregators()[0]
        request = aggregation.VersionRequest(stream, held_number, self._rounds_weights)
        reply = self._transport.send_request(
            contact,
            aggregation.VERSION_PATH,
            aggregation.encode_message(request),
            silence_seconds=SILENCE_SECONDS,
        )
        task = suppress_exception_log(asyncio.create_task(reply))
        try:
            while not (await asyncio.wait([task], timeout=MIN_HEDGE_SECONDS))[0]:
                if self._rank_aggregators()[0] != contact:
                    return None
            return aggregation.decode_version(task.result()) if task.result() else None
        except (StoreUnavailableError, LedgerRollbackError):
            self._demote_aggregator(contact)
            await asyncio.sleep(RETRY_SECONDS)
            return None
        finally:
            task.cancel()

    def _record_answer(
        self, contacts: Sequence[AggregatorContact], winner: AggregatorContact, start_time: float
    ) -> None:
        duration_seconds = time.monotonic() - start_time
        self._averaged_count = min(self._averaged_count + 1, AVERAGED_COMMIT_COUNT)
        self._mean_commit_seconds += (duration_seconds - self._mean_commit_seconds) / self._averaged_count
        for contact in contacts[: contacts.index(winner)]:
            self._demote_aggregator(contact)

    def _demote_aggregator(self, contact: AggregatorContact) -> None:
        if contact in self._demotion_times:
            self._demotion_times[contact] = time.monotonic()

    def _rank_aggregators(self) -> list[AggregatorContact]:
        min_time = time.monotonic() - DEMOTION_SECONDS
        return sorted(self._demotion_times, key=lambda contact: max(self._demotion_times[contact], min_time))
