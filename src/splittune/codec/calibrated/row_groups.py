"""Partitions of a batch's rows into groups of nearly parallel rows.

A partition is an int64 label for each row. Labels are numbered in the order of their first rows.
"""

import numpy as np

from splittune.codec.calibrated.row_rotations import ANGLE_COUNT, ANGLE_STEP
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.errors import FrameError

_MAX_COMPARED_ROW_COUNT = 1152
"""Rows are grouped within blocks, so that time and memory stay linear in the batch size."""
_SQUARED_TANGENTS = np.tan(ANGLE_STEP * np.arange(1, ANGLE_COUNT // 2)) ** 2


def group_rows(unit_rows: np.ndarray, min_cosine: float) -> np.ndarray:
    """The row with the most neighbours forms a group with those that have none yet, and so on."""
    leaders = np.arange(len(unit_rows))
    for block in np.array_split(leaders.copy(), len(leaders) // _MAX_COMPARED_ROW_COUNT + 1):
        rows = unit_rows[block]
        is_close = rows @ rows.T > min_cosine
        neighbour_counts = np.count_nonzero(is_close, axis=1)
        is_free = neighbour_counts > 1
        for row in np.argsort(-neighbour_counts, kind="stable")[: is_free.sum()].tolist():
            if is_free[row]:
                members = np.flatnonzero(is_close[row] & is_free)
                leaders[block[members]] = block[members[0]]
                is_free[members] = False
    return np.unique(leaders, return_inverse=True)[1]


def build_group_rotations(labels: np.ndarray) -> np.ndarray:
    """Return rotations that move each group's sum into its first row: a binary tree for each group."""
    rows = np.argsort(labels, kind="stable")
    ranks = np.arange(len(rows)) - np.searchsorted(labels[rows], labels[rows])
    remaining_counts = np.bincount(labels)[labels[rows]] - ranks
    parts, stride = [np.zeros((0, 3), np.int64)], 1
    while len(firsts := np.flatnonzero((ranks % (2 * stride) == 0) & (remaining_counts > stride))):
        size_ratios = np.minimum(remaining_counts[firsts] - stride, stride) / stride
        angle_codes = ANGLE_COUNT // 2 + np.searchsorted(_SQUARED_TANGENTS, size_ratios)
        parts.append(np.column_stack([rows[firsts], rows[firsts + stride], angle_codes]))
        stride *= 2
    return np.concatenate(parts).astype(np.int32)


def mark_first_rows(labels: np.ndarray) -> np.ndarray:
    return labels > np.maximum.accumulate(np.append(-1, labels))[:-1]


def write_labels(writer: SymbolWriter, labels: np.ndarray) -> None:
    is_first = mark_first_rows(labels)
    writer.write_uniform(is_first, 2)
    write_indexes(writer, labels[~is_first])


def read_labels(reader: SymbolReader, row_count: int) -> np.ndarray:
    is_first = reader.read_uniform(row_count, 2) > 0
    labels = np.cumsum(is_first, dtype=np.int64) - 1
    earlier_labels = read_indexes(reader, int((~is_first).sum()))
    if (earlier_labels > labels[~is_first]).any():
        raise FrameError("a row names a group that no earlier row has")
    labels[~is_first] = earlier_labels
    return labels


def write_indexes(writer: SymbolWriter, indexes: np.ndarray) -> None:
    """Write 0, 1, 2, 3, ... as 0, -1, 1, -2, ..., so that small indexes are cheap."""
    writer.write((indexes >> 1) ^ -(indexes & 1))


def read_indexes(reader: SymbolReader, count: int) -> np.ndarray:
    symbols = reader.read((count,)).astype(np.int64)
    return (symbols << 1) ^ (symbols >> 63)
