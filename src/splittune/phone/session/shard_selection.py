"""The order in which a phone asks shards to `join`, and which ones it reports as unusable."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence
from urllib.parse import urlsplit

from splittune.errors import CertificateError, RefusalCode, RefusalError, ShardUnreachableError
from splittune.futures import suppress_exception_log
from splittune.phone.client.retry_policy import MAX_IGNORED_HINT_COUNT, is_fatal_for_join
from splittune.phone.client.shard_order import order_shard_urls
from splittune.protocol.messages import JoinReply, ShardAddress
from splittune.protocol.refusals import MIN_BACKOFF_SECONDS

UNUSABLE_SECONDS = 10.0
"""The time for which a phone reports a shard that was silent or has lost the store."""
MAX_SEED_URL_COUNT = 16
MAX_RACED_TIMEOUT_COUNT = 2
MAX_PINGED_URL_COUNT = 8
PING_INTERVAL_SECONDS = 0.5
_FLEET_WIDE_CODES = (RefusalCode.RUN_CLOSED, RefusalCode.TOO_MANY_PHONES)

SendJoin = Callable[[str, str | None, tuple[str, ...]], Awaitable[JoinReply]]
"""Takes the URL to ask, the preferred shard's ID, and the unusable URLs."""


class ShardSelector:
    def __init__(
        self,
        seed_urls: Sequence[str],
        send_ping: Callable[[str], Awaitable[object]],
        listed_urls: Sequence[str] = (),
    ) -> None:
        self._listed_urls = listed_urls
        self._seed_urls = seed_urls
        self._send_ping = send_ping
        self._silent_times: dict[str, float] = {}
        """The time of each URL's latest timeout."""
        self._cut_off_times: dict[str, float] = {}
        """The time of each URL's latest `store_unavailable`."""
        self._rebalancing_target: ShardAddress | None = None

    def record_failure(self, url: str, error: Exception) -> None:
        if isinstance(error, ShardUnreachableError) and error.is_timeout:
            self._silent_times[url] = time.monotonic()
        elif isinstance(error, RefusalError) and error.code is RefusalCode.STORE_UNAVAILABLE:
            self._cut_off_times[url] = time.monotonic()
        elif isinstance(error, RefusalError) and error.code is RefusalCode.REBALANCED:
            target_url, _, shard_id = error.detail.partition(" ")
            self._rebalancing_target = ShardAddress(shard_id, target_url)

    async def ask_shards(self, shards: Sequence[ShardAddress], send_join: SendJoin) -> JoinReply:
        """`shards` are the phone's own and its fallbacks. It keeps its own if a rebalancing target fails."""
        target, self._rebalancing_target = self._rebalancing_target, None
        known_urls = [*(shard.url for shard in (target, *shards) if shard), *self._listed_urls]
        urls = order_shard_urls(known_urls, self._seed_urls, MAX_SEED_URL_COUNT)
        failed_urls = _list_recent_urls(self._silent_times)
        refusals: list[RefusalError] = []
        failures: list[ShardUnreachableError] = []
        while urls:
            url = await self._select_url(urls)
            urls.remove(url)
            if len(refusals) > MAX_IGNORED_HINT_COUNT:
                await asyncio.sleep(min(refusals[-1].retry_after_seconds, MIN_BACKOFF_SECONDS))
            # An earlier refusal may stem from an outage of all shards, which is no reason to change shards.
            cut_off_urls = sorted(_list_recent_urls(self._cut_off_times), key=self._cut_off_times.__getitem__)
            unusable_urls = {*failed_urls, *cut_off_urls[-1:]} - {url}
            preferred = target if target and url == target.url else next(iter(shards), None)
            try:
                return await send_join(url, preferred.shard_id if preferred else None, tuple(unusable_urls))
            except ShardUnreachableError as error:
                self.record_failure(url, error)
                failed_urls.append(url)
                failures.append(error)
            except RefusalError as refusal:
                if is_fatal_for_join(refusal) or refusal.code in _FLEET_WIDE_CODES:
                    raise
                self.record_failure(url, refusal)
                refusals.append(refusal)
        if refusals:
            raise refusals[-1]
        if certificate_errors := [error for error in failures if isinstance(error, CertificateError)]:
            if not certificate_errors[0].is_clock_behind:
                # A shard that is only unreachable may come back with a renewed certificate.
                certificate_errors[0].is_retryable |= len(certificate_errors) < len(failures)
            raise certificate_errors[0]
        raise failures[-1] if failures else ShardUnreachableError("no shard is listed")

    async def _select_url(self, urls: Sequence[str]) -> str:
        """Prefer the first URL that has not failed recently, and whose machine was not silent."""
        silent_urls = _list_recent_urls(self._silent_times)
        silent_hosts = {urlsplit(url).hostname for url in silent_urls}
        cut_off_urls = _list_recent_urls(self._cut_off_times)
        ranks = {
            url: (url in silent_urls, urlsplit(url).hostname in silent_hosts, url in cut_off_urls)
            for url in urls
        }
        best_urls = [url for url in urls if ranks[url] == min(ranks.values())]
        # With more timeouts, it is rather the phone that is offline.
        if 0 < len(silent_urls) <= MAX_RACED_TIMEOUT_COUNT and len(best_urls) > 1:
            return await self._race_pings(best_urls[:MAX_PINGED_URL_COUNT])
        return best_urls[0]

    async def _race_pings(self, urls: Sequence[str]) -> str:
        """Return the first URL that answers. A lost zone silences many, and each `join` would time out."""

        async def ping_shard(index: int) -> str:
            await asyncio.sleep(index * PING_INTERVAL_SECONDS)
            await self._send_ping(urls[index])
            return urls[index]

        tasks = [suppress_exception_log(asyncio.create_task(ping_shard(index))) for index in range(len(urls))]
        try:
            for result in asyncio.as_completed(tasks):
                with contextlib.suppress(ShardUnreachableError, RefusalError):
                    return await result
        finally:
            for task in tasks:
                task.cancel()
        return urls[0]


def _list_recent_urls(failure_times: dict[str, float]) -> list[str]:
    now = time.monotonic()
    return [url for url, failure_time in failure_times.items() if now - failure_time < UNUSABLE_SECONDS]
