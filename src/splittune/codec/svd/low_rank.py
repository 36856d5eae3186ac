"""Quantized truncated SVD of a residual. Only the encoder factorizes; the decoder multiplies integers."""

from dataclasses import dataclass

import numpy as np

from splittune.codec.entropy.coder import SymbolReader, SymbolWriter

_OVERSAMPLING = 8
_POWER_ITERATION_COUNT = 2
_GAIN_LEVELS_PER_OCTAVE = 4
_GAIN_LEVEL_COUNT = 128
_MAX_SYMBOL = 2**22


@dataclass(frozen=True)
class TruncatedSvd:
    """The leading singular values and right singular vectors of a matrix."""

    singular_values: np.ndarray
    """float32 [rank], descending."""
    right_vectors: np.ndarray
    """float32 [rank, column_count], with orthonormal rows."""


@dataclass(frozen=True)
class LowRankFactors:
    """The matrix `left @ diag(gains) @ right`, in units that the caller defines."""

    left: np.ndarray
    """int32 [row_count, rank]."""
    gain_levels: np.ndarray
    """int32 [rank]. Level `l` is the gain `(8 - l % 4) * 2^-(l // 4 + 3)`, which is at most 1."""
    right: np.ndarray
    """int32 [rank, column_count]."""

    @property
    def rank(self) -> int:
        return len(self.gain_levels)

    def multiply(self) -> np.ndarray:
        """Return float32 [row_count, column_count]."""
        return self.left.astype(np.float32) @ self.scale_right_factor()

    def scale_right_factor(self) -> np.ndarray:
        """Return float32 `diag(gains) @ right`."""
        return _scale_right_factor(self.right, self.gain_levels)


def compute_truncated_svd(matrix: np.ndarray, rank: int) -> TruncatedSvd:
    """Approximate the leading `rank` components of float32 `matrix` by seeded subspace iteration."""
    rank = min(rank, *matrix.shape)
    width = min(rank + _OVERSAMPLING, *matrix.shape)
    basis = np.random.default_rng(0).standard_normal((len(matrix), width), np.float32)
    for _ in range(_POWER_ITERATION_COUNT):
        basis = np.linalg.qr(matrix @ (basis.T @ matrix).T).Q
    projection = (basis.T @ matrix).astype(np.float64)
    energies, rotation = np.linalg.eigh(projection @ projection.T)
    singular_values = np.sqrt(np.maximum(energies[::-1][:rank], 0))
    right_vectors = rotation.T[::-1][:rank].copy() @ projection
    right_vectors /= np.maximum(np.linalg.norm(right_vectors, axis=1, keepdims=True), 1e-12)
    return TruncatedSvd(singular_values.astype(np.float32), right_vectors.astype(np.float32))


def quantize_factors(matrix: np.ndarray, svd: TruncatedSvd, rank: int) -> LowRankFactors:
    """Quantize `rank` components so that each factor adds the noise of rounding its own entries to integers.

    The caller sets the precision by dividing `matrix` by a quantization step before `compute_truncated_svd`.
    The left factor is fitted to the quantized right factor, which absorbs part of the latter's error.
    """
    singular_values = svd.singular_values[:rank].clip(1, _MAX_SYMBOL)
    gain_levels = np.rint(_GAIN_LEVELS_PER_OCTAVE * np.log2(singular_values)).astype(np.int32)
    right = np.rint(svd.right_vectors[:rank] / _compute_gains(gain_levels)[:, None]).astype(np.int32)
    basis = _scale_right_factor(right, gain_levels)
    gram = basis @ basis.T + 1e-3 * np.eye(len(basis))
    left = (matrix @ basis.T) @ np.linalg.inv(gram)
    return LowRankFactors(np.rint(left).clip(-_MAX_SYMBOL, _MAX_SYMBOL).astype(np.int32), gain_levels, right)


def write_factors(writer: SymbolWriter, factors: LowRankFactors) -> None:
    writer.write_uniform(factors.rank, min(len(factors.left), factors.right.shape[1]) + 1)
    writer.write_uniform(factors.gain_levels, _GAIN_LEVEL_COUNT)
    writer.write_matrix(factors.left)
    writer.write_matrix(factors.right)


def read_factors(reader: SymbolReader, row_count: int, column_count: int) -> LowRankFactors:
    rank = int(reader.read_uniform(1, min(row_count, column_count) + 1)[0])
    gain_levels = reader.read_uniform(rank, _GAIN_LEVEL_COUNT)
    left = reader.read_matrix((row_count, rank))
    return LowRankFactors(left, gain_levels, reader.read_matrix((rank, column_count)))


def _compute_gains(gain_levels: np.ndarray) -> np.ndarray:
    octaves, remainders = np.divmod(gain_levels, _GAIN_LEVELS_PER_OCTAVE)
    return np.ldexp((8 - remainders).astype(np.float32), -octaves - 3)


def _scale_right_factor(right: np.ndarray, gain_levels: np.ndarray) -> np.ndarray:
    return right.astype(np.float32) * _compute_gains(gain_levels)[:, None]
