import asyncio
import contextlib

import pytest

from splittune.errors import StoreUnavailableError
from splittune.rpc.batching import CallBatcher
from splittune.shard.store_client import TARGET_BATCH_SECONDS


def run_in_virtual_time(coroutine):
    """The loop's clock advances to the next timer instead of waiting for it."""
    loop, now = asyncio.SelectorEventLoop(), 0.0

    def advance_clock(timeout_seconds):
        nonlocal now
        now += timeout_seconds
        return []

    loop.time, loop._selector.select = lambda: now, advance_clock
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(coroutine)


async def count_joins(target_seconds):
    """Return how many of 2,400 phones on 20 shards join within 60 s, at a leader with 100 calls a second."""
    leader, joined = asyncio.Lock(), []

    async def send_batch(calls):
        async with leader:
            await asyncio.sleep(len(calls) / 100)
        return [b"reply"] * len(calls)

    async def join_run(batcher):
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(5):
                    return joined.append(await batcher.send_call(("join", b"")))
            await asyncio.sleep(0.75)

    batchers = [CallBatcher(send_batch, 2, target_seconds=target_seconds) for _ in range(20)]
    await asyncio.wait([asyncio.create_task(join_run(item)) for item in batchers * 120], timeout=60)
    return len(joined)


def test_overloaded_leader_works_only_on_calls_that_can_still_succeed():
    assert run_in_virtual_time(count_joins(target_seconds=TARGET_BATCH_SECONDS)) == 2400
    assert run_in_virtual_time(count_joins(target_seconds=None)) < 1200


def test_error_of_a_batch_reaches_its_callers():
    async def send_batch(calls):
        raise StoreUnavailableError("no leader")

    with pytest.raises(StoreUnavailableError, match="no leader"):
        asyncio.run(CallBatcher(send_batch, 1).send_call(("join", b"")))
