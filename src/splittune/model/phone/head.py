"""The phone's output head."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from splittune.model.batch import TokenBatch
from splittune.model.loss import list_labels, subtract_label_terms
from splittune.model.low_rank import RowFactors, factor_rows
from splittune.model.phone.kernels import extend_softmax
from splittune.model.phone.matrices import MatrixOptions, TiledMatrix, Tiles
from splittune.model.phone.tiles import Operand
from splittune.model.tensor_files import RowSource

_CHUNK_LOGIT_BYTES = 28 << 20
"""Below the 32 MiB from which glibc maps every allocation anew."""


class _SoftmaxSums(NamedTuple):
    """Over some of the tokens, for each row."""

    maxima: np.ndarray
    totals: np.ndarray
    """Of `exp(logit - maximum)`."""
    row_sums: np.ndarray
    """Of the head's rows, weighted by those exponentials."""


class PhoneHead:
    def __init__(self, source: RowSource, options: MatrixOptions) -> None:
        self._source = source
        self._weight = TiledMatrix([source], options)
        self._uses_bytes = options.uses_bytes

    def load_kernels(self, hidden: np.ndarray) -> None:
        """Apply the first tiles to `hidden`."""
        self._weight.map_tiles(lambda tiles: _sum_exponentials(hidden, itertools.islice(tiles, 1)))

    def compute_logits(self, hidden: np.ndarray) -> np.ndarray:
        """Return [row_count, vocabulary_size] logits. For a few rows only."""
        return self._weight.multiply_transposed(hidden)

    def iterate_row_chunks(self, row_count: int) -> Iterator[slice]:
        """Yield ranges of rows whose logits are small enough to hold."""
        chunk_size = max(1, _CHUNK_LOGIT_BYTES // (4 * self._weight.shape[0]))
        return (slice(start, start + chunk_size) for start in range(0, row_count, chunk_size))

    @np.errstate(all="ignore")
    def compute_loss_gradient(self, final_hidden: np.ndarray, batch: TokenBatch) -> tuple[float, np.ndarray]:
        """Return the cross-entropy summed over the batch's tokens, and its gradient at `final_hidden`."""
        # All rows would share the rounding error of an 8-bit basis.
        row_factors = None if self._uses_bytes else factor_rows(final_hidden)
        parts = self._weight.map_tiles(lambda tiles: _sum_exponentials(final_hidden, tiles, row_factors))
        maxima = np.max([part.maxima for part in parts], axis=0)
        factors = [np.exp(part.maxima - maxima) for part in parts]
        totals = sum(factor * part.totals for factor, part in zip(factors, parts, strict=True))
        gradient = sum(
            np.multiply(part.row_sums, (factor / totals)[:, None], out=part.row_sums)
            for factor, part in zip(factors, parts, strict=True)
        )
        label_rows = self._source.read_rows(list_labels(batch))
        losses = subtract_label_terms(batch, final_hidden, gradient, np.log(totals) + maxima, label_rows)
        return float(losses.sum(dtype=np.float64)), np.asarray(gradient)


def _sum_exponentials(
    hidden: np.ndarray, tiles: Tiles, row_factors: RowFactors | None = None
) -> _SoftmaxSums:
    """Read each tile once, and rescale a row's sums whenever its largest logit rises."""
    maxima, totals = np.full(len(hidden), -np.inf, np.float32), np.zeros(len(hidden), np.float32)
    row_sums = np.zeros(hidden.shape, np.float32)
    operand = Operand(row_factors.basis if row_factors else np.ascontiguousarray(hidden))
    for token_ids, tile in tiles:
        logits, columns = np.empty((len(operand.rows), len(token_ids)), np.float32), np.arange(len(token_ids))
        tile.store_products(operand, logits, columns)
        if row_factors:
            logits = row_factors.coefficients @ logits
        extend_softmax(logits, maxima, totals, row_sums)
        tile.add_combinations(logits, columns, row_sums)
    return _SoftmaxSums(maxima, totals, row_sums)
