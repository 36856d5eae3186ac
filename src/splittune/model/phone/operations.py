"""`Operations` in NumPy, in float32."""

import dataclasses
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from splittune.model.operations import Backward, Linear
from splittune.model.phone import kernels
from splittune.model.phone.matrices import MatrixOptions, TiledLinear, TiledMatrix
from splittune.model.tensor_files import TensorFiles

_MIN_CHUNK_ROW_COUNT = 64
_CHUNK_VALUE_COUNT = 1 << 16
"""NumPy cannot add a product to an array, so the temporary product must fit the cache."""


class NumpyOperations:
    library: Any = np
    device: Any = "cpu"
    matrix_dtype: Any = np.dtype(np.float32)

    def __init__(self, weights: TensorFiles, options: MatrixOptions) -> None:
        self.architecture = weights.architecture
        self.rounds_operands = options.uses_bytes
        self._weights = weights
        self._options = options
        self._activation_kind = kernels.ACTIVATION_NAMES.index(self.architecture.activation)

    def require_float32(self) -> "NumpyOperations":
        return NumpyOperations(self._weights, dataclasses.replace(self._options, uses_bytes=False))

    def load_parts(self, loaders: Sequence[Callable[[], Any]]) -> list[Any]:
        return [load_part() for load_part in loaders]

    def load_linear(self, modules: Sequence[str], output_order: np.ndarray | None = None) -> Linear:
        sources = [self._weights.open_tensor(f"{module}.weight") for module in modules]
        biases = [bias for module in modules if (bias := self.load_vector(f"{module}.bias")) is not None]
        bias = np.concatenate(biases) if biases else None
        if bias is not None and output_order is not None:
            bias = bias[output_order]
        return TiledLinear(TiledMatrix(sources, self._options, output_order), bias)

    def load_vector(self, name: str) -> np.ndarray | None:
        if name not in self._weights:
            return None
        stored = self._weights.open_tensor(name)
        return stored.read_rows(np.arange(stored.shape[0]))

    def upload_array(self, array: np.ndarray) -> np.ndarray:
        return array

    def convert_type(self, array: np.ndarray, dtype: Any, copy: bool = False) -> np.ndarray:
        return array.astype(dtype, copy=copy)

    def make_contiguous(self, array: np.ndarray) -> np.ndarray:
        return np.ascontiguousarray(array)

    def gather_rows(self, matrix: np.ndarray, indices: np.ndarray) -> np.ndarray:
        return matrix.take(indices, 0)

    def gather_columns(self, matrix: np.ndarray, indices: np.ndarray) -> np.ndarray:
        return matrix.take(indices, 1)

    def scatter_columns(self, matrix: np.ndarray, indices: np.ndarray, values: np.ndarray) -> None:
        matrix[:, indices] = values

    def add_product(self, base: np.ndarray, left: np.ndarray, right: np.ndarray) -> np.ndarray:
        row_count = max(_MIN_CHUNK_ROW_COUNT, _CHUNK_VALUE_COUNT // base.shape[1])
        for start in range(0, len(base), row_count):
            base[start : start + row_count] += left[start : start + row_count] @ right
        return base

    def store_product(self, output: np.ndarray, left: np.ndarray, right: np.ndarray, scale: float) -> None:
        np.matmul(left, right, out=output)
        output *= scale

    def apply_softmax(self, scores: np.ndarray, mask: np.ndarray, scale: float) -> None:
        kernels.apply_masked_softmax(scores.reshape(len(scores), -1, scores.shape[-1]), mask[:, 0], scale)

    def backpropagate_softmax(self, gradient: np.ndarray, weights: np.ndarray) -> np.ndarray:
        gradient -= np.vecdot(gradient, weights)[..., None]
        gradient *= weights
        return gradient

    def apply_activation(self, values: np.ndarray, may_overwrite: bool = False) -> np.ndarray:
        results = values if may_overwrite else values.copy()
        kernels.apply_activation(self._activation_kind, results.ravel(), None)
        return results

    def backpropagate_activation(self, gradient: np.ndarray, values: np.ndarray) -> np.ndarray:
        kernels.apply_activation(self._activation_kind, values.ravel(), gradient.ravel())
        return gradient

    def apply_norm(
        self, hidden: np.ndarray, weight: np.ndarray, bias: np.ndarray | None
    ) -> tuple[np.ndarray, Backward]:
        is_centered, epsilon = not self.architecture.has_rms_norm, float(self.architecture.norm_epsilon)
        bias = np.zeros_like(weight) if bias is None else bias
        output, normalized, scales = kernels.normalize_rows(
            np.ascontiguousarray(hidden), weight, bias, is_centered, epsilon
        )

        def backward(gradient: np.ndarray) -> np.ndarray:
            gradient = np.ascontiguousarray(gradient)
            return kernels.backpropagate_norm(gradient, weight, is_centered, normalized, scales)

        return output, backward
