"""Threads that compute passes."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from splittune.errors import RefusalCode
from splittune.model.backend import set_thread_count
from splittune.shard.admission.service import Admission
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.run_gate import RunGate
from splittune.shard.step.attempts import Attempt
from splittune.store.records import AdapterVersion

Result = TypeVar("Result")


class WorkerPool:
    """Admission orders the passes and bounds their queue: every pass belongs to an admitted attempt."""

    def __init__(self, admission: Admission, gate: RunGate, worker_count: int, thread_count: int) -> None:
        """`thread_count` is that of each worker."""
        self.executor = ThreadPoolExecutor(worker_count, "worker", set_thread_count, (thread_count,))
        self._codec_executor = ThreadPoolExecutor(worker_count, "codec", set_thread_count, (1,))
        self._admission = admission
        self._gate = gate

    def start_coding(self, code_tensors: Callable[[], Result]) -> asyncio.Future[Result]:
        """The codec uses one thread, so it would leave the other threads of a worker idle."""
        return asyncio.wrap_future(self._codec_executor.submit(code_tensors))

    async def run_pass(
        self, attempt: Attempt, compute: Callable[[AdapterVersion], Result], *, is_gradient_pass: bool
    ) -> Result:
        """Call `compute` on a worker, with the shard version that is newest when that worker starts."""
        async with (
            self._gate.require_store_contact(),
            self._admission.use_worker(attempt.slot, is_gradient_pass=is_gradient_pass),
        ):
            if not attempt.is_connected():
                raise build_retryable_refusal(RefusalCode.ATTEMPT_EXPIRED, "the connection is closed")
            tracker = self._gate.tracker
            return await asyncio.wrap_future(self.executor.submit(lambda: compute(tracker.shard_version)))
