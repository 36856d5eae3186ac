"""The event loop of a shard or an aggregator."""

import asyncio
from collections.abc import Coroutine
from typing import Any

import uvloop


def run_server_loop(main: Coroutine[Any, Any, None]) -> None:
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        runner.get_loop().set_exception_handler(_handle_exception)
        runner.run(main)


def _handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop's TLS layer can write to a socket that the peer has just reset. That is only a disconnection."""
    error = context.get("exception")
    is_write_after_close = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    if not (is_write_after_close and context["message"] == "Fatal error on SSL protocol"):
        loop.default_exception_handler(context)
