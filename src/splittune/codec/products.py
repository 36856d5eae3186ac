"""The codec's large matrix products. Operands and results are float32 arrays.

Phones multiply with NumPy. Shards substitute `TorchProducts`, which has bfloat16 and can use a GPU. The last
bits of a product depend on the library and the processor, so no hash and no parser may read one.
"""

from typing import Protocol

import numpy as np


class RowProduct(Protocol):
    def multiply_rows(self, rows: np.ndarray) -> np.ndarray:
        """Return `rows @ matrix` as a new C-contiguous array."""


class Products(Protocol):
    def bind_matrix(self, matrix: np.ndarray) -> RowProduct:
        """Return the product with a fixed `matrix`, which it may retain."""

    def compute_gram(self, rows: np.ndarray) -> np.ndarray:
        """Return `rows @ rows.T` in float32 arithmetic."""

    def require_float32(self) -> "Products":
        """Return products that do not round their operands to bfloat16."""


class _NumpyRowProduct:
    def __init__(self, matrix: np.ndarray) -> None:
        self._matrix = matrix

    def multiply_rows(self, rows: np.ndarray) -> np.ndarray:
        return rows @ self._matrix


class NumpyProducts:
    def bind_matrix(self, matrix: np.ndarray) -> RowProduct:
        return _NumpyRowProduct(matrix)

    def compute_gram(self, rows: np.ndarray) -> np.ndarray:
        return rows @ rows.T

    def require_float32(self) -> Products:
        return self


NUMPY_PRODUCTS: Products = NumpyProducts()
