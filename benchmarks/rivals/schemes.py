"""How each rival codes one tensor. `base` is the previous visit's decoded tensor, or None."""

import io
import math
from dataclasses import dataclass
from typing import Protocol

import numpy as np
import torch

from splittune.codec.error_bound import compute_row_samples, compute_sample_errors
from splittune.codec.half_precision import (
    count_half_precision_bytes,
    decode_half_precision,
    encode_half_precision,
)
from splittune.codec.interface import StepContext


class Scheme(Protocol):
    uses_reference: bool

    def encode(self, tensor: torch.Tensor, base: torch.Tensor | None, context: StepContext) -> bytes: ...

    def decode(
        self, stream: io.BytesIO, shape: tuple[int, int], base: torch.Tensor | None, context: StepContext
    ) -> torch.Tensor: ...


@dataclass(frozen=True)
class PerToken:
    """Each row on `2^bit_count` levels between its minimum and maximum. 16 bits is the baseline's format."""

    bit_count: int
    is_stochastic: bool = False
    """Unbiased rounding, which suits gradients."""
    uses_reference = False

    def encode(self, tensor: torch.Tensor, base: torch.Tensor | None, context: StepContext) -> bytes:
        if self.bit_count == 16:
            return encode_half_precision(tensor.numpy())
        minima, maxima = torch.aminmax(tensor, dim=1, keepdim=True)
        steps = ((maxima - minima) / (2**self.bit_count - 1)).clamp_min(1e-30)
        offsets = context.random_generator.random(tensor.shape, np.float32) if self.is_stochastic else 0.5
        levels = np.minimum(((tensor - minima) / steps).numpy() + offsets, 2**self.bit_count - 1)
        levels = levels.astype(np.uint16).ravel()
        planes = [np.packbits((levels >> index & 1).astype(bool)) for index in range(self.bit_count)]
        return b"".join(part.tobytes() for part in (torch.cat([minima, steps]).numpy(), *planes))

    def decode(
        self, stream: io.BytesIO, shape: tuple[int, int], base: torch.Tensor | None, context: StepContext
    ) -> torch.Tensor:
        if self.bit_count == 16:
            return torch.from_numpy(
                decode_half_precision(stream.read(count_half_precision_bytes(*shape)), *shape)
            )
        minima, steps = np.frombuffer(stream.read(8 * shape[0]), np.float32).reshape(2, shape[0], 1)
        levels = np.zeros(math.prod(shape), np.uint16)
        for index in range(self.bit_count):
            plane = np.frombuffer(stream.read(math.ceil(levels.size / 8)), np.uint8)
            levels |= np.unpackbits(plane, count=levels.size).astype(np.uint16) << index
        return torch.from_numpy(levels.reshape(shape) * steps + minima)


@dataclass(frozen=True)
class QuantizedChange:
    """AQ-SGD (arXiv 2206.01299): a precise first visit, then the quantized change since the previous one."""

    first_visit: PerToken
    change: PerToken
    uses_reference = True

    def encode(self, tensor: torch.Tensor, base: torch.Tensor | None, context: StepContext) -> bytes:
        if base is None:
            return self.first_visit.encode(tensor, None, context)
        return self.change.encode(tensor - base, None, context)

    def decode(
        self, stream: io.BytesIO, shape: tuple[int, int], base: torch.Tensor | None, context: StepContext
    ) -> torch.Tensor:
        if base is None:
            return self.first_visit.decode(stream, shape, None, context)
        return base + self.change.decode(stream, shape, None, context)


@dataclass(frozen=True)
class SkipUnchanged:
    """SplitCom's idea (arXiv 2602.10564): a sample within `threshold` of its reference is not sent again."""

    threshold: float
    """Relative error."""
    rows: PerToken
    uses_reference = True

    def encode(self, tensor: torch.Tensor, base: torch.Tensor | None, context: StepContext) -> bytes:
        if base is None:
            return self.rows.encode(tensor, None, context)
        is_sent = torch.from_numpy(
            compute_sample_errors(base.numpy(), tensor.numpy(), context.layout) > self.threshold
        )
        rows = self.rows.encode(tensor[self._select_rows(is_sent, context)], None, context)
        return np.packbits(is_sent.numpy()).tobytes() + rows

    def decode(
        self, stream: io.BytesIO, shape: tuple[int, int], base: torch.Tensor | None, context: StepContext
    ) -> torch.Tensor:
        if base is None:
            return self.rows.decode(stream, shape, None, context)
        sample_count = context.layout.sample_count
        flags = np.frombuffer(stream.read(math.ceil(sample_count / 8)), np.uint8)
        mask = self._select_rows(torch.from_numpy(np.unpackbits(flags, count=sample_count)).bool(), context)
        return base.index_put((mask,), self.rows.decode(stream, (int(mask.sum()), shape[1]), None, context))

    @staticmethod
    def _select_rows(is_sent: torch.Tensor, context: StepContext) -> torch.Tensor:
        return torch.cat([torch.tensor([True]), is_sent[compute_row_samples(context.layout)]])


@dataclass(frozen=True)
class FixedRank:
    """SplitLite (arXiv 2608.23018): quantized SVD factors of each sample's residual, at a fixed rank."""

    rank: int
    factors: PerToken
    first_visit: PerToken = PerToken(16)
    uses_reference = True

    def encode(self, tensor: torch.Tensor, base: torch.Tensor | None, context: StepContext) -> bytes:
        if base is None:
            return self.first_visit.encode(tensor, None, context)
        matrices = []
        for residual in (tensor - base)[1:].split(context.layout.sample_row_counts):
            if len(residual) <= self.rank:
                matrices.append(residual)
            else:
                left = torch.linalg.eigh((residual @ residual.T).double())[1][:, -self.rank :].T.float()
                matrices += [left, left @ residual]
        parts = (self.factors.encode(matrix, None, context) for matrix in matrices)
        return encode_half_precision(tensor[:1].numpy()) + b"".join(parts)

    def decode(
        self, stream: io.BytesIO, shape: tuple[int, int], base: torch.Tensor | None, context: StepContext
    ) -> torch.Tensor:
        if base is None:
            return self.first_visit.decode(stream, shape, None, context)
        residuals = [PerToken(16).decode(stream, (1, shape[1]), None, context) - base[:1]]
        for row_count in context.layout.sample_row_counts:
            if row_count <= self.rank:
                residuals.append(self.factors.decode(stream, (row_count, shape[1]), None, context))
            else:
                left = self.factors.decode(stream, (self.rank, row_count), None, context)
                residuals.append(left.T @ self.factors.decode(stream, (self.rank, shape[1]), None, context))
        return base + torch.cat(residuals)


@dataclass(frozen=True)
class Omitted:
    """Decodes to zeros. As the cut gradient, it freezes the phone's adapters."""

    uses_reference = False

    def encode(self, tensor: torch.Tensor, base: torch.Tensor | None, context: StepContext) -> bytes:
        return b""

    def decode(
        self, stream: io.BytesIO, shape: tuple[int, int], base: torch.Tensor | None, context: StepContext
    ) -> torch.Tensor:
        return torch.zeros(shape)
