"""The event loop of a shard or an aggregator."""

import asyncio
import traceback
from collections.abc import Coroutine
from typing import Any

import uvloop
from aiohttp import web
from aiohttp.typedefs import Handler


def run_server_loop(main: Coroutine[Any, Any, None]) -> None:
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        runner.get_loop().set_exception_handler(_handle_exception)
        runner.run(main)


def cancel_requests_at_shutdown(application: web.Application, grace_seconds: float) -> None:
    """aiohttp's own `shutdown_timeout` logs an InvalidStateError if a request ends just as it expires."""
    tasks: set[asyncio.Task[Any]] = set()

    @web.middleware
    async def track_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        if task := asyncio.current_task():
            tasks.add(task)
            task.add_done_callback(tasks.discard)
        return await handler(request)

    async def cancel_requests(_: web.Application) -> None:
        if tasks:
            await asyncio.wait(tasks, timeout=grace_seconds)
        while tasks:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    application.middlewares.insert(0, track_request)
    application.on_shutdown.append(cancel_requests)


def _handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    if not _is_tls_disconnection(context):
        loop.default_exception_handler(context)


def _is_tls_disconnection(context: dict[str, Any]) -> bool:
    """uvloop reports a write to a socket that was just reset, and the handshake of a cancelled connection."""
    error = context.get("exception")
    if isinstance(error, ConnectionResetError) and "future" in context:
        frames = traceback.extract_tb(error.__traceback__)
        return bool(frames) and frames[0].name.endswith("_on_handshake_complete")
    is_write_after_close = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return is_write_after_close and context["message"] == "Fatal error on SSL protocol"
