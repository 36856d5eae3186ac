"""Partitions of a batch's rows into groups of nearly parallel rows.

A partition is an int64 label for each row. Labels are numbered in the order of their first rows.
"""

import numpy as np

from splittune.codec.calibrated.row_rotations import ANGLE_COUNT, ANGLE_STEP
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.errors import FrameError
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import Float32Matrix, Int32Matrix, Int64Vector, Uint16Matrix
from splittune.kernels.simd import (
    LANE_COUNT,
    broadcast_value,
    compare_greater,
    count_set_bits,
    count_trailing_zeros,
    load_vector,
)

_MAX_COMPARED_ROW_COUNT = 1152
"""Rows are grouped within blocks, so that time and memory stay linear in the batch size."""
_CHUNK_ROW_COUNT = 128
_SQUARED_TANGENTS = np.tan(ANGLE_STEP * np.arange(1, ANGLE_COUNT // 2)) ** 2


def group_rows(unit_rows: np.ndarray, min_cosine: float) -> np.ndarray:
    """The row with the most neighbours forms a group with those that have none yet, and so on."""
    parts, group_count = [], 0
    for block in np.array_split(unit_rows, len(unit_rows) // _MAX_COMPARED_ROW_COUNT + 1):
        rows = np.zeros((-(-len(block) // LANE_COUNT) * LANE_COUNT, block.shape[1]), np.float32)
        rows[: len(block)] = block
        is_close = np.zeros((len(rows), len(rows) // LANE_COUNT), np.uint16)
        for start in range(0, len(rows), _CHUNK_ROW_COUNT):
            end = start + _CHUNK_ROW_COUNT
            _mark_neighbours(rows[start:end] @ rows[:end].T, start, min_cosine, is_close)
        parts.append(group_count + _label_groups(is_close, len(block)))
        group_count = parts[-1].max(initial=-1) + 1
    return np.concatenate(parts)


@export_kernel()
def _mark_neighbours(cosines: Float32Matrix, start: int, min_cosine: float, is_close: Uint16Matrix) -> None:
    """Set the bits of the rows from `start` on, and their mirror images in the rows before them."""
    entries, threshold = cosines.reshape(-1), broadcast_value(np.float32(min_cosine))
    for row in range(start, start + len(cosines)):
        row_word, row_bit = np.uint64(row // LANE_COUNT), np.uint16(1 << row % LANE_COUNT)
        for word in range(cosines.shape[1] // LANE_COUNT):
            offset = (row - start) * cosines.shape[1] + word * LANE_COUNT
            mask = compare_greater(load_vector(entries, offset), threshold)
            is_close[np.uint64(row), word] = mask
            while mask and word * LANE_COUNT < start:
                is_close[np.uint64(word * LANE_COUNT + count_trailing_zeros(mask)), row_word] |= row_bit
                mask = np.uint16(mask & (mask - 1))


@export_kernel()
def _label_groups(is_close: Uint16Matrix, row_count: int) -> Int64Vector:
    is_free, leaders = np.zeros(is_close.shape[1], np.uint16), np.arange(row_count)
    # Linked lists hold the rows of each neighbour count in ascending order.
    first_rows, next_rows = np.full(len(is_close) + 1, -1), np.empty(row_count, np.int64)
    for row in range(row_count - 1, -1, -1):
        neighbour_count = 0
        for word in range(len(is_free)):
            neighbour_count += count_set_bits(is_close[row, word])
        first_rows[neighbour_count], next_rows[row] = row, first_rows[neighbour_count]
        is_free[row // LANE_COUNT] |= (neighbour_count > 1) << row % LANE_COUNT
    for neighbour_count in range(row_count, 1, -1):
        row = first_rows[neighbour_count]
        while row >= 0:
            leader = -1
            for word in range(len(is_free) if is_free[row // LANE_COUNT] >> row % LANE_COUNT & 1 else 0):
                mask = np.uint16(is_close[row, word] & is_free[word])
                is_free[word] ^= mask
                while mask:
                    member = word * LANE_COUNT + count_trailing_zeros(mask)
                    leaders[member] = leader = member if leader < 0 else leader
                    mask = np.uint16(mask & (mask - 1))
            row = next_rows[row]
    group_count = 0
    for row in range(row_count):
        is_leader = leaders[row] == row
        leaders[row] = group_count if is_leader else leaders[leaders[row]]
        group_count += is_leader
    return leaders


@export_kernel()
def build_group_rotations(labels: Int64Vector) -> Int32Matrix:
    """Return rotations that move each group's sum into its first row: a binary tree for each group."""
    sizes, ends, rows = np.zeros(len(labels), np.int64), np.empty_like(labels), np.empty_like(labels)
    for label in labels:
        assert 0 <= label < len(labels), "a label is outside the rows"
        sizes[label] += 1
    end = max_size = np.int64(0)
    for label, size in enumerate(sizes):
        ends[label], end, max_size = end, end + size, max(max_size, size)
    for row, label in enumerate(labels):
        rows[ends[label]] = row
        ends[label] += 1
    rotations, count, stride = np.empty((len(labels), 3), np.int32), 0, 1
    while stride < max_size:
        for label, size in enumerate(sizes):
            first = ends[label] - size
            while first + stride < ends[label]:
                size_ratio, angle_code = min(ends[label] - first - stride, stride) / stride, ANGLE_COUNT // 2
                for squared_tangent in _SQUARED_TANGENTS:
                    angle_code += squared_tangent < size_ratio
                rotations[count, 0], rotations[count, 1] = rows[first], rows[first + stride]
                rotations[count, 2] = angle_code
                count, first = count + 1, first + 2 * stride
        stride *= 2
    return rotations[:count]


def mark_first_rows(labels: np.ndarray) -> np.ndarray:
    is_first = np.ones(len(labels), bool)
    np.greater(labels[1:], np.maximum.accumulate(labels)[:-1], out=is_first[1:])
    return is_first


def write_labels(writer: SymbolWriter, labels: np.ndarray) -> None:
    is_first = mark_first_rows(labels)
    writer.write_uniform(is_first, 2)
    write_indexes(writer, labels[~is_first])


def read_labels(reader: SymbolReader, row_count: int) -> np.ndarray:
    is_first = reader.read_uniform(row_count, 2) > 0
    labels, later_rows = is_first.astype(np.int64).cumsum() - 1, (~is_first).nonzero()[0]
    earlier_labels = read_indexes(reader, len(later_rows))
    if (earlier_labels > labels[later_rows]).any():
        raise FrameError("a row names a group that no earlier row has")
    labels[later_rows] = earlier_labels
    return labels


def write_indexes(writer: SymbolWriter, indexes: np.ndarray) -> None:
    """Write 0, 1, 2, 3, ... as 0, -1, 1, -2, ..., so that small indexes are cheap."""
    writer.write((indexes >> 1) ^ -(indexes & 1))


def read_indexes(reader: SymbolReader, count: int) -> np.ndarray:
    symbols = reader.read((count,)).astype(np.int64)
    return (symbols << 1) ^ (symbols >> 63)
