"""A phone's dictionary for one tensor: the means of clusters of its decoded rows (journal/row-prediction.md).

Each first visit leaves a page with the means of its own rows. A cluster's row is the weighted mean over the
pages that hold it, so any set of pages is a dictionary. Both sides compute identical pages and rows.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from splittune.codec.levels import expand_level, expand_levels, round_to_level, round_to_levels
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import (
    Float32Matrix,
    Float32Vector,
    Float64Vector,
    Int8Matrix,
    Int32Matrix,
    Int32Vector,
    Int64Vector,
)

MAX_PAGE_ROW_COUNT = 4096
_MAX_PAGE_WEIGHT = 24
"""In rows. Old pages count for no more, because the phone's adapters change the rows."""
_CHUNK_VALUE_COUNT = 2**17
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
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
        end = start + len(rows)
        _quantize_rows(rows, self.column_scales, self.row_scales[start:end], self.values[start:end])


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
    integers = np.frombuffer(content, "<i8", 2 * row_count).copy()
    scales = np.frombuffer(content, "<f4", width + row_count, integers.nbytes).copy()
    values = np.frombuffer(content, np.int8, offset=integers.nbytes + scales.nbytes).reshape(row_count, width)
    cluster_ids, member_counts = integers.reshape(2, -1)
    return _Page(cluster_ids, member_counts, QuantizedRows(scales[:width], scales[width:], values))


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
    rows.store_rows(0, means)
    return _Page(ids, counts, rows).serialize_page()


class RowDictionary:
    """The clusters of some pages, by descending member count, and then the most recently seen first."""

    def __init__(self, contents: Sequence[bytes], width: int) -> None:
        """`contents` are results of `build_page` or `merge_pages`, the oldest first, or empty."""
        self._pages = [_parse_page(content, width) for content in contents if content]
        self._width = width
        no_rows = np.zeros(0, np.int64)
        ids, counts, weight_sums, rows_by_page = _list_clusters(
            np.concatenate([no_rows, *(page.cluster_ids for page in self._pages)]),
            np.concatenate([no_rows, *(page.member_counts for page in self._pages)]),
            np.array([len(page.cluster_ids) for page in self._pages], np.int64),
        )
        # A stable `argsort` takes ten times as long as this sort of unique keys.
        order = np.sort(np.arange(len(ids)) - (counts << 32)) & 0xFFFFFFFF
        self.cluster_ids, self._member_counts = ids[order], counts[order]
        self._rows_by_page = rows_by_page.take(order, axis=1)
        self._weight_sums = weight_sums[order]

    def __len__(self) -> int:
        return len(self.cluster_ids)

    def add_rows(
        self, destination: np.ndarray, rows: np.ndarray, indexes: np.ndarray, gains: np.ndarray
    ) -> None:
        """For each `i`, add `gains[i]` times the cluster at `indexes[i]` to `destination[rows[i]]`."""
        for page, page_rows in zip(self._pages, self._rows_by_page, strict=True):
            _add_page_rows(
                destination,
                rows,
                indexes,
                gains,
                self._weight_sums,
                page_rows,
                page.member_counts,
                page.rows.row_scales,
                page.rows.column_scales,
                page.rows.values,
            )

    def quantize_rows(self, row_count: int, column_scales: np.ndarray) -> QuantizedRows:
        """Return the first `row_count` clusters."""
        quantized = QuantizedRows.allocate_rows(row_count, column_scales)
        chunk_row_count = _CHUNK_VALUE_COUNT // self._width + 1
        for start in range(0, row_count, chunk_row_count):
            rows = np.arange(min(chunk_row_count, row_count - start))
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
def _list_clusters(
    entry_ids: Int64Vector, entry_counts: Int64Vector, page_row_counts: Int64Vector
) -> tuple[Int64Vector, Int64Vector, Int64Vector, Int32Matrix]:
    """Return the IDs, member counts and weights of the clusters, and their row in each page or -1.

    The arguments are those of all pages' rows. The result starts with the rows of the last page.
    """
    end, slot_bits = len(entry_ids), 1
    while 1 << slot_bits < 2 * end:
        slot_bits += 1
    slots, rows_by_page = (
        np.full(1 << slot_bits, -1, np.int32),
        np.full((len(page_row_counts), end), -1, np.int32),
    )
    ids, counts, weight_sums = np.empty(end, np.int64), np.zeros(end, np.int64), np.zeros(end, np.int64)
    cluster_count = 0
    for page in range(len(page_row_counts) - 1, -1, -1):
        end -= page_row_counts[page]
        for row in range(page_row_counts[page]):
            cluster_id, count = entry_ids[end + row], entry_counts[end + row]
            slot = np.int64(np.uint64(cluster_id) * _HASH_MULTIPLIER >> np.uint64(64 - slot_bits))
            while slots[slot] >= 0 and ids[slots[slot]] != cluster_id:
                slot = (slot + 1) & (len(slots) - 1)
            if slots[slot] < 0:
                slots[slot], ids[cluster_count] = cluster_count, cluster_id
                cluster_count += 1
            cluster = slots[slot]
            rows_by_page[page, cluster] = row
            counts[cluster] += count
            weight_sums[cluster] += min(count, _MAX_PAGE_WEIGHT)
    return ids[:cluster_count], counts[:cluster_count], weight_sums[:cluster_count], rows_by_page


@export_kernel()
def _add_page_rows(
    destination: Float32Matrix,
    rows: Int64Vector,
    indexes: Int64Vector,
    gains: Float64Vector,
    weight_sums: Int64Vector,
    page_rows: Int32Vector,
    member_counts: Int64Vector,
    row_scales: Float32Vector,
    column_scales: Float32Vector,
    values: Int8Matrix,
) -> None:
    """The products are exact, so a processor that fuses them with the addition gets the same result."""
    for term, index in enumerate(indexes):
        if page_rows[index] < 0 or gains[term] == 0:
            continue
        source, row = np.uint64(page_rows[index]), np.uint64(rows[term])
        weight = min(member_counts[source], _MAX_PAGE_WEIGHT) / weight_sums[index]
        level = round_to_level(abs(gains[term]) * weight * row_scales[source], 0.5, _FACTOR_LEVELS_PER_OCTAVE)
        factor = np.float32(math.copysign(expand_level(level, _FACTOR_LEVELS_PER_OCTAVE), gains[term]))
        for column in range(len(column_scales)):
            destination[row, column] += np.float32(values[source, column]) * factor * column_scales[column]


@export_kernel()
def _quantize_rows(
    rows: Float32Matrix, column_scales: Float32Vector, row_scales: Float32Vector, values: Int8Matrix
) -> None:
    """Fill `row_scales` and `values`."""
    quotients = np.empty(len(column_scales), np.float32)
    for row in range(len(rows)):
        # Magnitudes order as their bit patterns do, which vectorizes.
        max_bits = np.float32(_MIN_SCALE).view(np.int32)
        for column in range(len(quotients)):
            quotients[column] = rows[row, column] / column_scales[column]
            max_bits = max(max_bits, np.float32(abs(quotients[column])).view(np.int32))
        row_scales[row] = scale = np.int32(max_bits).view(np.float32) / np.float32(127)
        for column in range(len(quotients)):
            values[row, column] = np.int32(np.rint(quotients[column] / scale))
