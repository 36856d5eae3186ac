"""Products with frozen matrices that are expanded one tile of rows at a time."""

import functools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from splittune.config.model import ComputeSettings
from splittune.kernels.byte_layout import HAS_WIDE_PRODUCT, has_byte_product
from splittune.model.operations import list_slices, round_up
from splittune.model.phone.tiles import FloatTile, GridSource, Operand, Tile, read_byte_tile, round_wide_tile
from splittune.model.tensor_files import RowSource
from splittune.threads import start_thread

_MAX_TILE_ROW_COUNT = 1024
_MIN_NARROW_TILE_ROW_COUNT = 256
_MAX_TILE_ASPECT_RATIO = 8
"""Rows over columns. The products with a taller tile would not fit the cache."""
_MIN_THREAD_ROW_COUNT = 256
_MAX_FLOAT_TILE_VALUE_COUNT = 1 << 20
_MAX_BYTE_TILE_VALUE_COUNT = 1 << 21
_MIN_BYTE_PRODUCT_SIZE = 256
"""Of both sides of a matrix. Below it, rounding the operand takes most of the time that 8 bits save."""

Result = TypeVar("Result")
Tiles = Iterator[tuple[np.ndarray, Tile]]
"""The indices of each tile's rows in the matrix, and the tile."""


@dataclass(frozen=True, kw_only=True)
class MatrixOptions:
    retains_tiles: bool = False
    """Otherwise every product expands its matrix again."""
    uses_bytes: bool = False
    """Multiply by quantized matrices in 8 bits, and on x86 by others in 16. It needs `has_byte_product`."""
    thread_count: int = 1


def select_matrix_options(compute: ComputeSettings, *, retains_tiles: bool) -> MatrixOptions:
    return MatrixOptions(
        retains_tiles=retains_tiles,
        uses_bytes=compute.precision != "float32" and has_byte_product(),
        thread_count=compute.threads_per_step or 1,
    )


class TiledMatrix:
    """The rows of `sources`, stacked. Row `i` of the matrix is row `row_order[i]` of that stack."""

    def __init__(
        self, sources: Sequence[RowSource], options: MatrixOptions, row_order: np.ndarray | None = None
    ) -> None:
        row_counts = [source.shape[0] for source in sources]
        self.shape = (sum(row_counts), sources[0].shape[1])
        positions = np.arange(self.shape[0]) if row_order is None else row_order.argsort()
        self._tiles: list[tuple[np.ndarray, Callable[[], Tile]]] = []
        for source, source_range in zip(sources, list_slices(row_counts), strict=True):
            for indices, read_tile in _plan_tiles(source, positions[source_range], options):
                if options.retains_tiles:
                    read_tile = functools.cache(read_tile)
                    read_tile().prepare_products()
                self._tiles.append((positions[source_range][indices], read_tile))
        self._thread_count = min(options.thread_count, len(self._tiles))

    def map_tiles(self, job: Callable[[Tiles], Result]) -> list[Result]:
        """Divide the tiles among the threads, of which the caller is one. Return each thread's result."""

        @np.errstate(all="ignore")
        def run_job(thread_index: int) -> Result:
            tiles = self._tiles[thread_index :: self._thread_count]
            return job((rows, read_tile()) for rows, read_tile in tiles)

        futures = [
            start_thread(functools.partial(run_job, index), "phone-product")
            for index in range(1, self._thread_count)
        ]
        return [run_job(0), *(future.result() for future in futures)]

    def multiply_transposed(self, inputs: np.ndarray) -> np.ndarray:
        """Return `inputs @ matrix.T`."""
        operand = Operand(np.ascontiguousarray(inputs))
        outputs = np.empty((len(inputs), self.shape[0]), np.float32)

        def fill_columns(tiles: Tiles) -> None:
            for rows, tile in tiles:
                tile.store_products(operand, outputs, rows)

        self.map_tiles(fill_columns)
        return outputs

    def multiply_rows(self, inputs: np.ndarray) -> np.ndarray:
        """Return `inputs @ matrix`."""

        def sum_products(tiles: Tiles) -> np.ndarray:
            totals = np.zeros((len(inputs), self.shape[1]), np.float32)
            for rows, tile in tiles:
                tile.add_combinations(inputs, rows, totals)
            return totals

        return functools.reduce(np.add, self.map_tiles(sum_products))


@dataclass(frozen=True)
class TiledLinear:
    """Implements `Linear`."""

    weight: TiledMatrix
    bias: np.ndarray | None

    def forward(self, inputs: np.ndarray) -> np.ndarray:
        outputs = self.weight.multiply_transposed(inputs)
        if self.bias is not None:
            outputs += self.bias
        return outputs

    def backward(self, output_gradient: np.ndarray) -> np.ndarray:
        return self.weight.multiply_rows(output_gradient)


def _plan_tiles(
    source: RowSource, positions: np.ndarray, options: MatrixOptions
) -> Iterator[tuple[np.ndarray, Callable[[], Tile]]]:
    """Yield the indices of each tile's rows in `source`, and a function that reads the tile."""

    def split_rows(indices: np.ndarray, max_value_count: int) -> list[np.ndarray]:
        thread_row_count = round_up(len(indices) // options.thread_count + 1, _MIN_THREAD_ROW_COUNT)
        narrow_row_count = max(_MIN_NARROW_TILE_ROW_COUNT, _MAX_TILE_ASPECT_RATIO * source.shape[1])
        row_counts = (max_value_count // source.shape[1], thread_row_count, narrow_row_count)
        step = max(1, min(_MAX_TILE_ROW_COUNT, *row_counts))
        return [indices[start : start + step] for start in range(0, len(indices), step)]

    rounds_rows = options.uses_bytes and min(source.shape) >= _MIN_BYTE_PRODUCT_SIZE

    def read_float_tile(indices: np.ndarray) -> Tile:
        rows = source.read_rows(indices)
        return round_wide_tile(rows) if rounds_rows and HAS_WIDE_PRODUCT else FloatTile(rows)

    # BLAS writes consecutive columns.
    float_rows = positions.argsort()
    if rounds_rows and isinstance(source, GridSource):
        float_rows = float_rows[~source.fits_bytes[float_rows]]
        stored_rows = source.row_offsets.argsort()
        for indices in split_rows(stored_rows[source.fits_bytes[stored_rows]], _MAX_BYTE_TILE_VALUE_COUNT):
            yield indices, functools.partial(read_byte_tile, source, indices)
    for indices in split_rows(float_rows, _MAX_FLOAT_TILE_VALUE_COUNT):
        yield indices, functools.partial(read_float_tile, indices)
