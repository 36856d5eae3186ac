"""The codec's large matrix products. Operands and results are float32 arrays.

Phones multiply with NumPy. Shards substitute `TorchProducts`, which has bfloat16 and can use a GPU. The last
bits of a product depend on the library and the processor, so no hash and no parser may read one.
"""

from collections.abc import Callable
from typing import Protocol

import numpy as np

_MIN_SYMMETRIC_PRODUCT_WIDTH = 128
"""NumPy halves the work of `a @ a.T`, but mirrors the result slowly. Narrower rows take a full product."""


class RowProduct(Protocol):
    energy: float
    """The sum of the squares of the entries of `matrix`."""

    def multiply_rows(self, rows: np.ndarray) -> np.ndarray:
        """Return `rows @ matrix` as a new C-contiguous array."""


class Products(Protocol):
    def bind_matrix(self, build_matrix: Callable[[], np.ndarray], name: str) -> RowProduct:
        """Return the product with a fixed matrix. `name` identifies that among those of a profile."""

    def compute_gram(self, rows: np.ndarray) -> np.ndarray:
        """Return `rows @ rows.T` in float32 arithmetic."""

    def require_float32(self) -> "Products":
        """Return products that do not round their operands to 16 bits."""


def compute_energy(matrix: np.ndarray) -> float:
    return float(np.einsum("ij,ij->", matrix, matrix, dtype=np.float64))


class _NumpyRowProduct:
    def __init__(self, matrix: np.ndarray) -> None:
        self._matrix = matrix
        self.energy = compute_energy(matrix)

    def multiply_rows(self, rows: np.ndarray) -> np.ndarray:
        return rows @ self._matrix


class NumpyProducts:
    def bind_matrix(self, build_matrix: Callable[[], np.ndarray], name: str) -> RowProduct:
        return _NumpyRowProduct(build_matrix())

    def compute_gram(self, rows: np.ndarray) -> np.ndarray:
        return rows @ (rows if rows.shape[1] >= _MIN_SYMMETRIC_PRODUCT_WIDTH else rows.copy()).T

    def require_float32(self) -> Products:
        return self


NUMPY_PRODUCTS: Products = NumpyProducts()
