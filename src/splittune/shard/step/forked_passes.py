"""Divides a pass, by samples, among worker processes (journal/pass-processes.md).

A narrow model's operations are too short to share among threads: those wait for each other and for the GIL.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch

from splittune.forking import ForkedWorkers, WorkerExitError
from splittune.ledger.records import AdapterVersion
from splittune.model.backend import set_thread_count
from splittune.model.batch import BatchLayout, join_rows, split_layout, split_rows
from splittune.model.head import OutputHead
from splittune.model.parts import ShardModel
from splittune.shard.step.passes import MIN_CONCURRENT_VALUE_COUNT, LocalPasses, PassGradients, PassInput

MAX_HIDDEN_SIZE = 1024
"""Threads scale on a wider model, and each part of a pass would read all of its weights from memory."""
MIN_PROCESS_COUNT = 3
"""One process can use two cores."""
MIN_PART_ROW_COUNT = 64


class ForkedPasses(LocalPasses):
    """The workers hold no state, so their gradient pass never reuses the first pass."""

    def __init__(
        self,
        model: ShardModel,
        phone_head: OutputHead,
        graph_budget_bytes: int,
        process_count: int,
        part_count: int,
        gradient_part_count: int,
    ) -> None:
        """A gradient pass has up to `gradient_part_count` parts, and any other up to `part_count`."""
        super().__init__(model, phone_head, graph_budget_bytes)
        self._part_count = part_count
        self._gradient_part_count = gradient_part_count
        # The workers inherit what a first pass imports and compiles.
        layout = BatchLayout((1,) * MIN_PART_ROW_COUNT)
        rows = torch.randn(layout.row_count, model.spec.hidden_size)
        self._compute_part_gradients(layout, rows, rows, torch.zeros(model.spec.shard_layout.value_count))
        self._workers = ForkedWorkers([self._call_in_worker], process_count)
        self._executor = ThreadPoolExecutor(process_count, "part", set_thread_count, (1,))

    @property
    def worker_cpu_seconds(self) -> float:
        return self._workers.cpu_seconds

    @property
    def process_count(self) -> int:
        return self._workers.process_count

    def compute_hidden(self, step: PassInput, version: AdapterVersion) -> torch.Tensor:
        if self._is_local(step.cut_activation):
            return super().compute_hidden(step, version)
        layouts, thread_count = _divide_pass(step.layout, self._part_count)
        adapters = [torch.from_numpy(version.weights)] * len(layouts)
        activations = split_rows(step.cut_activation, layouts)
        [parts] = self._map_parts(self._compute_part_hidden, thread_count, layouts, activations, adapters)
        return join_rows(parts)

    def compute_expected_rows(self, hidden: torch.Tensor) -> torch.Tensor:
        if self._is_local(hidden):
            return super().compute_expected_rows(hidden)
        layouts, thread_count = _divide_pass(BatchLayout((1,) * (len(hidden) - 1)), self._part_count)
        [parts] = self._map_parts(self._compute_part_rows, thread_count, layouts, split_rows(hidden, layouts))
        return join_rows(parts)

    def compute_gradients(
        self, step: PassInput, label_term: torch.Tensor, version: AdapterVersion
    ) -> PassGradients:
        if self._is_local(step.cut_activation):
            return super().compute_gradients(step, label_term, version)
        layouts, thread_count = _divide_pass(step.layout, self._gradient_part_count)
        adapters = [torch.from_numpy(version.weights)] * len(layouts)
        activations = split_rows(step.cut_activation, layouts)
        label_terms = split_rows(label_term, layouts)
        for layout, part in zip(layouts, label_terms, strict=True):
            part[0] *= layout.sample_count / step.layout.sample_count
        cut_gradients, adapter_gradients, loss_sums = self._map_parts(
            self._compute_part_gradients, thread_count, layouts, activations, label_terms, adapters
        )
        cut_gradient = join_rows(cut_gradients)
        cut_gradient[0] = sum(part[0] for part in cut_gradients)
        return PassGradients(cut_gradient, torch.stack(adapter_gradients).sum(0), float(sum(loss_sums)))

    def _is_local(self, rows: torch.Tensor) -> bool:
        """A large, undivided pass is as fast on a thread, which shares the heap and the compiled kernels."""
        return self._gradient_part_count == 1 and rows.numel() >= MIN_CONCURRENT_VALUE_COUNT

    def _map_parts(
        self,
        method: Callable[..., list[torch.Tensor]],
        thread_count: int,
        layouts: Sequence[BatchLayout],
        *arguments: Sequence[torch.Tensor],
    ) -> list[tuple[torch.Tensor, ...]]:
        """Return, for each result of `method`, its value in every part."""

        def compute_part(layout: BatchLayout, *tensors: torch.Tensor) -> list[torch.Tensor]:
            call = (method.__name__, thread_count, layout, [tensor.numpy() for tensor in tensors])
            try:
                return list(map(torch.from_numpy, self._workers.call_function(self._call_in_worker, *call)))
            except WorkerExitError:
                return method(layout, *tensors)

        map_calls = map if len(layouts) == 1 else self._executor.map
        return list(zip(*map_calls(compute_part, layouts, *arguments), strict=True))

    def _call_in_worker(
        self, method_name: str, thread_count: int, layout: BatchLayout, arrays: Sequence[np.ndarray]
    ) -> list[np.ndarray]:
        torch.set_num_threads(thread_count)
        return [
            tensor.numpy() for tensor in getattr(self, method_name)(layout, *map(torch.from_numpy, arrays))
        ]

    def _compute_part_hidden(
        self, layout: BatchLayout, cut_activation: torch.Tensor, adapters: torch.Tensor
    ) -> list[torch.Tensor]:
        return [self._model.compute_output(cut_activation, layout, adapters)]

    def _compute_part_rows(self, layout: BatchLayout, hidden: torch.Tensor) -> list[torch.Tensor]:
        return [super().compute_expected_rows(hidden)]

    def _compute_part_gradients(
        self,
        layout: BatchLayout,
        cut_activation: torch.Tensor,
        label_term: torch.Tensor,
        adapters: torch.Tensor,
    ) -> list[torch.Tensor]:
        forward_pass = self._model.forward(cut_activation, layout, adapters)
        gradients = self._backpropagate_loss(forward_pass, layout, label_term)
        return [gradients.cut_gradient, gradients.adapter_gradient, torch.tensor([gradients.loss_sum])]


def _divide_pass(layout: BatchLayout, max_core_count: int) -> tuple[list[BatchLayout], int]:
    """Return the parts, and the threads of each. A batch of a few long samples has fewer parts than cores."""
    core_count = max(1, min(max_core_count, layout.row_count // MIN_PART_ROW_COUNT))
    layouts = split_layout(layout, core_count)
    return layouts, core_count // len(layouts)


def is_forking_faster(model: ShardModel, process_count: int) -> bool:
    is_narrow = model.spec.hidden_size <= MAX_HIDDEN_SIZE
    return model.backend.device.type == "cpu" and is_narrow and process_count >= MIN_PROCESS_COUNT
