"""Futures that their creator may stop awaiting, and tasks that end together."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

AnyFuture = TypeVar("AnyFuture", bound=asyncio.Future[Any])


def suppress_exception_log(future: AnyFuture) -> AnyFuture:
    """Return `future`, whose exception asyncio will not log if nothing awaits it."""
    future.add_done_callback(lambda _: future.cancelled() or future.exception())
    return future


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
