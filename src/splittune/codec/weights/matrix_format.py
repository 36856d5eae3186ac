"""The file format of one quantized matrix (docs/embedding/phone-package.md)."""

import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.weights.trellis import advance_states
from splittune.errors import FrameError

MATRIX_FORMAT_VERSION = 2
"""Version 1 lacks the section of the rows' stages and parents."""
COEFFICIENT_STEP = 1 / 32
_MAGIC = b"STWM"
_HEADER = struct.Struct("<4sBIII")
"""Magic, format version, row count, column count, rows of a tile."""
_SECTION_LENGTH_BYTES = 4
_MAX_CLASS = 63
_PARENT_COUNT_RANGE = 16
_PREDICTED_SYMBOL_STRIDE = 4
_ODD_STATE_DITHER = 127
"""Centres the distribution of `(symbol + 1) / 2` on one half."""

MultipleReader = Callable[[np.ndarray], np.ndarray]
"""Maps row indices to those rows' multiples."""


@dataclass(frozen=True, kw_only=True)
class MatrixGrid:
    """Entry [i, j] of the matrix is `multiple * row_steps[i] * column_steps[j] + mean_row[j]`.

    The integer `multiple` is `symbol_stride * symbol`, plus the rounded prediction after stage 0.
    """

    mean_row: np.ndarray
    row_step_indices: np.ndarray
    column_step_indices: np.ndarray
    tile_row_count: int
    row_stages: np.ndarray
    parents: np.ndarray
    """[row_count, parent_count]: for each row, rows of earlier stages."""
    coefficients: np.ndarray
    """Of `parents`, in units of `COEFFICIENT_STEP`."""

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.row_step_indices), len(self.column_step_indices)

    @property
    def row_steps(self) -> np.ndarray:
        return _decode_steps(self.row_step_indices)

    @property
    def column_steps(self) -> np.ndarray:
        return _decode_steps(self.column_step_indices)

    @property
    def symbol_stride(self) -> int:
        return _PREDICTED_SYMBOL_STRIDE if self.parents.size else 1

    def list_stages(self) -> list[np.ndarray]:
        """Return the row indices of each stage."""
        order = np.argsort(self.row_stages, kind="stable")
        return np.split(order, np.flatnonzero(np.diff(self.row_stages[order])) + 1)

    def list_tiles(self) -> list[tuple[np.ndarray, bool]]:
        """Return the row indices of each tile, and whether it is the first of its stage."""
        return [
            (indices[start : start + self.tile_row_count], start == 0)
            for indices in self.list_stages()
            for start in range(0, len(indices), self.tile_row_count)
        ]

    def predict_rows(self, indices: np.ndarray, read_multiples: MultipleReader) -> np.ndarray:
        """Return the rows' predictions in column steps. The order of the float64 operations is normative."""
        prediction = np.zeros((len(indices), self.shape[1]))
        for parents, coefficients in zip(self.parents[indices].T, self.coefficients[indices].T, strict=True):
            factors = COEFFICIENT_STEP * coefficients * _decode_steps(self.row_step_indices[parents])
            prediction += factors[:, None] * read_multiples(parents)
        return prediction

    def compute_multiples(
        self, indices: np.ndarray, symbols: np.ndarray, read_multiples: MultipleReader
    ) -> np.ndarray:
        """Return the int32 multiples of rows of one stage, given their symbols."""
        multiples = self.symbol_stride * symbols
        if self.row_stages[indices[0]]:
            steps = _decode_steps(self.row_step_indices[indices, None])
            multiples += np.rint(self.predict_rows(indices, read_multiples) / steps).astype(np.int32)
        return multiples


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
    sections = [grid.mean_row.astype("<f4").tobytes(), writer.finish(), _encode_parents(grid)]

    for rows, is_first in grid.list_tiles():
        tile = symbols[rows].astype(np.int32, "C")
        if is_first:
            states = np.zeros(tile.shape, np.int8)
        states = states[: len(tile)]
        writer = SymbolWriter()
        writer.write((tile + 1) >> 1, *_select_models(row_classes[rows], column_classes, states))
        sections.append(writer.finish())
        states = advance_states(states, tile.astype(np.int8))
    header = _HEADER.pack(_MAGIC, MATRIX_FORMAT_VERSION, *grid.shape, grid.tile_row_count)
    return header + b"".join(len(part).to_bytes(_SECTION_LENGTH_BYTES, "little") + part for part in sections)


