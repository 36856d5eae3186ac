"""Keeps each attempt's coder in a child process, so that coding does not stop at the shard's GIL."""

import contextlib
import functools
import itertools
import operator
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from splittune.codec.interface import Codec, StepContext
from splittune.codec.registry import create_codec
from splittune.config.model import ComputeSettings
from splittune.config.run import RunSettings
from splittune.errors import RefusalCode
from splittune.forking import ForkedWorkers, WorkerExitError
from splittune.model.backend import set_thread_count
from splittune.model.spec import ModelSpec
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.step.call_runner import CallRunner
from splittune.training.shard_coder import ShardCoder, warm_up_codec

MAX_CODEC_COUNT = 64

CoderCall = Callable[..., Coroutine[Any, Any, Any]]
"""Takes a method of `ShardCoder` and its arguments."""


class CodecSource(NamedTuple):
    """What a child needs to create a run's codec, without the run's files."""

    run_id: bytes
    spec: ModelSpec
    settings: RunSettings
    profile: bytes
    compute: ComputeSettings


class _MissingCodecError(Exception):
    pass


_codecs: dict[bytes, Codec] = {}
"""Of this process, by run ID, the oldest first."""
_coders: dict[int, ShardCoder] = {}
"""Of this process, by number."""


def preload_codec(source: CodecSource) -> None:
    """The children that are forked afterwards share its matrices and kernels."""
    _load_codec(source)
    warm_up_codec(_codecs[source.run_id], source.spec.hidden_size)


def _load_codec(source: CodecSource) -> None:
    run_id, spec, settings, profile, compute = source
    _codecs[run_id] = create_codec(settings.codec, spec, profile, settings.training, compute)
    if len(_codecs) > MAX_CODEC_COUNT:
        del _codecs[next(iter(_codecs))]


def _open_coder(number: int, run_id: bytes, context: StepContext) -> None:
    if run_id not in _codecs:
        raise _MissingCodecError
    _coders[number] = ShardCoder(_codecs[run_id].open_step(context))


def _call_coder(number: int, method: Callable[..., Any], *arguments: Any) -> Any:
    return method(_coders[number], *arguments)


def _close_coder(number: int) -> None:
    _coders.pop(number, None)


class _CoderWorker:
    """Runs calls in order, in one child. Without one, it runs them in this process."""

    def __init__(self, has_child: bool, shares_core: bool = False) -> None:
        functions: list[Callable[..., Any]] = [_load_codec, _open_coder, _call_coder, _close_coder]
        self.child = ForkedWorkers(functions, 1) if has_child else None
        self.call_function: Callable[..., Any] = self.child.call_function if self.child else operator.call
        self.runner = CallRunner(ThreadPoolExecutor(1, "codec", set_thread_count, (1,)), shares_core)
        self.call_count = 0
        self.coder_count = 0

    def open_coder(self, number: int, source: CodecSource, context: StepContext) -> None:
        try:
            self.call_function(_open_coder, number, source.run_id, context)
        except _MissingCodecError:
            self.call_function(_load_codec, source)
            self.call_function(_open_coder, number, source.run_id, context)


class CoderProcesses:
    """For one event loop. Construct it before any thread starts and before CUDA is used, because it forks."""

    def __init__(self, process_count: int) -> None:
        self._workers = [_CoderWorker(has_child=True) for _ in range(process_count)]
        self._fallback_worker = _CoderWorker(has_child=False, shares_core=not process_count)
        self._numbers = itertools.count()

    def collect_metrics(self) -> dict[str, float]:
        children = [worker.child for worker in self._workers if worker.child]
        return {
            "cpu_seconds_total": sum(child.cpu_seconds for child in children),
            "coder_processes": sum(child.process_count for child in children),
        }

    @contextlib.contextmanager
    def open_coder(self, source: CodecSource, context: StepContext) -> Iterator[CoderCall]:
        """A call raises RefusalError if the coder's process has exited. The phone then repeats the step."""
        live_workers = (worker for worker in self._workers if worker.child and worker.child.process_count)
        worker = min(live_workers, key=_get_load, default=self._fallback_worker)
        number = next(self._numbers)
        is_open = False

        def run_call(*arguments: Any) -> Any:
            nonlocal is_open
            if not is_open:
                worker.open_coder(number, source, context)
                is_open = True
            return worker.call_function(_call_coder, number, *arguments)

        async def call_coder(method: Callable[..., Any], *arguments: Any) -> Any:
            call = functools.partial(run_call, method, *arguments)
            worker.call_count += 1
            try:
                return await worker.runner.run_call((source.run_id, method), context.layout.row_count, call)
            except WorkerExitError as error:
                detail = "the process of the step's coder has exited"
                raise build_retryable_refusal(RefusalCode.ATTEMPT_EXPIRED, detail) from error
            finally:
                worker.call_count -= 1

        worker.coder_count += 1
        try:
            yield call_coder
        finally:
            worker.coder_count -= 1
            # An executor refuses calls while the interpreter exits.
            with contextlib.suppress(RuntimeError):
                worker.runner.submit_cleanup(functools.partial(worker.call_function, _close_coder, number))


def _get_load(worker: _CoderWorker) -> tuple[int, int]:
    return worker.call_count, worker.coder_count
