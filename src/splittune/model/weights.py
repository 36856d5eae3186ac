"""The source of a model part's frozen tensors: a checkpoint or a phone package."""

import functools
import operator
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import torch
from safetensors import SafetensorError, safe_open

from splittune.errors import ModelError
from splittune.model.architecture import Architecture
from splittune.model.backend import Backend
from splittune.model.linear import Linear, RowReader, create_block_linear
from splittune.model.task_pool import open_task_pool

_MAX_LOADING_THREAD_COUNT = 4
_HEAD_MODULES = ("lm_head", "embed_out")
_MAX_MAPPED_BYTES = 64 << 20
"""Of a matrix whose rows are looked up. Linux maps up to 2 MB around each row, so soon all of the matrix."""


class Weights:
    """The tensors of safetensors files by name, without the family's prefix, which some checkpoints omit."""

    is_compact = False
    """If true, a model must hold no expanded copy of a large matrix."""

    def __init__(self, paths: Sequence[Path], architecture: Architecture) -> None:
        self.architecture = architecture
        self._locations: dict[str, tuple[Path, str]] = {}
        for path in paths:
            try:
                with safe_open(path, "pt") as file:
                    stored_names = file.keys()
            except (OSError, SafetensorError) as error:
                raise ModelError(f"cannot read {path}: {error}") from error
            for stored_name in stored_names:
                self._locations[stored_name.removeprefix(architecture.names.prefix)] = (path, stored_name)

    def __contains__(self, name: str) -> bool:
        return name in self._locations

    def list_tensors(self) -> list[str]:
        return sorted(self._locations)

    def list_modules(self) -> list[str]:
        return sorted(name.removesuffix(".weight") for name in self._locations if name.endswith(".weight"))

    def get_location(self, name: str) -> tuple[Path, str]:
        """Return the file of a tensor and its name in that file."""
        if name not in self._locations:
            raise ModelError(f"the checkpoint lacks the tensor {name}; it must be a causal language model")
        return self._locations[name]

    def get_head_module(self) -> str:
        modules = (module for module in _HEAD_MODULES if f"{module}.weight" in self)
        return next(modules, self.architecture.names.token_embedding)

    def map_tensor(self, name: str) -> torch.Tensor:
        """Return a memory-mapped tensor in its stored type. Its pages are released together with it."""
        path, stored_name = self.get_location(name)
        with safe_open(path, "pt") as file:
            return file.get_tensor(stored_name)

    def create_row_reader(self, name: str) -> RowReader:
        """Return a function from row indices to a copy of those rows, in their stored type."""
        stored = self.map_tensor(name)
        if stored.nbytes <= _MAX_MAPPED_BYTES:
            return functools.partial(stored.index_select, 0)

        def read_rows(indices: torch.Tensor) -> torch.Tensor:
            rows = stored.new_empty(len(indices), stored.shape[1])
            section_indices = indices * stored[0].nbytes // _MAX_MAPPED_BYTES
            for section_index in section_indices.unique():
                is_selected = section_indices == section_index
                rows[is_selected] = self.map_tensor(name).index_select(0, indices[is_selected])
            return rows

        return read_rows

    def read_bias(self, module: str) -> torch.Tensor | None:
        name = f"{module}.bias"
        return self.map_tensor(name).to(torch.float32, copy=True) if name in self else None

    def read_stacked_bias(self, modules: Sequence[str]) -> torch.Tensor | None:
        biases = [bias for module in modules if (bias := self.read_bias(module)) is not None]
        return torch.cat(biases) if biases else None

    def read_linear_weight(self, module: str) -> torch.Tensor:
        """Return the weight of a module inside a block, as [output_size, input_size]."""
        weight = self.map_tensor(f"{module}.weight")
        return weight.T if self.architecture.has_transposed_weights else weight

    def load_linear(
        self, modules: Sequence[str], backend: Backend, output_order: torch.Tensor | None = None
    ) -> Linear:
        """Return one product for modules that share an input. `output_order` permutes the stacked outputs."""
        weight = torch.cat([self.read_linear_weight(module) for module in modules])
        bias = self.read_stacked_bias(modules)
        if output_order is None:
            return create_block_linear(weight, bias, backend)
        return create_block_linear(
            weight[output_order], None if bias is None else bias[output_order], backend
        )


def load_parts(weights: Weights, loaders: Sequence[Callable[[], Any]]) -> list[Any]:
    """Return the results of `loaders`. They run at once, unless `weights` must use little memory."""
    if weights.is_compact:
        return [load_part() for load_part in loaders]
    with open_task_pool(_MAX_LOADING_THREAD_COUNT) as pool:
        return list(pool.map(operator.call, loaders))
