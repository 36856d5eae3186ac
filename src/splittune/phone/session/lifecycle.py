"""Opening a session's resources, and running its event loop for a blocking caller."""

import asyncio
import concurrent.futures
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar

import torch

from splittune.config.phone import PhoneSettings
from splittune.phone.client.byte_budget import ByteBudget
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.client.stopping import StopEvent, wait_for_future
from splittune.phone.client.transport import Link
from splittune.phone.context import SessionContext
from splittune.phone.history import HISTORY_FILE_NAME, HistoryWriter
from splittune.phone.hooks import PhoneHooks
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.state.directory import PhoneState
from splittune.phone.state.references import BatchReferences
from splittune.phone.storage import report_storage_errors
from splittune.phone.workers import Workers

Result = TypeVar("Result")


@contextlib.contextmanager
def open_session(
    runtime: PhoneRuntime,
    directory: Path,
    settings: PhoneSettings,
    *,
    link: Link,
    hooks: PhoneHooks,
    max_bytes: int | None = None,
    enrolment_token: str | None = None,
) -> Iterator[SessionContext]:
    """The caller holds the lock of `directory`."""
    thread_count = runtime.compute.threads_per_step or torch.get_num_threads()
    with contextlib.ExitStack() as stack:
        with report_storage_errors(directory):
            state = PhoneState(directory, runtime)
            history = HistoryWriter(directory / HISTORY_FILE_NAME, link, runtime.bundle.manifest.run_id)
            stack.callback(history.close)
            references = BatchReferences(state, runtime.bundle, settings.reference_budget_bytes)
            stack.callback(references.close)
        workers = Workers(thread_count, hooks.enter_compute, hooks.computation_count)
        stack.callback(workers.close)
        yield SessionContext(
            runtime=runtime,
            settings=settings,
            hooks=hooks,
            state=state,
            references=references,
            history=history,
            client=ShardClient(runtime, link, ByteBudget(max_bytes), history, workers),
            workers=workers,
            enrolment_token=enrolment_token,
        )


def run_event_loop(
    run_session: Callable[[asyncio.Future[None]], Awaitable[Result]], stop_event: StopEvent | None = None
) -> Result:
    """Return the result of `run_session`, whose argument completes on `stop_event` or an interrupt.

    The loop has its own thread, because the caller's may be running another loop, as in a notebook.
    """
    stop_request: concurrent.futures.Future[None] = concurrent.futures.Future()

    async def run_main() -> Result:
        return await run_session(asyncio.wrap_future(stop_request))

    with concurrent.futures.ThreadPoolExecutor(1, "phone-session") as executor:
        outcome = executor.submit(asyncio.run, run_main())
        try:
            wait_for_future(outcome, stop_event)
        finally:
            if not outcome.done():
                stop_request.set_result(None)
        return outcome.result()
