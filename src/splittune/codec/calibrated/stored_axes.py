"""The axes of a basis in each format version of the codec profile."""

from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.reflections import Reflections, read_reflections, write_reflections
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter


@dataclass(frozen=True)
class ReflectedAxes:
    """Format 2. The inverse of the axes is reflections, a scale for each column, and further reflections."""

    scales: np.ndarray
    """float32 [1, hidden_size]."""
    stream: bytes

    @classmethod
    def from_factors(cls, first: Reflections, scales: np.ndarray, second: Reflections) -> "ReflectedAxes":
        writer = SymbolWriter()
        write_reflections(writer, first)
        write_reflections(writer, second)
        return cls(scales.astype(np.float32)[None], writer.finish())

    def build_axes(self) -> np.ndarray:
        return self._multiply_factors(1 / self.scales).T

    def build_inverse(self) -> np.ndarray:
        return self._multiply_factors(self.scales)

    def _multiply_factors(self, scales: np.ndarray) -> np.ndarray:
        reader = SymbolReader(self.stream)
        size = scales.shape[1]
        matrix = np.eye(size, dtype=np.float32)
        read_reflections(reader, size).reflect_rows(matrix)
        matrix *= scales
        read_reflections(reader, size).reflect_rows(matrix)
        reader.finish()
        return matrix


@dataclass(frozen=True)
class DenseAxes:
    """Format 1, in runs that version 0.1.0 created: an integer matrix with row scales and column scales."""

    scales: np.ndarray
    """float32 [2, hidden_size]."""
    stream: bytes

    def build_axes(self) -> np.ndarray:
        row_scales, column_scales = self.scales
        reader = SymbolReader(self.stream)
        symbols = reader.read((len(row_scales), len(column_scales)))
        reader.finish()
        return symbols.astype(np.float32) * row_scales[:, None] * column_scales

    def build_inverse(self) -> np.ndarray:
        return np.linalg.inv(self.build_axes())
