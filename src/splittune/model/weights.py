"""The source of a model part's frozen tensors: a checkpoint or a phone package."""

import functools
from collections.abc import Sequence

import torch
from safetensors import safe_open

from splittune.model.backend import Backend
from splittune.model.linear import Linear, RowReader, create_block_linear
from splittune.model.tensor_files import TensorFiles

_MAX_MAPPED_BYTES = 64 << 20
"""Of a matrix whose rows are looked up. Linux maps up to 2 MB around each row, so soon all of the matrix."""


class Weights(TensorFiles):
    """Reads the tensors with torch."""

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
