"""A phone's dictionary for one tensor: the means of clusters of its decoded rows (journal/row-prediction.md).

Each first visit leaves a page with the means of its own rows. A cluster's row is the weighted mean over the
pages that hold it, so any set of pages is a dictionary. Both sides compute identical pages and rows.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from splittune.codec.levels import expand_levels, round_to_levels
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector, Int8Matrix, Int64Vector

MAX_PAGE_ROW_COUNT = 4096
_MAX_PAGE_WEIGHT = 24
"""In rows. Old pages count for no more, because the phone's adapters change the rows."""
_CHUNK_ROW_COUNT = 64
_MIN_SCALE = 2.0**-100
_FACTOR_LEVELS_PER_OCTAVE = 2048
"""With 7 bits of a value and 5 of a column's scale, the product of all three is exact in float32."""


@dataclass(frozen=True)
class QuantizedRows:
    """Entry `i, j` is `values[i, j] * row_scales[i] * column_scales[j]`."""

    column_scales: np.ndarray
    row_scales: np.ndarray
    values: np.ndarray

    @classmethod
    def allocate_rows(cls, row_count: int, column_scales: np.ndarray) -> "QuantizedRows":
        values = np.empty((row_count, len(column_scales)), np.int8)
        return cls(column_scales, np.empty(row_count, np.float32), values)

    def store_rows(self, start: int, rows: np.ndarray) -> None:
        """`rows` is overwritten."""
        rows /= self.column_scales
        scales = np.maximum(np.abs(rows).max(axis=1), np.float32(_MIN_SCALE)) / np.float32(127)
        rows /= scales[:, None]
        self.row_scales[start : start + len(rows)] = scales
        self.values[start : start + len(rows)] = np.rint(rows, out=rows)


@dataclass(frozen=True)
class _Page:
    cluster_ids: np.ndarray
    """int64, without duplicates."""
    member_counts: np.ndarray
    """int64: the decoded rows in each mean."""
    rows: QuantizedRows

    def serialize_page(self) -> bytes:
        return b"".join([self.cluster_ids, self.member_counts, *vars(self.rows).values()])  # type: ignore[list-item]


def _parse_page(content: bytes, width: int) -> _Page:
    row_count = (len(content) - 4 * width) // (20 + width)
    integers = np.frombuffer(content, "<i8", 2 * row_count)
    scales = np.frombuffer(content, "<f4", width + row_count, integers.nbytes)
    values = np.frombuffer(content, np.int8, offset=integers.nbytes + scales.nbytes).reshape(row_count, width)
    cluster_ids, member_counts = integers.reshape(2, -1)
    return _Page(cluster_ids, member_counts, QuantizedRows(scales[:width].copy(), scales[width:], values))


def build_page(coefficients: np.ndarray, cluster_ids: np.ndarray) -> bytes:
    """Return the means of the rows of `coefficients` that have equal int64 `cluster_ids`."""
    ids, labels, counts = np.unique(cluster_ids, return_inverse=True, return_counts=True)
    means = _sum_labelled_rows(coefficients, labels, len(ids))
    means /= counts.astype(np.float32)[:, None]
    if len(ids) > MAX_PAGE_ROW_COUNT:
        kept = np.argsort(-counts, kind="stable")[:MAX_PAGE_ROW_COUNT]
        ids, counts, means = ids[kept], counts[kept], means[kept]
    magnitudes = np.maximum(np.abs(means).sum(axis=0, dtype=np.float64) / len(ids), _MIN_SCALE)
    rows = QuantizedRows.allocate_rows(
        len(ids), expand_levels(round_to_levels(magnitudes)).astype(np.float32)
    )
    for start in range(0, len(ids), _CHUNK_ROW_COUNT):
        rows.store_rows(start, means[start : start + _CHUNK_ROW_COUNT])
    return _Page(ids, counts, rows).serialize_page()


