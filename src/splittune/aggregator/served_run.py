"""What an aggregator does for one run in either role: it commits submissions, and serves versions."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Mapping
from typing import NoReturn

from splittune.aggregator.combiner import CommitCombiner
from splittune.aggregator.service import COUNTER_NAMES, Aggregator
from splittune.aggregator.version_feed import VersionFeed
from splittune.config.store import StoreSettings
from splittune.errors import SplittuneError
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.events import RunHeader
from splittune.ledger.operations import lifecycle
from splittune.ledger.records import RunState, Stream
from splittune.ledger.run_state import RunLedger
from splittune.ledger.submissions import Submission, has_valid_fields
from splittune.monitoring import create_counters
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact
from splittune.rpc.transport import Transport

POLL_SECONDS = 0.1
LOAD_RETRY_SECONDS = 30.0

logger = logging.getLogger(__name__)

CreateCommitters = Callable[..., list[Aggregator]]
"""Takes the `ledger` and the keyword-only arguments of `Aggregator`."""
LoadRun = Callable[[RunHeader], CreateCommitters]
"""It may block for as long as it takes to download and read the base model."""


class ServedRun:
    def __init__(
        self,
        ledger: Ledger,
        settings: StoreSettings,
        find_state: Callable[[], RunLedger | None],
        count_writers: Callable[[], int],
        count_aggregators: Callable[[], int],
    ) -> None:
        self.run_id = ledger.run_id
        self._find_state = find_state
        self.feeds = {stream: VersionFeed() for stream in Stream}
        self.combiner = CommitCombiner(
            ledger, settings, self._has_saved_update, count_writers, count_aggregators
        )
        self.create_committers: asyncio.Future[CreateCommitters] = asyncio.Future()
        self.committers: list[Aggregator] = []
        """While this aggregator leads."""
        self.has_failed = False
        """Whether it cannot compute the run's rounds."""
        self._counters = create_counters(COUNTER_NAMES)

    async def serve(
        self,
        header: RunHeader | None,
        load_run: LoadRun,
        transport: Transport,
        get_leader: Callable[[], AggregatorContact | None],
    ) -> None:
        """A sealed run needs no `header`. `get_leader` returns None on the leader."""
        await run_until_first_ends(
            self.combiner.run(),
            self._load_optimizers(header, load_run),
            *(self._follow_versions(stream, transport, get_leader) for stream in Stream),
        )

    def remove_committers(self) -> None:
        committers, self.committers = self.committers, []
        for committer in committers:
            self._counters.update({name: committer.collect_metrics()[name] for name in COUNTER_NAMES})

    def collect_metrics(self, state: RunLedger | None) -> Mapping[str, float]:
        """Thread-safe."""
        metrics = self._counters.copy()
        metrics.update(self.combiner.collect_metrics())
        for committer in self.committers:
            metrics.update({name: committer.collect_metrics()[name] for name in COUNTER_NAMES})
        return {**metrics, "run_failed": float(self.has_failed), **(_describe_run(state) if state else {})}

    def _has_saved_update(self, submission: Submission) -> bool:
        """It checks only recent steps, as far as this aggregator has applied the log."""
        if (state := self._find_state()) is None or (phones := state.loaded_phones) is None:
            return False
        return any(
            history.find_attempt_id(stream, update.row.step_indices[0]) is not None
            for stream, total in submission.sums.items()
            for update in total.updates
            if has_valid_fields(stream, update) and (history := phones.tails.get(update.row.phone_id))
        )

    async def _load_optimizers(self, header: RunHeader | None, load_run: LoadRun) -> None:
        """A follower loads them too, so that it can take over at once."""
        while header and not self.create_committers.done():
            try:
                self.create_committers.set_result(await asyncio.to_thread(load_run, header))
                self.has_failed = False
            except Exception as error:
                is_bug = not isinstance(error, SplittuneError | ValueError | OSError)
                message = "cannot compute the rounds of run %s: %s"
                logger.error(message, self.run_id.hex(), error, exc_info=is_bug)
                self.has_failed = True
                await asyncio.sleep(LOAD_RETRY_SECONDS)
        await asyncio.Future()

    async def _follow_versions(
        self, stream: Stream, transport: Transport, get_leader: Callable[[], AggregatorContact | None]
    ) -> NoReturn:
        """Fetch each version from the leader, while a shard asks this aggregator for that stream."""
        feed = self.feeds[stream]

        async def fetch_versions(contact: AggregatorContact) -> None:
            with contextlib.suppress(SplittuneError):
                while feed.is_used:
                    request = aggregation.VersionRequest(self.run_id, stream, feed.number, False)
                    body = aggregation.encode_message(request)
                    if reply := await transport.send_request(contact, aggregation.VERSION_PATH, body):
                        feed.publish_version(aggregation.decode_version(reply))
            await asyncio.sleep(POLL_SECONDS)

        async def wait_for_other_leader(contact: AggregatorContact) -> None:
            while get_leader() == contact:
                await asyncio.sleep(POLL_SECONDS)

        while True:
            if feed.is_used and (contact := get_leader()):
                await run_until_first_ends(fetch_versions(contact), wait_for_other_leader(contact))
            else:
                await asyncio.sleep(POLL_SECONDS)


def _describe_run(state: RunLedger) -> dict[str, float]:
    status = lifecycle.read_status(state)
    metrics = {
        **{f"run_state:{item}": float(item is status.state) for item in RunState},
        "version": status.version_number,
        "phone_version": status.phone_stream.version_number,
        "unclaimed_tokens": status.unclaimed_token_count,
        "phone_unclaimed_tokens": status.phone_stream.unclaimed_token_count,
        "run_phones": status.phone_count,
        "run_acknowledged_tokens": status.token_count,
        "run_planned_tokens": status.progress.reported_token_count,
    }
    return metrics if status.recent_loss is None else metrics | {"run_loss": status.recent_loss}
