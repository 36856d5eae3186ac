import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from splittune.shard.step import call_runner
from splittune.shard.step.call_runner import MAX_INLINE_SECONDS, CallRunner

SHORT_SECONDS = MAX_INLINE_SECONDS / 5


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0.0, thread_time=lambda: clock.seconds)
    monkeypatch.setattr(call_runner, "time", clock)
    return clock


@pytest.fixture
def executor():
    with ThreadPoolExecutor(1) as executor:
        yield executor


async def run_inline(runner, clock, kind="decode", size=100, seconds=SHORT_SECONDS):
    """Return whether the call ran on the event loop's thread."""

    def get_thread():
        clock.seconds += seconds
        return threading.current_thread()

    return await runner.run_call(kind, size, get_thread) is threading.current_thread()


@pytest.mark.parametrize("shares_core", [False, True])
def test_only_calls_that_are_known_to_be_short_run_on_the_loop(clock, executor, shares_core):
    calls = [
        ({}, False),
        ({}, True),
        ({"kind": "encode"}, False),
        ({"size": 1000, "seconds": 10 * SHORT_SECONDS}, False),
        ({}, False),
        ({"size": 400}, True),
    ]

    async def run_calls():
        runner = CallRunner(executor, shares_core)
        return [await run_inline(runner, clock, **options) for options, _ in calls]

    assert asyncio.run(run_calls()) == [is_inline and shares_core for _, is_inline in calls]


def test_other_tasks_run_between_inline_calls(clock, executor):
    async def run_calls():
        runner, events = CallRunner(executor, shares_core=True), []
        await run_inline(runner, clock)

        async def answer_request():
            for _ in range(4):
                await asyncio.sleep(0)
            events.append("request")

        def compute():
            events.append("call")
            tasks.append(asyncio.create_task(answer_request()))

        tasks = []
        await asyncio.gather(*(runner.run_call("decode", 100, compute) for _ in range(3)))
        await asyncio.gather(*tasks)
        return events

    assert asyncio.run(run_calls()) == ["call", "request"] * 3


def test_nothing_overtakes_the_running_call_of_a_cancelled_task(clock, executor):
    async def run_calls():
        runner, events = CallRunner(executor, shares_core=True), []
        has_started, may_end = threading.Event(), threading.Event()
        await run_inline(runner, clock)

        def run_long_call():
            has_started.set()
            may_end.wait()
            events.append("long")

        task = asyncio.create_task(runner.run_call("long", 100, run_long_call))
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        await asyncio.wait([task])
        runner.submit_cleanup(lambda: events.append("cleanup"))
        task = asyncio.create_task(runner.run_call("decode", 100, lambda: events.append("short")))
        for _ in range(2 * call_runner.POLL_COUNT):
            await asyncio.sleep(0)
        may_end.set()
        await task
        return events

    assert asyncio.run(run_calls()) == ["long", "cleanup", "short"]
