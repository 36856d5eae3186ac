import asyncio
import contextlib
from types import SimpleNamespace

from splittune.errors import RefusalError
from splittune.ledger.client import Ledger
from splittune.shard import store_client
from splittune.shard.store_client import StoreClient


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


async def count_joins():
    """Return how many of 2,400 phones on 20 shards join within 60 s, at a leader with 100 calls a second.

    The leader learns of a cancellation too late to skip the call.
    """
    joined, idle_time, loop = [], 0.0, asyncio.get_running_loop()

    async def call_operation(*_):
        nonlocal idle_time
        idle_time = max(idle_time, loop.time()) + 1 / 100
        await asyncio.sleep(idle_time - loop.time())

    async def join_run(store):
        while True:
            with contextlib.suppress(RefusalError):
                return joined.append(await store.call_ledger(Ledger.read_status))
            await asyncio.sleep(0.75)

    stores = [
        StoreClient(SimpleNamespace(call_operation=call_operation, timeout_seconds=5)) for _ in range(20)
    ]
    await asyncio.wait([asyncio.create_task(join_run(item)) for item in stores * 120], timeout=60)
    return len(joined)


def test_overloaded_leader_works_only_on_calls_that_can_still_succeed(monkeypatch):
    assert run_in_virtual_time(count_joins()) == 2400
    monkeypatch.setattr(store_client, "TARGET_CALL_FRACTION", 1000)
    assert run_in_virtual_time(count_joins()) < 1200
