"""A checkpoint whose linear modules report their operands, for calibrations."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import torch

from splittune.model.backend import Backend
from splittune.model.checkpoint import Checkpoint
from splittune.model.linear import Linear
from splittune.model.spec import ModelSpec

InputCallback = Callable[[tuple[str, ...], torch.Tensor], None]
"""Receives the modules that share an input, and that input. A later operation may overwrite the tensor."""
GradientCallback = Callable[[str, torch.Tensor], None]
"""Receives a module, and the gradient at its output."""


@dataclass(frozen=True)
class _RecordingLinear:
    linear: Linear
    output_indices: dict[str, torch.Tensor]
    """For each module, the indices of its outputs among those of `linear`."""
    on_input: InputCallback
    on_gradient: GradientCallback

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        self.on_input(tuple(self.output_indices), inputs)
        return self.linear.forward(inputs)

    def backward(self, output_gradient: torch.Tensor) -> torch.Tensor:
        for module, indices in self.output_indices.items():
            self.on_gradient(module, output_gradient[:, indices])
        return self.linear.backward(output_gradient)


class RecordingCheckpoint(Checkpoint):
    def __init__(
        self,
        spec: ModelSpec,
        on_input: InputCallback,
        on_gradient: GradientCallback = lambda module, gradient: None,
    ) -> None:
        super().__init__(spec.directory, spec.architecture)
        self._callbacks = (on_input, on_gradient)

    def load_linear(
        self, modules: Sequence[str], backend: Backend, output_order: torch.Tensor | None = None
    ) -> Linear:
        sizes = [len(self.read_linear_weight(module)) for module in modules]
        indices = torch.arange(sum(sizes)) if output_order is None else output_order.argsort()
        output_indices = dict(zip(modules, indices.split(sizes), strict=True))
        return _RecordingLinear(
            super().load_linear(modules, backend, output_order), output_indices, *self._callbacks
        )