class RowDictionary:
    """The clusters of some pages, by descending member count, and then the most recently seen first."""

    def __init__(self, contents: Sequence[bytes], width: int) -> None:
        """`contents` are results of `build_page` or `merge_pages`, the oldest first, or empty."""
        self._pages = [_parse_page(content, width) for content in contents if content]
        self._width = width
        no_rows = np.zeros(0, np.int64)
        entry_counts = np.concatenate([no_rows, *(page.member_counts for page in self._pages)])
        ids, labels = np.unique(
            np.concatenate([no_rows, *(page.cluster_ids for page in self._pages)]), return_inverse=True
        )
        counts = np.bincount(labels, entry_counts).astype(np.int64)
        page_indexes = np.repeat(np.arange(len(self._pages)), [len(page.cluster_ids) for page in self._pages])
        page_rows = np.arange(len(labels)) - np.searchsorted(page_indexes, page_indexes)
        rows_by_page = np.full((len(self._pages), len(ids)), -1)
        rows_by_page[page_indexes, labels] = page_rows
        # Within a merged page, earlier rows are more recent.
        ages = np.full(len(ids), np.iinfo(np.int64).max)
        np.minimum.at(ages, labels, page_rows - MAX_PAGE_ROW_COUNT * page_indexes)
        order = np.lexsort((ages, -counts))
        self.cluster_ids, self._member_counts = ids[order], counts[order]
        self._rows_by_page = rows_by_page[:, order]
        self._weight_sums = np.bincount(labels, np.minimum(entry_counts, _MAX_PAGE_WEIGHT))[order]

    def __len__(self) -> int:
        return len(self.cluster_ids)

    def add_rows(
        self, destination: np.ndarray, rows: np.ndarray, indexes: np.ndarray, gains: np.ndarray
    ) -> None:
        """For each `i`, add `gains[i]` times the cluster at `indexes[i]` to `destination[rows[i]]`."""
        for page, page_rows in zip(self._pages, self._rows_by_page[:, indexes], strict=True):
            terms = np.flatnonzero((page_rows >= 0) & (gains != 0))
            sources = page_rows[terms]
            weights = (
                np.minimum(page.member_counts[sources], _MAX_PAGE_WEIGHT) / self._weight_sums[indexes[terms]]
            )
            levels = round_to_levels(
                np.abs(gains[terms]) * weights * page.rows.row_scales[sources], 0.5, _FACTOR_LEVELS_PER_OCTAVE
            )
            factors = np.copysign(expand_levels(levels, _FACTOR_LEVELS_PER_OCTAVE), gains[terms])
            _add_scaled_rows(
                destination,
                rows[terms],
                page.rows.values,
                sources,
                factors.astype(np.float32),
                page.rows.column_scales,
            )

    def quantize_rows(self, row_count: int, column_scales: np.ndarray) -> QuantizedRows:
        """Return the first `row_count` clusters."""
        quantized = QuantizedRows.allocate_rows(row_count, column_scales)
        for start in range(0, row_count, _CHUNK_ROW_COUNT):
            rows = np.arange(min(_CHUNK_ROW_COUNT, row_count - start))
            chunk = np.zeros((len(rows), self._width), np.float32)
            self.add_rows(chunk, rows, start + rows, np.ones(len(rows)))
            quantized.store_rows(start, chunk)
        return quantized

    def merge_pages(self) -> bytes:
        """Return one page with the first `MAX_PAGE_ROW_COUNT` clusters."""
        if not self._pages:
            return b""
        count = min(len(self), MAX_PAGE_ROW_COUNT)
        largest_page = max(self._pages, key=lambda page: len(page.cluster_ids))
        rows = self.quantize_rows(count, largest_page.rows.column_scales)
        return _Page(self.cluster_ids[:count], self._member_counts[:count], rows).serialize_page()


@export_kernel()
def _sum_labelled_rows(matrix: Float32Matrix, labels: Int64Vector, label_count: int) -> Float32Matrix:
    sums = np.zeros((label_count, matrix.shape[1]), np.float32)
    for row, label in enumerate(labels):
        source, total = matrix[row], sums[label]
        for column in range(len(source)):
            total[column] += source[column]
    return sums


@export_kernel()
def _add_scaled_rows(
    destination: Float32Matrix,
    rows: Int64Vector,
    values: Int8Matrix,
    sources: Int64Vector,
    factors: Float32Vector,
    column_scales: Float32Vector,
) -> None:
    """The products are exact, so a processor that fuses them with the addition gets the same result."""
    for term, factor in enumerate(factors):
        source, total = values[sources[term]], destination[rows[term]]
        for column in range(len(source)):
            total[column] += np.float32(source[column]) * factor * column_scales[column]
