"""The tensor work of one attempt on a phone. Every method blocks."""

import contextlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np

from splittune.codec.half_precision import encode_half_precision
from splittune.codec.interface import StepContext, TensorKind
from splittune.errors import FrameError
from splittune.model.batch import TokenBatch
from splittune.phone.runtime import PhoneRuntime

Result = TypeVar("Result")


@dataclass(frozen=True, kw_only=True)
class BackwardResult:
    adapter_gradient: np.ndarray | None
    """None if the step has no cut gradient."""
    link: tuple[bytes, bytes] | None
    """What this attempt adds to the batch's reference."""


class PhoneComputation:
    """It holds a forward pass from `run_forward` until `run_backward`."""

    def __init__(
        self, runtime: PhoneRuntime, batch: TokenBatch, adapters: np.ndarray, context: StepContext
    ) -> None:
        self.compute_seconds = 0.0
        """Processor time, which includes `codec_seconds`."""
        self.codec_seconds = 0.0
        self.activation_error = 0.0
        self.exchanges_head_tensors = True
        """Set by `run_forward`, as is `activation_error`."""
        self._model = runtime.model
        self._codec = runtime.codec
        self._batch = batch
        self._adapters = adapters
        self._context = context

    def run_forward(self) -> bytes:
        """Return the cut activation's frame."""
        with self._measure_time():
            self._coder = self._call_codec(self._codec.open_step, self._context)
            self._pass = self._model.forward(self._batch, self._adapters)
            frame = self._call_codec(self._coder.encode, TensorKind.CUT_ACTIVATION, self._pass.output)
            self.activation_error = self._coder.max_activation_error
            self.exchanges_head_tensors = self._coder.exchanges_head_tensors
            return frame

    def encode_audit_rows(self, sample_index: int) -> bytes:
        layout = self._batch.layout
        if sample_index >= layout.sample_count:
            raise FrameError(f"audit_sample_index is {sample_index}, past the last sample")
        return encode_half_precision(self._pass.output[layout.get_sample_rows(sample_index)])

    def run_head(self, hidden_frame: bytes, transform_gradient: Callable[[np.ndarray], np.ndarray]) -> bytes:
        """Return the head gradient's frame."""
        with self._measure_time():
            final_hidden = self._call_codec(self._coder.decode, TensorKind.FINAL_HIDDEN, hidden_frame)
            _, gradient = self._model.head.compute_loss_gradient(final_hidden, self._batch)
            del final_hidden
            return self._call_codec(
                self._coder.encode, TensorKind.HEAD_GRADIENT, transform_gradient(gradient)
            )

    def build_page(self) -> tuple[bytes, ...]:
        with self._measure_time():
            return self._call_codec(self._coder.build_page)

    def run_backward(self, cut_gradient_frame: bytes, builds_link: bool) -> BackwardResult:
        with self._measure_time():
            gradient = None
            if cut_gradient_frame:
                gradient = self._call_codec(self._coder.decode, TensorKind.CUT_GRADIENT, cut_gradient_frame)
            link = self._call_codec(self._coder.build_link) if builds_link else None
            # The backward pass has the phone's peak of memory, and needs neither the output nor the coder.
            backward = self._pass.backward
            del self._pass, self._coder
            if gradient is not None:
                gradient = backward(gradient) if gradient.any() else np.zeros(len(self._adapters), np.float32)
            return BackwardResult(adapter_gradient=gradient, link=link)

    @contextlib.contextmanager
    def _measure_time(self) -> Iterator[None]:
        start_seconds = time.thread_time()
        yield
        self.compute_seconds += time.thread_time() - start_seconds

    def _call_codec(self, function: Callable[..., Result], *arguments: Any) -> Result:
        start_seconds = time.thread_time()
        result = function(*arguments)
        self.codec_seconds += time.thread_time() - start_seconds
        return result
