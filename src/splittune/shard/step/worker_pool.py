"""Threads that compute passes."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from splittune.errors import RefusalCode
from splittune.ledger.records import AdapterVersion
from splittune.model.backend import set_thread_count
from splittune.shard.admission.service import Admission
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.run_gate import RunGate
from splittune.shard.step.attempts import Attempt
from splittune.shard.step.passes import MIN_CONCURRENT_VALUE_COUNT

Result = TypeVar("Result")


class WorkerPool:
    """Admission orders the passes and bounds their queue: every pass belongs to an admitted attempt."""

    def __init__(
        self, admission: Admission, gate: RunGate, worker_count: int, thread_count: int, hidden_size: int
    ) -> None:
        """`thread_count` is that of each worker."""
        self.executor = ThreadPoolExecutor(worker_count, "worker", set_thread_count, (thread_count,))
        self._codec_executor = ThreadPoolExecutor(worker_count, "codec", set_thread_count, (1,))
        self._serial_executor = ThreadPoolExecutor(1, "serial-codec", set_thread_count, (1,))
        self._hidden_size = hidden_size
        self._admission = admission
        self._gate = gate

    def start_coding(
        self, attempt: Attempt, code_tensors: Callable[..., Result], *arguments: Any
    ) -> asyncio.Future[Result]:
        """The codec uses one thread, so it would leave the other threads of a worker idle."""
        is_large = attempt.context.layout.row_count * self._hidden_size >= MIN_CONCURRENT_VALUE_COUNT
        executor = self._codec_executor if is_large else self._serial_executor
        return asyncio.wrap_future(executor.submit(code_tensors, *arguments))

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
            self._require_lease(attempt)
            tracker = self._gate.tracker
            result = await asyncio.wrap_future(self.executor.submit(lambda: compute(tracker.shard_version)))
            self._require_lease(attempt)
            return result

    def _require_lease(self, attempt: Attempt) -> None:
        self._gate.tracker.require_current()
        if attempt.is_lease_expired:
            raise build_retryable_refusal(RefusalCode.ATTEMPT_EXPIRED, "the shard's lease has expired")
