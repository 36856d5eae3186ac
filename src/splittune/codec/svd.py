"""Codec `svd`: a 16-bit first visit, then quantized truncated SVD factors of the batch's stacked residual.

A residual payload is the BOS row at 16 bits, then one entropy-coded stream: each sample's quantization step,
the factors, and a dense remainder for the samples that the factors leave outside their error bound. The
residual's rows are divided by their sample's step, so that every sample is equally far from its bound.
"""

from dataclasses import dataclass

import numpy as np
import torch

from splittune.codec.entropy import SymbolReader, SymbolWriter
from splittune.codec.error_bound import (
    compute_row_samples,
    compute_sample_errors,
    compute_sample_norms,
    require_finite,
)
from splittune.codec.frames import build_frame, pack_link, split_frame, unpack_link
from splittune.codec.half_precision import (
    count_half_precision_bytes,
    decode_half_precision,
    encode_half_precision,
)
from splittune.codec.interface import StepContext, TensorKind
from splittune.codec.low_rank import (
    LowRankFactors,
    TruncatedSvd,
    compute_truncated_svd,
    quantize_factors,
    read_factors,
    write_factors,
)
from splittune.codec.uncompressed import HalfPrecisionAdapterCodec, UncompressedStepCoder
from splittune.config.codec import CodecSettings
from splittune.errors import FrameError
from splittune.model.batch import BatchLayout

_GRADIENT_KINDS = (TensorKind.HEAD_GRADIENT, TensorKind.CUT_GRADIENT)
_MAX_RANK_MULTIPLE = 4
_STEP_LEVELS_PER_OCTAVE = 8
_STEP_LEVEL_COUNT = 2000
_MIN_STEP_EXPONENT = -126
_BOUND_MARGIN = 0.995
"""Leaves room for a decoder whose processor rounds the product of the factors differently."""
_MAX_REFINEMENT_COUNT = 16
_MAX_SCALED_RESIDUAL = 2.0**16


@dataclass(frozen=True)
class _Residual:
    """The rows after BOS are `steps * (factors + remainder * remainder_steps)`."""

    step_levels: np.ndarray
    """int32 [sample_count]."""
    factors: LowRankFactors
    remainder_levels: np.ndarray
    """int32 [sample_count]: 0 for no remainder, else the step is `1 - (level - 1) / 16`."""
    remainder: np.ndarray
    """Integers, [rows of the samples that have a remainder, hidden_size]."""


def _compute_row_steps(step_levels: np.ndarray, row_samples: np.ndarray) -> torch.Tensor:
    octaves, remainders = np.divmod(step_levels, _STEP_LEVELS_PER_OCTAVE)
    steps = np.ldexp((1 + remainders / _STEP_LEVELS_PER_OCTAVE), octaves + _MIN_STEP_EXPONENT)
    return torch.from_numpy(steps[row_samples, None]).float()


def _select_step_levels(noise_norms: np.ndarray, value_counts: np.ndarray) -> np.ndarray:
    """Return the largest steps whose rounding noise, `step^2 / 12` a value, stays within `noise_norms`."""
    mantissas, exponents = np.frexp(np.maximum(noise_norms * np.sqrt(12 / value_counts), 1e-300))
    levels = _STEP_LEVELS_PER_OCTAVE * (exponents - 1 - _MIN_STEP_EXPONENT + 2 * mantissas - 1)
    return np.clip(levels, 0, _STEP_LEVEL_COUNT - 1).astype(np.int32)


