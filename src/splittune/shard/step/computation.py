"""The tensor work of one attempt on a shard. Every method blocks."""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import torch

from splittune.codec.error_bound import require_finite
from splittune.codec.interface import Codec, StepContext, TensorKind
from splittune.ledger.records import AdapterVersion
from splittune.monitoring import create_counters
from splittune.shard.step.passes import LocalPasses, PassInput
from splittune.training.head_correction import compute_cancelled_rows, decode_head_gradient
from splittune.training.update_weight import count_weighted_tokens

COUNTER_NAMES = (
    "implausible_steps_total",
    "model_cpu_seconds_total",
    "recomputed_passes_total",
    "reused_passes_total",
)


@dataclass(kw_only=True)
class ComputeResources:
    """What the attempts of one shard share."""

    codec: Codec
    passes: LocalPasses
    _counters: Counter[str] = field(default_factory=lambda: create_counters(COUNTER_NAMES))
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def add_count(self, name: str, amount: float = 1) -> None:
        with self._lock:
            self._counters[name] += amount  # type: ignore[assignment]

    @contextlib.contextmanager
    def measure_model_time(self) -> Iterator[None]:
        start_seconds = time.thread_time()
        yield
        self.add_count("model_cpu_seconds_total", time.thread_time() - start_seconds)

    def collect_metrics(self) -> dict[str, float]:
        with self._lock:
            metrics = dict[str, float](self._counters)
        metrics["model_cpu_seconds_total"] += self.passes.worker_cpu_seconds
        metrics["cpu_seconds_total"] = time.process_time() + self.passes.worker_cpu_seconds
        metrics["pass_processes"] = self.passes.process_count
        return metrics


@dataclass(frozen=True, kw_only=True)
class GradientResult:
    version: AdapterVersion
    adapter_gradient: torch.Tensor
    loss_sum: float
    """Estimated on the shard, because the phone sees a coarse final hidden state, or none."""
    weighted_token_count: int


class EncodedReply(NamedTuple):
    cut_gradient_frame: bytes
    link: tuple[bytes, bytes] | None
    """What the attempt adds to the batch's reference."""


class ShardComputation:
    """The two passes of an attempt may use different versions of the shard's adapters.

    Coding is separate from the passes, because a gradient pass's duration counts as staleness.
    """

    def __init__(self, resources: ComputeResources, context: StepContext, activation_frame: bytes) -> None:
        self._resources = resources
        self._layout = context.layout
        self._coder = resources.codec.open_step(context)
        self._activation_frame = activation_frame
        self._input: PassInput | None = None
        self._cancelled_rows: torch.Tensor | None = None
        self._label_term: torch.Tensor | None = None
        self._is_plausible = False
        self._cut_gradient: torch.Tensor | None = None

    @property
    def needs_head_gradient(self) -> bool:
        """False if the reference holds the head gradient of an earlier visit."""
        return self._coder.exchanges_head_tensors

    def decode_sample(self, sample_index: int) -> torch.Tensor:
        return self.decode_activation().cut_activation[self._layout.get_sample_rows(sample_index)]

    def decode_activation(self) -> PassInput:
        if self._input is None:
            cut_activation = self._coder.decode(TensorKind.CUT_ACTIVATION, self._activation_frame)
            self._input = PassInput(self._layout, torch.from_numpy(cut_activation))
        return self._input

    def run_first_pass(self, version: AdapterVersion) -> torch.Tensor:
        step = self.decode_activation()
        with self._resources.measure_model_time():
            return self._resources.passes.compute_hidden(step, version)

    def encode_hidden(self, final_hidden: torch.Tensor) -> bytes:
        return self._coder.encode(TensorKind.FINAL_HIDDEN, final_hidden.numpy())

    def prepare_correction(self) -> None:
        """Optional, after `run_first_pass`. It shortens `decode_inputs` by one evaluation of the head."""
        with self._resources.measure_model_time():
            self._cancelled_rows = compute_cancelled_rows(self._coder, self._resources.passes)

    def decode_inputs(self, head_gradient_frame: bytes | None) -> None:
        self.decode_activation()
        passes = self._resources.passes
        received = decode_head_gradient(self._coder, head_gradient_frame, passes, self._cancelled_rows)
        with self._resources.measure_model_time():
            self._is_plausible = passes.is_head_gradient_plausible(received)
        self._resources.add_count("implausible_steps_total", not self._is_plausible)
        self._label_term = received.compute_label_term()
        self._cancelled_rows = None

    def run_gradient_pass(self, version: AdapterVersion) -> GradientResult:
        assert self._input is not None and self._label_term is not None, "decode_inputs was not called"
        resources = self._resources
        with resources.measure_model_time():
            gradients = resources.passes.compute_gradients(self._input, self._label_term, version)
        cut_gradient, adapter_gradient, loss_sum, reuses_first_pass = gradients
        if self.needs_head_gradient:
            resources.add_count("reused_passes_total" if reuses_first_pass else "recomputed_passes_total")
        self._input = self._label_term = None
        if self._coder.context.sends_cut_gradient:
            # A step whose reply cannot be encoded must fail before its commit.
            require_finite(cut_gradient.numpy(), TensorKind.CUT_GRADIENT.name)
            self._cut_gradient = cut_gradient
        weighted_token_count = count_weighted_tokens(self._layout, loss_sum, resources.passes.vocabulary_size)
        return GradientResult(
            version=version,
            adapter_gradient=adapter_gradient,
            loss_sum=loss_sum,
            weighted_token_count=weighted_token_count if self._is_plausible else 0,
        )

    def encode_reply(self) -> EncodedReply:
        frame = b""
        if self._cut_gradient is not None:
            frame = self._coder.encode(TensorKind.CUT_GRADIENT, self._cut_gradient.numpy())
        return EncodedReply(frame, self._coder.build_link())
