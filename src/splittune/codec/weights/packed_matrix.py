"""A decoded matrix, bit-packed in a file from which any rows can be expanded quickly."""

from pathlib import Path

import numpy as np

from splittune.codec.decoded_file import DecodedFile, Index
from splittune.codec.weights.matrix_format import decode_matrix
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import (
    Float32Matrix,
    Float32Vector,
    Int8Vector,
    Int32Vector,
    Int64Vector,
    Uint8Matrix,
    Uint8Vector,
)

_OUTLIER_BYTES = 8
_MAX_PLANE_COUNT = 16
_COLUMN_MULTIPLE = 64
_GRID_VECTOR_NAMES = ("row_steps", "column_steps", "mean_row")


class PackedMatrix:
    """A `GridSource`. Safe to share between threads and forked processes.

    A row's record holds `k` bit planes of its multiples plus `2^k // 2`, then an int32 (column, multiple)
    pair for each one that does not fit. With planes of `n` bytes, bit `b` of byte `i` belongs to column
    `b * n + i`, which lets the compiler vectorize the expansion.
    """

    def __init__(self, data: bytes, path: Path | None = None) -> None:
        """Decode a file of `encode_matrix` into the `DecodedFile` at `path`."""
        self._file = DecodedFile(path, lambda file: _write_records(data, file))
        index = self._file.index
        self.row_steps, self.column_steps, self.mean_row = (index[name] for name in _GRID_VECTOR_NAMES)
        self.row_offsets, self.fits_bytes = index["record_starts"], index["fits_bytes"]
        self.shape = (len(self.row_steps), len(self.column_steps))

    def read_rows(self, indices: np.ndarray) -> np.ndarray:
        """Return float32 rows."""
        records = _read_records(self._file, self._file.index, indices)
        return _expand_rows(*records, self.row_steps[indices], self.column_steps, self.mean_row)

    def read_bytes(self, indices: np.ndarray, bias: int) -> np.ndarray:
        return _expand_bytes(*_read_records(self._file, self._file.index, indices), self.shape[1], bias)


def _read_records(file: DecodedFile, index: Index, indices: np.ndarray) -> tuple[np.ndarray, ...]:
    """Return the rows' records, the start and the size of each in them, and their plane counts."""
    starts, sizes = index["record_starts"][indices], index["record_sizes"][indices]
    order = starts.argsort()
    starts, ends = starts[order], (starts + sizes)[order]
    # Each run of adjacent records takes one read.
    run_starts, run_ends = starts[starts != np.append(-1, ends)[:-1]], ends[ends != np.append(starts, -1)[1:]]
    data = b"".join(map(file.read_range, run_starts.tolist(), (run_ends - run_starts).tolist()))
    offsets = np.empty_like(starts)
    offsets[order] = (ends - starts).cumsum() - (ends - starts)
    return np.frombuffer(data, np.uint8), offsets, sizes, index["plane_counts"][indices]


def _write_records(data: bytes, file: DecodedFile) -> Index:
    grid, tiles = decode_matrix(data)
    row_count, column_count = grid.shape
    starts, sizes = np.zeros((2, row_count), np.int64)
    plane_counts, fits_bytes = np.zeros(row_count, np.int8), np.zeros(row_count, bool)
    index = {name: getattr(grid, name) for name in _GRID_VECTOR_NAMES}
    index |= {"record_starts": starts, "record_sizes": sizes, "plane_counts": plane_counts}
    ones, zeros = np.ones(max(grid.shape), np.float32), np.zeros(column_count, np.float32)

    def read_multiples(indices: np.ndarray) -> np.ndarray:
        return _expand_rows(*_read_records(file, index, indices), ones, ones, zeros)

    for indices, symbols in tiles:
        multiples = grid.compute_multiples(indices, symbols, read_multiples)
        fits_bytes[indices] = (multiples.min(1) >= -128) & (multiples.max(1) < 128)
        for row, row_multiples in zip(indices, multiples, strict=True):
            plane_counts[row], record = _pack_row(row_multiples, _count_plane_bytes(column_count))
            starts[row], sizes[row] = file.append_record(record), len(record)
    return index | {"fits_bytes": fits_bytes}


