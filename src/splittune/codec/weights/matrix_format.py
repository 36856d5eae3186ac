"""The file format of one quantized matrix (docs/embedding/phone-package.md)."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.weights.trellis import advance_states
from splittune.errors import FrameError

MATRIX_FORMAT_VERSION = 1
_MAGIC = b"STWM"
_HEADER = struct.Struct("<4sBIII")
"""Magic, format version, row count, column count, rows of a tile."""
_SECTION_LENGTH_BYTES = 4
_MAX_CLASS = 63
_ODD_STATE_DITHER = 127
"""Centres the distribution of `(symbol + 1) / 2` on one half."""


@dataclass(frozen=True, kw_only=True)
class MatrixGrid:
    """Entry [i, j] of the matrix is `symbol * row_steps[i] * column_steps[j] + mean_row[j]`."""

    mean_row: np.ndarray
    row_step_indices: np.ndarray
    column_step_indices: np.ndarray
    tile_row_count: int

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.row_step_indices), len(self.column_step_indices)

    @property
    def row_steps(self) -> np.ndarray:
        return _decode_steps(self.row_step_indices)

    @property
    def column_steps(self) -> np.ndarray:
        return _decode_steps(self.column_step_indices)


def encode_steps(steps: np.ndarray) -> np.ndarray:
    """Return the indices of the nearest steps with 3 bits of mantissa."""
    mantissas, exponents = np.frexp(steps)
    return (8 * exponents + np.rint(16 * mantissas) - 16).astype(np.int32)


def _decode_steps(indices: np.ndarray) -> np.ndarray:
    return np.ldexp(1 + indices % 8 / 8, indices // 8).astype(np.float32)


def encode_matrix(grid: MatrixGrid, symbols: np.ndarray) -> bytes:
    """`symbols` holds integers, and each of its columns is a result of `round_column`."""
    row_classes = _classify_energies(np.einsum("ij,ij->i", symbols, symbols) / symbols.shape[1])
    row_weights = np.exp2(-row_classes / 2, dtype=np.float32)
    column_classes = _classify_energies(np.einsum("ij,ij,i->j", symbols, symbols, row_weights) / len(symbols))
    writer = SymbolWriter()
    for vector in (grid.row_step_indices, row_classes, grid.column_step_indices, column_classes):
        writer.write(np.diff(vector, prepend=0))
    sections = [grid.mean_row.astype("<f4").tobytes(), writer.finish()]

    states = np.zeros((grid.tile_row_count, symbols.shape[1]), np.int8)
    for start in range(0, len(symbols), grid.tile_row_count):
        rows = slice(start, start + grid.tile_row_count)
        tile = symbols[rows].astype(np.int32, "C")
        states = states[: len(tile)]
        writer = SymbolWriter()
        writer.write((tile + 1) >> 1, *_select_models(row_classes[rows], column_classes, states))
        sections.append(writer.finish())
        states = advance_states(states, tile.astype(np.int8))
    header = _HEADER.pack(_MAGIC, MATRIX_FORMAT_VERSION, *grid.shape, grid.tile_row_count)
    return header + b"".join(len(part).to_bytes(_SECTION_LENGTH_BYTES, "little") + part for part in sections)


def decode_matrix(data: bytes) -> tuple[MatrixGrid, Iterator[np.ndarray]]:
    """Return the grid, and an iterator that decodes the int32 symbols of each tile. Both raise FrameError."""
    if len(data) < _HEADER.size or not data.startswith(_MAGIC):
        raise FrameError(f"the file ({len(data)} bytes) is not a quantized matrix")
    _, format_version, row_count, column_count, tile_row_count = _HEADER.unpack_from(data)
    if format_version != MATRIX_FORMAT_VERSION:
        raise FrameError(f"the matrix has format version {format_version}; expected {MATRIX_FORMAT_VERSION}")
    sections = list(_split_sections(memoryview(data)[_HEADER.size :]))
    is_consistent = (
        1 <= tile_row_count <= row_count
        and len(sections) == 2 + -(-row_count // tile_row_count)
        and len(sections[0]) == 4 * column_count
    )
    if not is_consistent:
        raise FrameError(f"the matrix's sections do not match its shape ({row_count}, {column_count})")
    reader = SymbolReader(bytes(sections[1]))
    row_step_indices, row_classes, column_step_indices, column_classes = (
        reader.read((count,)).cumsum(dtype=np.int32)
        for count in (row_count, row_count, column_count, column_count)
    )
    reader.finish()

    def decode_tiles() -> Iterator[np.ndarray]:
        states = np.zeros((tile_row_count, column_count), np.int8)
        for start, section in zip(range(0, row_count, tile_row_count), sections[2:], strict=True):
            tile_classes = row_classes[start : start + tile_row_count]
            states = states[: len(tile_classes)]
            reader = SymbolReader(bytes(section))
            tile = 2 * reader.read(states.shape, *_select_models(tile_classes, column_classes, states))
            reader.finish()
            tile -= states & 1
            states = advance_states(states, tile.astype(np.int8))
            yield tile

    grid = MatrixGrid(
        mean_row=np.frombuffer(sections[0], "<f4").astype(np.float32),
        row_step_indices=row_step_indices,
        column_step_indices=column_step_indices,
        tile_row_count=tile_row_count,
    )
    return grid, decode_tiles()


def _split_sections(data: memoryview) -> Iterator[memoryview]:
    while data:
        end = _SECTION_LENGTH_BYTES + int.from_bytes(data[:_SECTION_LENGTH_BYTES], "little")
        if end > len(data):
            raise FrameError("the matrix is truncated")
        yield data[_SECTION_LENGTH_BYTES:end]
        data = data[end:]


def _classify_energies(energies: np.ndarray) -> np.ndarray:
    """Return half-octave classes of mean squares."""
    return np.rint(2 * np.log2(energies + 2.0**-6)).clip(-_MAX_CLASS, _MAX_CLASS).astype(np.int32)


def _select_models(
    row_classes: np.ndarray, column_classes: np.ndarray, states: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return the entropy coder's `contexts` and `dither` for one tile."""
    contexts = (row_classes + _MAX_CLASS).astype(np.uint8)[:, None] + (column_classes + _MAX_CLASS).astype(
        np.uint8
    )
    return contexts, (states & 1) * np.int8(_ODD_STATE_DITHER)
