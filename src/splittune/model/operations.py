"""The array operations in which the blocks are defined. Shards run them in torch, and phones in NumPy.

Every layer's `forward` returns its output and a function from the output's gradient to the input's. That
function holds only what it needs, may overwrite its argument, and runs at most once. Autograd is not used.
"""

import itertools
from collections.abc import Callable, Sequence
from typing import Any, Protocol

import numpy as np

from splittune.model.architecture import Architecture

Array = Any
"""A `torch.Tensor` or an `np.ndarray`. The blocks use only the methods and operators that both have."""
Backward = Callable[[Array], Array]


class Linear(Protocol):
    """A product with a frozen matrix. Takes and returns contiguous matrices of `Operations.matrix_dtype`."""

    def forward(self, inputs: Array) -> Array: ...

    def backward(self, output_gradient: Array) -> Array: ...


class StepwiseLinear:
    """Base of a `Linear` whose rounding of a row depends on the other rows of its step."""

    def bind_steps(self, step_rows: Sequence[slice]) -> Linear:
        """Return the product for operands that concatenate several steps."""
        raise NotImplementedError


class Operations(Protocol):
    """An array library, together with the frozen weights that it loads."""

    architecture: Architecture
    library: Any
    """The module `torch` or `numpy`, for the functions and types that both have."""
    device: Any
    matrix_dtype: Any
    """Type of the frozen matrices' operands. The residual stream is always float32."""
    rounds_operands: bool
    """To fewer bits than float32 has."""

    def require_float32(self) -> "Operations":
        """Return operations whose `matrix_dtype` is float32, and whose products are exact."""

    def load_parts(self, loaders: Sequence[Callable[[], Any]]) -> list[Any]:
        """Return the results of `loaders`, which may run at once."""

    def load_linear(self, modules: Sequence[str], output_order: np.ndarray | None = None) -> Linear:
        """Return one product for modules that share an input. `output_order` permutes the stacked outputs."""

    def load_vector(self, name: str) -> Array | None:
        """Return a float32 copy of a stored vector, if the weights have it."""

    def upload_array(self, array: Array) -> Array:
        """Return a NumPy array, or one of the library's on the CPU, on `device`."""

    def convert_type(self, array: Array, dtype: Any, copy: bool = False) -> Array:
        """Return `array` itself if it has `dtype`, unless `copy` is set."""

    def make_contiguous(self, array: Array) -> Array: ...

    def gather_rows(self, matrix: Array, indices: Array) -> Array: ...

    def gather_columns(self, matrix: Array, indices: Array) -> Array: ...

    def scatter_columns(self, matrix: Array, indices: Array, values: Array) -> None:
        """Assign `matrix[:, indices] = values`."""

    def add_product(self, base: Array, left: Array, right: Array) -> Array:
        """Add `left @ right` to the matrix `base` in place, and return it."""

    def store_product(self, output: Array, left: Array, right: Array, scale: float) -> None:
        """Assign `scale * left @ right` to `output`. All are stacks of matrices."""

    def apply_softmax(self, scores: Array, mask: Array, scale: float) -> None:
        """Replace float32 `scores` by the softmax of `scale * scores + mask` along the last axis."""

    def backpropagate_softmax(self, gradient: Array, weights: Array) -> Array: ...

    def apply_activation(self, values: Array, may_overwrite: bool = False) -> Array:
        """Return `architecture.activation` of each value."""

    def backpropagate_activation(self, gradient: Array, values: Array) -> Array: ...

    def apply_norm(self, hidden: Array, weight: Array, bias: Array | None) -> tuple[Array, Backward]:
        """The architecture's LayerNorm or RMSNorm, in float32. The function does not change its argument."""


def round_up(count: int, multiple: int) -> int:
    return -(-count // multiple) * multiple


def list_slices(sizes: Sequence[int]) -> list[slice]:
    """Return consecutive ranges of these sizes, from 0."""
    return list(itertools.starmap(slice, itertools.pairwise(itertools.accumulate(sizes, initial=0))))