def _count_plane_bytes(column_count: int) -> int:
    return -(-column_count // _COLUMN_MULTIPLE) * _COLUMN_MULTIPLE // 8


@export_kernel()
def _pack_row(symbols: Int32Vector, plane_bytes: int) -> tuple[int, Uint8Vector]:
    """Return the plane count that gives the smallest record, and that record."""
    record_sizes = np.full(_MAX_PLANE_COUNT + 1, _OUTLIER_BYTES * len(symbols))
    for candidate in range(len(record_sizes)):
        outlier_count = 0
        for column in range(len(symbols)):
            outlier_count += (symbols[column] + (1 << candidate) // 2) >> candidate != 0
        record_sizes[candidate] = candidate * plane_bytes + _OUTLIER_BYTES * outlier_count
        if outlier_count == 0:
            break

    plane_count = int(record_sizes.argmin())
    record = np.zeros(record_sizes[plane_count], np.uint8)
    values = symbols + np.int32((1 << plane_count) // 2)
    for plane_index in range(plane_count):
        plane = record[plane_index * plane_bytes :]
        mask = np.int32(1 << plane_index)
        for bit in range(8):
            segment = values[bit * plane_bytes : (bit + 1) * plane_bytes]
            for index in range(len(segment)):
                plane[index] |= np.uint8(1 << bit) if segment[index] & mask else np.uint8(0)
    outliers = record[plane_count * plane_bytes :].view(np.int32)
    outlier_index = 0
    for column in range(len(symbols)):
        if values[column] >> plane_count:
            outliers[outlier_index] = column
            outliers[outlier_index + 1] = symbols[column]
            outlier_index += 2
    return plane_count, record


@compile_kernel(inline="always")
def _expand_record(record: np.ndarray, plane_count: int, bias: int, values: np.ndarray) -> None:
    """Store `multiple + bias` in `values`, whose integer type may wrap around."""
    plane_bytes, value_type = len(values) // 8, values.dtype.type
    for bit in range(8):
        segment, mask = values[bit * plane_bytes : (bit + 1) * plane_bytes], np.uint8(1 << bit)
        segment[:] = value_type(bias - (1 << plane_count) // 2)
        for plane_index in range(plane_count):
            plane, bit_value = record[plane_index * plane_bytes :], value_type(1 << plane_index)
            for index in range(plane_bytes):
                segment[index] += bit_value if plane[index] & mask else value_type(0)
    outliers = record[plane_count * plane_bytes :].view(np.int32)
    for index in range(0, len(outliers), 2):
        values[outliers[index]] = outliers[index + 1] + bias


@export_kernel()
def _expand_rows(
    records: Uint8Vector,
    starts: Int64Vector,
    sizes: Int64Vector,
    plane_counts: Int8Vector,
    row_steps: Float32Vector,
    column_steps: Float32Vector,
    mean_row: Float32Vector,
) -> Float32Matrix:
    rows = np.empty((len(starts), len(mean_row)), np.float32)
    multiples = np.empty(-(-len(mean_row) // _COLUMN_MULTIPLE) * _COLUMN_MULTIPLE, np.int32)
    for row in range(len(rows)):
        _expand_record(records[starts[row] : starts[row] + sizes[row]], plane_counts[row], 0, multiples)
        row_step = row_steps[row]
        for column in range(len(mean_row)):
            rows[row, column] = (
                np.float32(multiples[column]) * row_step * column_steps[column] + mean_row[column]
            )
    return rows


@export_kernel()
def _expand_bytes(
    records: Uint8Vector,
    starts: Int64Vector,
    sizes: Int64Vector,
    plane_counts: Int8Vector,
    column_count: int,
    bias: int,
) -> Uint8Matrix:
    row_count = -(-len(starts) // _COLUMN_MULTIPLE) * _COLUMN_MULTIPLE
    rows = np.empty((row_count, -(-column_count // _COLUMN_MULTIPLE) * _COLUMN_MULTIPLE), np.uint8)
    rows[len(starts) :] = 0
    for row in range(len(starts)):
        _expand_record(records[starts[row] : starts[row] + sizes[row]], plane_counts[row], bias, rows[row])
    return rows