def _select_remainder_rows(levels: np.ndarray, row_samples: np.ndarray) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the indexes of the rows that have a remainder, and their steps as a column."""
    row_levels = torch.from_numpy(levels[row_samples])
    rows = torch.nonzero(row_levels)[:, 0]
    return rows, 1 - (row_levels[rows, None] - 1) / _MAX_REFINEMENT_COUNT


def _select_rank(scaled: torch.Tensor, svd: TruncatedSvd) -> int:
    """Keep the components that cost fewer bits as factors than as part of a dense remainder.

    The rank is 0 for a few rows, where a right factor is as large as the rows themselves.
    """
    row_count, column_count = scaled.shape
    energies = svd.singular_values.double().square().numpy()
    total_energy = float(scaled.square().sum())
    ranks = np.arange(len(energies) + 1)
    # Gaussian rates at a rounding noise of 1/12 a value.
    component_bits = row_count * np.log2(1 + 17 * energies / row_count) + column_count * np.log2(
        1 + 17 * energies / column_count
    )
    remainder_energies = np.maximum(total_energy - np.concatenate([[0], np.cumsum(energies)]), 0)
    remainder_energies += ranks * (row_count + column_count) / 12
    noise_ratios = 12 * remainder_energies / scaled.numel()
    remainder_bits = np.where(noise_ratios > 0.9, scaled.numel() * np.log2(1 + 1.42 * noise_ratios), 0)
    bits = np.concatenate([[0], np.cumsum(component_bits)]) + remainder_bits
    return int(bits.argmin())


def _fit_residual(
    tensor: torch.Tensor, base: torch.Tensor, layout: BatchLayout, error_bound: float, initial_rank: int
) -> _Residual | None:
    """Return None if the residual is too large, relative to the tensor, to be worth coding."""
    row_samples = compute_row_samples(layout).numpy()
    value_counts = np.array(layout.sample_row_counts) * tensor.shape[1]
    allowed_norms = compute_sample_norms(tensor, layout).numpy() * error_bound * _BOUND_MARGIN**2
    step_levels = _select_step_levels(allowed_norms, value_counts)
    row_steps = _compute_row_steps(step_levels, row_samples)
    scaled = (tensor[1:] - base[1:]) / row_steps
    if not scaled.abs().max() < _MAX_SCALED_RESIDUAL:
        return None
    svd = compute_truncated_svd(scaled, _MAX_RANK_MULTIPLE * initial_rank)
    factors = quantize_factors(scaled, svd, _select_rank(scaled, svd))
    difference = scaled - factors.multiply()

    levels = np.zeros(layout.sample_count, np.int32)
    errors = difference.clone()
    for _ in range(_MAX_REFINEMENT_COUNT + 1):
        row_errors = (errors.square().sum(dim=1).double() * row_steps[:, 0].double().square()).numpy()
        is_violated = np.bincount(row_samples, row_errors) > allowed_norms**2
        if not is_violated.any():
            rows, steps = _select_remainder_rows(levels, row_samples)
            return _Residual(step_levels, factors, levels, torch.round(difference[rows] / steps).numpy())
        levels = np.minimum(levels + is_violated, _MAX_REFINEMENT_COUNT)
        rows, steps = _select_remainder_rows(levels * is_violated, row_samples)
        errors[rows] = difference[rows] - torch.round(difference[rows] / steps) * steps
    return None


def _apply_residual(
    base: torch.Tensor, bos_row: torch.Tensor, residual: _Residual, layout: BatchLayout
) -> torch.Tensor:
    row_samples = compute_row_samples(layout).numpy()
    rows, steps = _select_remainder_rows(residual.remainder_levels, row_samples)
    scaled = residual.factors.multiply().index_add_(0, rows, torch.from_numpy(residual.remainder) * steps)
    return torch.cat([bos_row, base[1:] + scaled * _compute_row_steps(residual.step_levels, row_samples)])


def _write_residual(residual: _Residual) -> bytes:
    writer = SymbolWriter()
    median_level = int(np.median(residual.step_levels))
    writer.write_uniform(median_level, _STEP_LEVEL_COUNT)
    writer.write(residual.step_levels - median_level)
    write_factors(writer, residual.factors)
    writer.write(residual.remainder_levels)
    writer.write_matrix(residual.remainder)
    return writer.finish()


def _read_residual(stream: bytes, layout: BatchLayout, hidden_size: int) -> _Residual:
    reader = SymbolReader(stream)
    step_levels = reader.read_uniform(1, _STEP_LEVEL_COUNT) + reader.read((layout.sample_count,))
    factors = read_factors(reader, layout.row_count - 1, hidden_size)
    remainder_levels = reader.read((layout.sample_count,))
    remainder_row_count = int(np.array(layout.sample_row_counts) @ (remainder_levels != 0))
    remainder = reader.read_matrix((remainder_row_count, hidden_size))
    reader.finish()
    if step_levels.min() < 0 or step_levels.max() >= _STEP_LEVEL_COUNT:
        raise FrameError(f"residual frame has a step level outside 0 to {_STEP_LEVEL_COUNT - 1}")
    return _Residual(step_levels, factors, remainder_levels, remainder)


class SvdStepCoder(UncompressedStepCoder):
    """A link holds the four frames of a visit. The reference is their replay from the last keyframe."""

    def __init__(
        self, context: StepContext, hidden_size: int, settings: CodecSettings, lora_rank: int
    ) -> None:
        super().__init__(context, hidden_size)
        self._lora_rank = lora_rank
        self._error_bounds = {
            TensorKind.CUT_ACTIVATION: min(settings.error_bound, settings.svd.activation_error_bound),
            TensorKind.FINAL_HIDDEN: settings.svd.hidden_error_bound,
            **dict.fromkeys(_GRADIENT_KINDS, settings.svd.gradient_error_bound),
        }

    def encode_payload(self, kind: TensorKind, tensor: torch.Tensor) -> tuple[bytes, torch.Tensor, bool]:
        if self.context.reference.version:
            layout, error_bound = self.context.layout, self._error_bounds[kind]
            base = self._replay_reference(kind)
            initial_rank = self._lora_rank * (4 if kind in _GRADIENT_KINDS else 2)
            residual = _fit_residual(tensor, base, layout, error_bound, initial_rank)
            if residual is not None:
                bos_payload = encode_half_precision(tensor[:1])
                payload = bos_payload + _write_residual(residual)
                bos_row = decode_half_precision(bos_payload, 1, self.shape[1])
                decoded = _apply_residual(base, bos_row, residual, layout)
                keyframe_bytes = len(build_frame(kind, b"")) + count_half_precision_bytes(*self.shape)
                if (
                    len(build_frame(kind, payload, self.context.reference)) < keyframe_bytes
                    and compute_sample_errors(decoded, tensor, layout).max() <= error_bound * _BOUND_MARGIN
                ):
                    return payload, decoded, False
        return super().encode_payload(kind, tensor)

    def decode_payload(self, kind: TensorKind, payload: bytes, is_keyframe: bool) -> torch.Tensor:
        if is_keyframe:
            return decode_half_precision(payload, *self.shape)
        tensor = self._decode_residual(self._replay_reference(kind), payload)
        require_finite(tensor, f"the decoded {kind.name}")
        return tensor

    def build_link(self) -> tuple[bytes, bytes]:
        return pack_link([self.frames[kind] for kind in TensorKind]), b""

    def _decode_residual(self, base: torch.Tensor, payload: bytes) -> torch.Tensor:
        layout, hidden_size = self.context.layout, self.shape[1]
        bos_bytes = count_half_precision_bytes(1, hidden_size)
        bos_row = decode_half_precision(payload[:bos_bytes], 1, hidden_size)
        return _apply_residual(
            base, bos_row, _read_residual(payload[bos_bytes:], layout, hidden_size), layout
        )

    def _replay_reference(self, kind: TensorKind) -> torch.Tensor:
        residual_payloads: list[bytes] = []
        for link in reversed(self.context.reference.links):
            header, payload = split_frame(unpack_link(link)[kind], kind)
            if header.is_keyframe:
                tensor = decode_half_precision(payload, *self.shape)
                for residual_payload in reversed(residual_payloads):
                    tensor = self._decode_residual(tensor, residual_payload)
                return tensor
            residual_payloads.append(payload)
        raise FrameError(f"the reference has no {kind.name} keyframe")


class SvdCodec:
    keeps_references = True

    def __init__(
        self, settings: CodecSettings, hidden_size: int, lora_rank: int, adapter_value_count: int
    ) -> None:
        self._settings = settings
        self._hidden_size = hidden_size
        self._lora_rank = lora_rank
        self.adapters = HalfPrecisionAdapterCodec(adapter_value_count)

    def open_step(self, context: StepContext) -> SvdStepCoder:
        return SvdStepCoder(context, self._hidden_size, self._settings, self._lora_rank)
