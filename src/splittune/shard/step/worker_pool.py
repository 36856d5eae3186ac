"""Collects the steps that the scheduler starts together, and hands them to a worker as one pass."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from splittune.errors import RefusalCode
from splittune.ledger.records import AdapterVersion
from splittune.model.backend import set_thread_count
from splittune.shard.admission.service import Admission
from splittune.shard.admission.workers import Pass
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.run_gate import RunGate
from splittune.shard.step.attempts import Attempt
from splittune.shard.step.call_runner import CallRunner
from splittune.shard.step.model_passes import PassInput, PassKind, PassModel, PassOutput
from splittune.shard.step.pass_processes import PassProcesses

_PassResults = tuple[list[PassOutput | Exception], AdapterVersion]


class WorkerThreads:
    """Of all runs. Each computes a pass, or waits for the processes that do."""

    def __init__(self, worker_count: int, thread_count: int, shares_core: bool = False) -> None:
        """`thread_count` is that of each worker."""
        self.pass_executor = ThreadPoolExecutor(worker_count, "worker", set_thread_count, (thread_count,))
        self.pass_runner = CallRunner(self.pass_executor, shares_core)
        self.evaluation_lock = asyncio.Lock()
        """Evaluations occupy at most one worker."""
        self.pass_failed = asyncio.Event()


class WorkerPool:
    """A run's access to the workers. Every pass belongs to admitted attempts, which bounds their queue."""

    def __init__(
        self,
        threads: WorkerThreads,
        processes: PassProcesses,
        model: PassModel,
        admission: Admission,
        gate: RunGate,
        count_cores: Callable[[PassKind], int],
    ) -> None:
        self._threads = threads
        self._processes = processes
        self._model = model
        self._admission = admission
        self._gate = gate
        self._count_cores = count_cores
        self._open_passes: dict[Pass, tuple[list[PassInput], asyncio.Task[_PassResults]]] = {}
        """Those that still accept steps."""
        self._pass_count = 0
        self._step_count = 0

    def collect_metrics(self) -> dict[str, float]:
        return {"passes_total": self._pass_count, "pass_steps_total": self._step_count}

    async def run_pass(
        self, attempt: Attempt, kind: PassKind, step: PassInput
    ) -> tuple[PassOutput, AdapterVersion]:
        """The pass uses the shard version that is newest when its worker starts."""
        async with (
            self._gate.require_store_contact(),
            self._admission.use_worker(
                attempt.slot, is_gradient_pass=kind is PassKind.GRADIENT, kind=kind
            ) as started_pass,
        ):
            if not attempt.is_connected():
                raise build_retryable_refusal(RefusalCode.ATTEMPT_EXPIRED, "the connection is closed")
            self._require_lease(attempt)
            if started_pass not in self._open_passes:
                # The scheduler has already woken the pass's other steps, so they run before this task.
                self._open_passes[started_pass] = (
                    [],
                    asyncio.create_task(self._start_pass(started_pass, kind)),
                )
            steps, task = self._open_passes[started_pass]
            step_index = len(steps)
            steps.append(step)
            await asyncio.wait([task])  # A cancelled step must not cancel it for the others.
            outputs, version = task.result()
            if isinstance(output := outputs[step_index], Exception):
                self._threads.pass_failed.set()
                raise output
            self._require_lease(attempt)
            return output, version

    async def _start_pass(self, started_pass: Pass, kind: PassKind) -> _PassResults:
        steps, _ = self._open_passes.pop(started_pass)
        self._pass_count += 1
        self._step_count += len(steps)
        core_count = started_pass.worker_count * self._count_cores(kind)

        def run_steps() -> _PassResults:
            version = self._gate.tracker.shard_version
            return self._compute_outputs(kind, steps, version, core_count), version

        return await self._threads.pass_runner.run_call((id(self), kind), started_pass.token_count, run_steps)

    def _compute_outputs(
        self, kind: PassKind, steps: list[PassInput], version: AdapterVersion, core_count: int
    ) -> list[PassOutput | Exception]:
        """A step that makes a pass raise an exception must not fail the others, so each then runs alone."""
        try:
            return [*self._processes.run_pass(self._model, kind, steps, version.weights, core_count)]
        except Exception as error:
            if len(steps) == 1:
                return [error]
        return [self._compute_outputs(kind, [step], version, core_count)[0] for step in steps]

    def _require_lease(self, attempt: Attempt) -> None:
        self._gate.tracker.require_current()
        if attempt.is_lease_expired:
            raise build_retryable_refusal(RefusalCode.ATTEMPT_EXPIRED, "the shard's lease has expired")
