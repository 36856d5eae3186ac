"""A decoded matrix, bit-packed in a file from which any rows can be expanded quickly."""

import contextlib
import fcntl
import os
import struct
import tempfile
import weakref
import zlib
from pathlib import Path
from typing import BinaryIO

import numpy as np
import safetensors.numpy

from splittune.codec.weights.matrix_format import decode_matrix
from splittune.errors import PhoneStorageError
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import (
    Float32Matrix,
    Float32Vector,
    Int8Vector,
    Int32Vector,
    Int64Vector,
    Uint8Vector,
)

_OUTLIER_BYTES = 8
_MAX_PLANE_COUNT = 16
_MAGIC = b"STP1"
_HEADER = struct.Struct("<4sIQ")
"""Magic, the CRC-32 of the rest of the file, and the size of the index, which follows the records."""
_READ_BYTES = 1 << 20


class PackedMatrix:
    """Safe to share between threads and forked processes.

    A row's record holds `k` bit planes of its multiples plus `2^k // 2`, then an int32 (column, multiple)
    pair for each one that does not fit. With planes of `n` bytes, bit `b` of byte `i` belongs to column
    `b * n + i`, which lets the compiler vectorize the expansion.

    The file is not mapped, so it stays out of the resident set.
    """

    def __init__(self, data: bytes, path: Path | None = None) -> None:
        """Decode a file of `encode_matrix` into `path`, unless that holds the result already.

        If `path` is None or cannot be opened, the file has no name, and ends with the process.
        """
        try:
            with _open_file(path) as file:
                self._descriptor = os.dup(file.fileno())
                weakref.finalize(self, os.close, self._descriptor)
                fcntl.flock(file, fcntl.LOCK_EX)
                try:
                    self._index = safetensors.numpy.load(_read_index(file) or self._write_records(data, file))
                finally:
                    fcntl.flock(file, fcntl.LOCK_UN)
        except OSError as error:
            directory = path.parent if path else "TMPDIR"
            raise PhoneStorageError(
                f"cannot write the decoded weights to {directory}: {error.strerror}"
            ) from error
        self.shape = (len(self._index["row_steps"]), len(self._index["column_steps"]))

    def read_rows(self, indices: np.ndarray) -> np.ndarray:
        """Return float32 rows."""
        return self._expand_records(indices, **self._index)

    def _expand_records(
        self,
        indices: np.ndarray,
        *,
        record_starts: np.ndarray,
        record_sizes: np.ndarray,
        plane_counts: np.ndarray,
        row_steps: np.ndarray,
        column_steps: np.ndarray,
        mean_row: np.ndarray,
    ) -> np.ndarray:
        """Each run of adjacent records takes one read."""
        starts, sizes = record_starts[indices], record_sizes[indices]
        ends = starts + sizes
        run_starts, run_ends = (
            starts[starts != np.append(-1, ends)[:-1]],
            ends[ends != np.append(starts, -1)[1:]],
        )
        data = b"".join(
            os.pread(self._descriptor, end - start, start)
            for start, end in zip(run_starts.tolist(), run_ends.tolist(), strict=True)
        )
        rows = np.empty((len(indices), len(mean_row)), np.float32)
        _expand_rows(
            np.frombuffer(data, np.uint8),
            sizes.cumsum(),
            sizes,
            plane_counts[indices],
            _count_plane_bytes(len(mean_row)),
            row_steps[indices],
            column_steps,
            mean_row,
            rows,
        )
        return rows

    def _write_records(self, data: bytes, file: BinaryIO) -> bytes:
        """Replace the content of `file` with the decoded matrix, and return its index."""
        grid, tiles = decode_matrix(data)
        starts, sizes = np.zeros((2, grid.shape[0]), np.int64)
        plane_counts = np.zeros(grid.shape[0], np.int8)
        records: dict[str, np.ndarray] = {
            "record_starts": starts,
            "record_sizes": sizes,
            "plane_counts": plane_counts,
        }
        scales = {"row_steps": grid.row_steps, "column_steps": grid.column_steps, "mean_row": grid.mean_row}
        unit_scales = {name: np.full_like(vector, name != "mean_row") for name, vector in scales.items()}

        def read_multiples(indices: np.ndarray) -> np.ndarray:
            file.flush()
            return self._expand_records(indices, **records, **unit_scales)

        checksum = 0
        offset = file.seek(_HEADER.size)
        for indices, symbols in tiles:
            for row, multiples in zip(
                indices, grid.compute_multiples(indices, symbols, read_multiples), strict=True
            ):
                plane_counts[row], record = _pack_row(multiples, _count_plane_bytes(len(multiples)))
                starts[row], sizes[row] = offset, len(record)
                offset += file.write(record.data)
                checksum = zlib.crc32(record.data, checksum)
        index = safetensors.numpy.save(records | scales)
        file.write(index)
        file.truncate()
        file.seek(0)
        file.write(_HEADER.pack(_MAGIC, zlib.crc32(index + len(index).to_bytes(8), checksum), len(index)))
        file.flush()
        return index


def _count_plane_bytes(column_count: int) -> int:
    return -(-column_count // (8 * _OUTLIER_BYTES)) * _OUTLIER_BYTES


def _open_file(path: Path | None) -> BinaryIO:
    if path is not None:
        with contextlib.suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            return os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b")
    return tempfile.TemporaryFile()


def _read_index(file: BinaryIO) -> bytes | None:
    """Return None unless the file is complete and intact."""
    magic, expected_checksum, index_bytes = _HEADER.unpack(file.read(_HEADER.size).ljust(_HEADER.size))
    checksum = 0
    while chunk := file.read(_READ_BYTES):
        checksum = zlib.crc32(chunk, checksum)
    if magic != _MAGIC or zlib.crc32(index_bytes.to_bytes(8), checksum) != expected_checksum:
        return None
    file.seek(-index_bytes, os.SEEK_END)
    return file.read()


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


@export_kernel()
def _expand_rows(
    records: Uint8Vector,
    record_ends: Int64Vector,
    record_sizes: Int64Vector,
    plane_counts: Int8Vector,
    plane_bytes: int,
    row_steps: Float32Vector,
    column_steps: Float32Vector,
    mean_row: Float32Vector,
    rows: Float32Matrix,
) -> None:
    segments = np.empty((8, plane_bytes), np.int32)
    symbols = segments.reshape(-1)
    for row in range(len(rows)):
        record = records[record_ends[row] - record_sizes[row] : record_ends[row]]
        symbols[:] = -((1 << plane_counts[row]) // 2)
        for plane_index in range(plane_counts[row]):
            plane = record[plane_index * plane_bytes :]
            bit_value = np.int32(1 << plane_index)
            for bit in range(8):
                mask = np.uint8(1 << bit)
                for index in range(plane_bytes):
                    segments[bit, index] += bit_value if plane[index] & mask else np.int32(0)
        outliers = record[plane_counts[row] * plane_bytes :].view(np.int32)
        for index in range(0, len(outliers), 2):
            symbols[outliers[index]] = outliers[index + 1]
        row_step = row_steps[row]
        for column in range(len(mean_row)):
            rows[row, column] = (
                np.float32(symbols[column]) * row_step * column_steps[column] + mean_row[column]
            )
