"""Quantizes the phone's modules in an order in which later ones compensate the errors of earlier ones."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch

from splittune.codec.weights.first_mlp import FirstMlp
from splittune.codec.weights.matrix_format import encode_matrix
from splittune.codec.weights.packed_matrix import PackedMatrix
from splittune.codec.weights.quantizer import quantize_matrix
from splittune.codec.weights.sensitivity import (
    compute_block_sensitivity,
    compute_embedding_metric,
    compute_input_metric,
    compute_output_metric,
    compute_table_sensitivity,
)
from splittune.codec.weights.statistics import WeightStatistics
from splittune.model.task_pool import map_tasks
from splittune.model.weights import Weights

_MAX_COMPENSATED_TOKEN_COUNT = 32768
"""Rarer tokens are at most 2% of a text, and the errors of their own rows dominate."""
_EXPANSION_NOISE_FACTOR = 7.0
_OUTPUT_NOISE_FACTOR = 2.0
"""For the first MLP's matrices, of whose errors the compensation leaves only a part."""

TokenErrorFunction = Callable[[dict[str, torch.Tensor]], torch.Tensor]
"""Maps matrices by module to the mean error that they cause in each token's cut activation."""


class ModuleQuantizer:
    def __init__(
        self,
        weights: Weights,
        modules: Sequence[str],
        statistics: WeightStatistics,
        token_frequencies: torch.Tensor,
        nats_per_value: float,
        on_progress: Callable[[float], None],
    ) -> None:
        self._weights = weights
        self._modules = modules
        self._statistics = statistics
        self._token_frequencies = token_frequencies
        self._nats_per_value = nats_per_value
        self._on_progress = on_progress
        self._embedding_module = weights.architecture.names.token_embedding
        self._contents: dict[str, bytes] = {}

    def encode_modules(self, measure_token_errors: TokenErrorFunction) -> dict[str, bytes]:
        """Return the file of each module's matrix."""
        statistics = self._statistics
        first_mlp_modules = statistics.output_gradients.keys() - statistics.module_inputs.keys()
        if first_mlp_modules & set(self._modules):
            self._encode_with_compensation(FirstMlp(self._weights), measure_token_errors)
        else:
            self._encode_concurrently(dict.fromkeys(self._modules, ()))
        return {module: self._contents[module] for module in self._modules}

    def _encode_with_compensation(self, mlp: FirstMlp, measure_token_errors: TokenErrorFunction) -> None:
        weights, statistics, frequencies = self._weights, self._statistics, self._token_frequencies
        token_ids = frequencies.argsort(descending=True, stable=True)[:_MAX_COMPENSATED_TOKEN_COUNT]
        moment = mlp.compute_input_moment(token_ids, frequencies)
        self._encode_concurrently({mlp.expansion_module: (None, moment, _EXPANSION_NOISE_FACTOR)})
        expansion = self._decode_module(mlp.expansion_module)
        output, moment = mlp.refit_output(expansion, token_ids, frequencies)
        others = [
            module for module in self._modules if module not in (mlp.expansion_module, mlp.output_module)
        ]
        self._encode_concurrently(
            {mlp.output_module: (output, moment, _OUTPUT_NOISE_FACTOR)}
            | {module: () for module in others if module != self._embedding_module}
        )
        del output, moment
        if self._embedding_module not in others:
            return
        matrices = {
            module: self._decode_module(module) for module in others if module in statistics.module_inputs
        }
        embedding = weights.map_tensor(f"{self._embedding_module}.weight").to(torch.float32, copy=True)
        embedding[token_ids] = mlp.fit_embedding(
            expansion,
            self._decode_module(mlp.output_module),
            token_ids,
            measure_token_errors(matrices)[token_ids].neg_(),
            output_metric=compute_output_metric(mlp.output_module, statistics),
            attention_metric=compute_input_metric(weights, mlp.attention_module, statistics),
            embedding_metric=compute_embedding_metric(statistics),
        )
        self._encode_concurrently({self._embedding_module: (embedding,)})

    def _encode_concurrently(self, arguments: dict[str, tuple[Any, ...]]) -> None:
        """`arguments` has the further arguments of `_encode_module` for each module."""
        with map_tasks(lambda module: self._encode_module(module, *arguments[module]), arguments) as results:
            for module, content in zip(arguments, results, strict=True):
                self._contents[module] = content
                self._on_progress(len(self._contents) / len(self._modules))

    def _encode_module(
        self,
        module: str,
        matrix: torch.Tensor | None = None,
        input_moment: torch.Tensor | None = None,
        noise_factor: float = 1.0,
    ) -> bytes:
        """`matrix` replaces the module's weight, and `input_moment` that of the statistics."""
        weights = self._weights
        if module in self._statistics.output_gradients:
            weight = weights.read_linear_weight(module)
            sensitivity = compute_block_sensitivity(module, self._statistics, input_moment)
        else:
            weight = weights.map_tensor(f"{module}.weight")
            sensitivity = compute_table_sensitivity(
                weights, module, self._statistics, self._token_frequencies
            )
        is_token_table = module in (self._embedding_module, weights.get_head_module())
        nats_per_value = noise_factor * self._nats_per_value
        return encode_matrix(
            *quantize_matrix(
                weight if matrix is None else matrix, sensitivity, nats_per_value, is_token_table
            )
        )

    def _decode_module(self, module: str) -> torch.Tensor:
        matrix = PackedMatrix(self._contents[module])
        return torch.from_numpy(matrix.read_rows(np.arange(matrix.shape[0])))