def decode_matrix(data: bytes) -> tuple[MatrixGrid, Iterator[tuple[np.ndarray, np.ndarray]]]:
    """Return the grid, and an iterator over the tiles' row indices and symbols. Both raise FrameError."""
    if len(data) < _HEADER.size or not data.startswith(_MAGIC):
        raise FrameError(f"the file ({len(data)} bytes) is not a quantized matrix")
    _, format_version, row_count, column_count, tile_row_count = _HEADER.unpack_from(data)
    if not 1 <= format_version <= MATRIX_FORMAT_VERSION:
        raise FrameError(
            f"the matrix has format version {format_version}; expected 1 to {MATRIX_FORMAT_VERSION}"
        )
    sections = list(_split_sections(memoryview(data)[_HEADER.size :]))
    tile_sections = sections[1 + format_version :]
    if not (
        1 <= tile_row_count <= row_count <= tile_row_count * len(tile_sections)
        and len(sections[0]) == 4 * column_count
    ):
        raise FrameError(f"the matrix's sections do not match its shape ({row_count}, {column_count})")
    reader = SymbolReader(bytes(sections[1]))
    row_step_indices, row_classes, column_step_indices, column_classes = (
        reader.read((count,)).cumsum(dtype=np.int32)
        for count in (row_count, row_count, column_count, column_count)
    )
    reader.finish()
    row_stages, parents, coefficients = _decode_parents(
        bytes(sections[2]) if format_version > 1 else b"", row_count
    )
    grid = MatrixGrid(
        mean_row=np.frombuffer(sections[0], "<f4").astype(np.float32),
        row_step_indices=row_step_indices,
        column_step_indices=column_step_indices,
        tile_row_count=tile_row_count,
        row_stages=row_stages,
        parents=parents,
        coefficients=coefficients,
    )
    tiles = grid.list_tiles()
    if len(tiles) != len(tile_sections):
        raise FrameError(f"the matrix has {len(tile_sections)} tiles; expected {len(tiles)}")

    def decode_tiles() -> Iterator[tuple[np.ndarray, np.ndarray]]:
        for (rows, is_first), section in zip(tiles, tile_sections, strict=True):
            if is_first:
                states = np.zeros((len(rows), column_count), np.int8)
            states = states[: len(rows)]
            reader = SymbolReader(bytes(section))
            tile = 2 * reader.read(states.shape, *_select_models(row_classes[rows], column_classes, states))
            reader.finish()
            tile -= states & 1
            states = advance_states(states, tile.astype(np.int8))
            yield rows, tile

    return grid, decode_tiles()


def _encode_parents(grid: MatrixGrid) -> bytes:
    if not grid.row_stages.any():
        return b""
    writer = SymbolWriter()
    writer.write_uniform(grid.parents.shape[1], _PARENT_COUNT_RANGE)
    writer.write(grid.row_stages)
    writer.write_uniform(grid.parents[grid.row_stages != 0], grid.shape[0])
    writer.write(grid.coefficients[grid.row_stages != 0])
    return writer.finish()


def _decode_parents(section: bytes, row_count: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the rows' stages, parents and coefficients."""
    if not section:
        return (
            np.zeros(row_count, np.int32),
            np.zeros((row_count, 0), np.int32),
            np.zeros((row_count, 0), np.int32),
        )
    reader = SymbolReader(section)
    parent_count = int(reader.read_uniform(1, _PARENT_COUNT_RANGE)[0])
    row_stages = reader.read((row_count,))
    rows = np.flatnonzero(row_stages)
    shape = (len(rows), parent_count)
    parents, coefficients = np.zeros((2, row_count, parent_count), np.int32)
    parents[rows] = reader.read_uniform(len(rows) * parent_count, row_count).reshape(shape)
    coefficients[rows] = reader.read(shape)
    reader.finish()
    if (row_stages[parents[rows]] >= row_stages[rows, None]).any():
        raise FrameError("a row of the matrix has a parent that is not in an earlier stage")
    return row_stages, parents, coefficients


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
