"""The tensor work of one attempt on a shard. Every method blocks."""

import contextlib
import threading
import time
import weakref
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import torch

from splittune.codec.error_bound import require_finite
from splittune.codec.interface import Codec, StepContext, TensorKind
from splittune.model.parts import ShardModel, ShardPass
from splittune.monitoring import create_counters
from splittune.store.records import AdapterVersion
from splittune.training.head_correction import (
    PhoneHead,
    add_prediction_term,
    compute_cancelled_rows,
    decode_label_term,
)

COUNTER_NAMES = ("model_cpu_seconds_total", "recomputed_passes_total", "reused_passes_total")


class PassCache:
    """Forward passes of the newest version that await their head gradient, within a budget. Thread-safe.

    An entry is freed when a newer version is seen, or when its owner is.
    """

    def __init__(self, budget_bytes: int) -> None:
        self._budget_bytes = budget_bytes
        self._version_number = 0
        self._entries = weakref.WeakKeyDictionary[object, tuple[ShardPass, int]]()
        self._lock = threading.Lock()

    def store_pass(self, owner: object, version_number: int, shard_pass: ShardPass, byte_count: int) -> None:
        with self._lock:
            self._evict_older_versions(version_number)
            used_bytes = sum(entry_bytes for _, entry_bytes in self._entries.values())
            if version_number == self._version_number and used_bytes + byte_count <= self._budget_bytes:
                self._entries[owner] = (shard_pass, byte_count)

    def pop_pass(self, owner: object, version_number: int) -> ShardPass | None:
        with self._lock:
            self._evict_older_versions(version_number)
            entry = self._entries.pop(owner, None)
            return entry[0] if entry and version_number == self._version_number else None

    def _evict_older_versions(self, version_number: int) -> None:
        if version_number > self._version_number:
            self._version_number = version_number
            self._entries.clear()


@dataclass(kw_only=True)
class ComputeResources:
    """What the attempts of one shard share."""

    model: ShardModel
    phone_head: PhoneHead
    codec: Codec
    passes: PassCache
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
            return dict(self._counters)


@dataclass(frozen=True, kw_only=True)
class GradientResult:
    version: AdapterVersion
    adapter_gradient: torch.Tensor
    loss_sum: float
    """Estimated on the shard, because the phone sees a coarse final hidden state, or none."""


class EncodedReply(NamedTuple):
    cut_gradient_frame: bytes
    link: tuple[bytes, bytes] | None
    """What the attempt adds to the batch's reference."""


class ShardComputation:
    """The two passes of an attempt may use different versions of the shard's adapters.

    The gradient pass decodes and encodes nothing, because its duration counts as staleness.
    """

    def __init__(self, resources: ComputeResources, context: StepContext, activation_frame: bytes) -> None:
        self._resources = resources
        self._layout = context.layout
        self._coder = resources.codec.open_step(context)
        self._activation_frame = activation_frame
        self._cut_activation: torch.Tensor | None = None
        self._cancelled_rows: torch.Tensor | None = None
        self._label_term: torch.Tensor | None = None
        self._cut_gradient: torch.Tensor | None = None

    @property
    def needs_head_gradient(self) -> bool:
        """False if the reference holds the head gradient of an earlier visit."""
        return self._coder.exchanges_head_tensors

    def decode_sample(self, sample_index: int) -> torch.Tensor:
        return self._decode_activation()[self._layout.get_sample_rows(sample_index)]

    def run_first_pass(self, version: AdapterVersion) -> bytes:
        """Return the final hidden state's frame."""
        forward_pass = self._compute_forward_pass(version)
        pass_bytes = self._resources.model.estimate_pass_bytes(self._layout)
        self._resources.passes.store_pass(self, version.number, forward_pass, pass_bytes)
        return self._coder.encode(TensorKind.FINAL_HIDDEN, forward_pass.output)

    def prepare_correction(self) -> None:
        """Optional, after `run_first_pass`. It shortens `decode_inputs` by one evaluation of the head."""
        with self._resources.measure_model_time():
            self._cancelled_rows = compute_cancelled_rows(self._coder, self._resources.phone_head)

    def decode_inputs(self, head_gradient_frame: bytes | None) -> None:
        self._decode_activation()
        self._label_term = decode_label_term(
            self._coder, head_gradient_frame, self._resources.phone_head, self._cancelled_rows
        )
        self._cancelled_rows = None

    def run_gradient_pass(self, version: AdapterVersion) -> GradientResult:
        assert self._label_term is not None, "decode_inputs was not called"
        resources = self._resources
        forward_pass = resources.passes.pop_pass(self, version.number)
        if self.needs_head_gradient:
            resources.add_count("reused_passes_total" if forward_pass else "recomputed_passes_total")
        forward_pass = forward_pass or self._compute_forward_pass(version)
        with resources.measure_model_time():
            head_gradient, loss_sum = add_prediction_term(
                self._label_term, forward_pass.output, resources.model.head, self._layout
            )
            cut_gradient, adapter_gradient = forward_pass.backward(head_gradient)
        self._cut_activation = self._label_term = None
        if self._coder.context.sends_cut_gradient:
            # A step whose reply cannot be encoded must fail before its commit.
            require_finite(cut_gradient, TensorKind.CUT_GRADIENT.name)
            self._cut_gradient = cut_gradient
        return GradientResult(version=version, adapter_gradient=adapter_gradient, loss_sum=loss_sum)

    def encode_reply(self) -> EncodedReply:
        frame = b""
        if self._cut_gradient is not None:
            frame = self._coder.encode(TensorKind.CUT_GRADIENT, self._cut_gradient)
        return EncodedReply(frame, self._coder.build_link())

    def _decode_activation(self) -> torch.Tensor:
        if self._cut_activation is None:
            self._cut_activation = self._coder.decode(TensorKind.CUT_ACTIVATION, self._activation_frame)
        return self._cut_activation

    def _compute_forward_pass(self, version: AdapterVersion) -> ShardPass:
        cut_activation = self._decode_activation()
        adapters = torch.from_numpy(version.weights)
        with self._resources.measure_model_time():
            return self._resources.model.forward(cut_activation, self._layout, adapters)
