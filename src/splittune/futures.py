"""Futures that their creator may stop awaiting."""

import asyncio
from typing import Any, TypeVar

AnyFuture = TypeVar("AnyFuture", bound=asyncio.Future[Any])


def suppress_exception_log(future: AnyFuture) -> AnyFuture:
    """Return `future`, whose exception asyncio will not log if nothing awaits it."""
    future.add_done_callback(lambda _: future.cancelled() or future.exception())
    return future
