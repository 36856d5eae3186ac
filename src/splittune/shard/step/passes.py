"""A shard's passes through its model, on the calling thread."""

import threading
import weakref
from dataclasses import dataclass
from typing import NamedTuple

import torch

from splittune.ledger.records import AdapterVersion
from splittune.model.batch import BatchLayout
from splittune.model.head import OutputHead
from splittune.model.parts import ShardModel, ShardPass
from splittune.training.head_correction import ReceivedGradient, add_prediction_term
from splittune.training.plausibility import is_head_gradient_plausible

MIN_CONCURRENT_VALUE_COUNT = 200_000
"""Of a step's tensors. Threads that work on smaller ones spend most of their time exchanging the GIL."""


@dataclass(eq=False, frozen=True)
class PassInput:
    """Both passes of an attempt get the same object."""

    layout: BatchLayout
    cut_activation: torch.Tensor


class PassGradients(NamedTuple):
    cut_gradient: torch.Tensor
    adapter_gradient: torch.Tensor
    loss_sum: float
    reuses_first_pass: bool = False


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


class LocalPasses:
    """Thread-safe."""

    def __init__(self, model: ShardModel, phone_head: OutputHead, graph_budget_bytes: int) -> None:
        self.vocabulary_size = model.spec.vocabulary_size
        self._model = model
        self._phone_head = phone_head
        self._cache = PassCache(graph_budget_bytes)

    @property
    def worker_cpu_seconds(self) -> float:
        """The processor time that passes have taken in other processes."""
        return 0.0

    @property
    def process_count(self) -> int:
        """The number of other processes that compute passes."""
        return 0

    def compute_hidden(self, step: PassInput, version: AdapterVersion) -> torch.Tensor:
        """Return the final hidden state."""
        forward_pass = self._run_forward(step, version)
        self._cache.store_pass(
            step, version.number, forward_pass, self._model.estimate_pass_bytes(step.layout)
        )
        return forward_pass.output

    def compute_expected_rows(self, hidden: torch.Tensor) -> torch.Tensor:
        """Evaluate the phones' head."""
        return self._phone_head.compute_expected_rows(hidden)

    def is_head_gradient_plausible(self, received: ReceivedGradient) -> bool:
        return is_head_gradient_plausible(received, self._phone_head)

    def compute_gradients(
        self, step: PassInput, label_term: torch.Tensor, version: AdapterVersion
    ) -> PassGradients:
        first_pass = self._cache.pop_pass(step, version.number)
        forward_pass = first_pass or self._run_forward(step, version)
        gradients = self._backpropagate_loss(forward_pass, step.layout, label_term)
        return gradients._replace(reuses_first_pass=first_pass is not None)

    def _run_forward(self, step: PassInput, version: AdapterVersion) -> ShardPass:
        return self._model.forward(step.cut_activation, step.layout, torch.from_numpy(version.weights))

    def _backpropagate_loss(
        self, forward_pass: ShardPass, layout: BatchLayout, label_term: torch.Tensor
    ) -> PassGradients:
        head_gradient, loss_sum = add_prediction_term(
            label_term, forward_pass.output, self._model.head, layout
        )
        return PassGradients(*forward_pass.backward(head_gradient), loss_sum)
