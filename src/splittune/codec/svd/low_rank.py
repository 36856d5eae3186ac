"""Quantized truncated SVD of a residual. Only the encoder factorizes; the decoder multiplies integers."""

from dataclasses import dataclass

import numpy as np
import torch

from splittune.codec.entropy.coder import SymbolReader, SymbolWriter

_OVERSAMPLING = 8
_POWER_ITERATION_COUNT = 2
_GAIN_LEVELS_PER_OCTAVE = 4
_GAIN_LEVEL_COUNT = 128
_MAX_SYMBOL = 2**22


@dataclass(frozen=True)
class TruncatedSvd:
    """The leading singular values and right singular vectors of a matrix."""

    singular_values: torch.Tensor
    """float32 [rank], descending."""
    right_vectors: torch.Tensor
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

    def multiply(self) -> torch.Tensor:
        """Return float32 [row_count, column_count]."""
        return torch.from_numpy(self.left).float() @ self.scale_right_factor()

    def scale_right_factor(self) -> torch.Tensor:
        """Return float32 `diag(gains) @ right`."""
        return _scale_right_factor(self.right, self.gain_levels)


def compute_truncated_svd(matrix: torch.Tensor, rank: int) -> TruncatedSvd:
    """Approximate the leading `rank` components by subspace iteration. The result is deterministic.

    The products with `matrix` have its type, float32 or bfloat16.
    """
    rank = min(rank, *matrix.shape)
    width = min(rank + _OVERSAMPLING, *matrix.shape)
    basis = torch.randn(
        matrix.shape[0], width, generator=torch.Generator().manual_seed(0), dtype=torch.float32
    )
    for _ in range(_POWER_ITERATION_COUNT):
        basis = torch.linalg.qr((matrix @ (basis.T.to(matrix.dtype) @ matrix).T).float()).Q
    projection = (basis.T.to(matrix.dtype) @ matrix).double()
    energies, rotation = torch.linalg.eigh(projection @ projection.T)
    singular_values = energies.flip(0)[:rank].clamp_min(0).sqrt()
    right_vectors = torch.nn.functional.normalize(rotation.flip(1)[:, :rank].T @ projection, dim=1)
    return TruncatedSvd(singular_values.float(), right_vectors.float())


def quantize_factors(matrix: torch.Tensor, svd: TruncatedSvd, rank: int) -> LowRankFactors:
    """Quantize `rank` components so that each factor adds the noise of rounding its own entries to integers.

    The caller sets the precision by dividing `matrix` by a quantization step before `compute_truncated_svd`.
    The left factor is fitted to the quantized right factor, which absorbs part of the latter's error.
    """
    singular_values = svd.singular_values[:rank].clamp(1, _MAX_SYMBOL)
    gain_levels = torch.round(_GAIN_LEVELS_PER_OCTAVE * singular_values.log2()).int().numpy()
    right = torch.round(svd.right_vectors[:rank] / _compute_gains(gain_levels)[:, None]).int().numpy()
    basis = _scale_right_factor(right, gain_levels)
    gram = (basis @ basis.T).double() + 1e-3 * torch.eye(len(basis), dtype=torch.float32)
    left = torch.linalg.solve(gram, (matrix @ basis.T).double(), left=False)
    return LowRankFactors(left.round().clamp(-_MAX_SYMBOL, _MAX_SYMBOL).int().numpy(), gain_levels, right)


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


def _compute_gains(gain_levels: np.ndarray) -> torch.Tensor:
    octaves, remainders = np.divmod(gain_levels, _GAIN_LEVELS_PER_OCTAVE)
    return torch.from_numpy(np.ldexp((8 - remainders).astype(np.float32), -octaves - 3))


def _scale_right_factor(right: np.ndarray, gain_levels: np.ndarray) -> torch.Tensor:
    return torch.from_numpy(right).float() * _compute_gains(gain_levels)[:, None]
