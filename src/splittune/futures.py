"""Futures that their creator may stop awaiting, tasks that end together, and calls that may block."""

import asyncio
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from typing import Any, TypeVar

MAX_INLINE_BYTES = 2**18
"""Hashing, encrypting or summing this much takes about as long as the handover to a thread and back."""

Result = TypeVar("Result")
AnyFuture = TypeVar("AnyFuture", bound=asyncio.Future[Any])


def suppress_exception_log(future: AnyFuture) -> AnyFuture:
    """Return `future`, whose exception asyncio will not log if nothing awaits it."""
    future.add_done_callback(lambda _: future.cancelled() or future.exception())
    return future


async def run_by_size(
    byte_count: int, function: Callable[..., Result], *arguments: Any, executor: Executor | None = None
) -> Result:
    """Call `function`, which only computes on `byte_count` bytes, in a thread if it would stall the loop."""
    if byte_count <= MAX_INLINE_BYTES:
        return function(*arguments)
    return await asyncio.get_running_loop().run_in_executor(executor, function, *arguments)


async def run_until_first_ends(*coroutines: Coroutine[Any, Any, Any]) -> None:
    """Cancel the others, wait for them, and raise the first one's exception, if any."""
    tasks = [suppress_exception_log(asyncio.create_task(coroutine)) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    for task in done:
        task.result()
