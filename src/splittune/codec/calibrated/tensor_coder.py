"""Builds and applies the payloads of one tensor of one batch."""

from collections.abc import Iterable

import numpy as np

from splittune.codec.calibrated.basis import TensorBasis
from splittune.codec.calibrated.matrix_code import MAX_MAGNITUDE, encode_matrix, measure_noise_variance
from splittune.codec.calibrated.payload import (
    MAX_SCALE_LEVEL,
    Layer,
    LayerSum,
    Payload,
    count_segment_rows,
    expand_row_scales,
    parse_payload,
)
from splittune.codec.calibrated.row_kernels import compute_row_energies, divide_rows
from splittune.codec.calibrated.row_weighting import RowWeighting
from splittune.codec.calibrated.shrinkage import apply_class_gains
from splittune.codec.error_bound import require_finite
from splittune.codec.half_precision import decode_half_precision, encode_half_precision
from splittune.codec.levels import round_to_levels
from splittune.errors import FrameError
from splittune.model.batch_layout import BatchLayout

MIN_NOISE_VARIANCE = 2.0**-160
"""Above the square of the smallest scale that a layer can state."""
_MIN_NOISE_OVER_BOS_ENERGY = (16 / MAX_MAGNITUDE) ** 2


class UnrepresentableError(Exception):
    """The tensor's range exceeds that of a layer. The encoder sends it at 16 bits instead."""


class TensorCoder:
    def __init__(self, basis: TensorBasis, layout: BatchLayout) -> None:
        self.basis = basis
        self.layout = layout
        self.segment_row_counts = count_segment_rows(layout)
        self.shape = (layout.row_count, basis.means.shape[1])
        self.decoded_energy = 0.0
        """`compute_mean_energy` of the coefficients in the last call of `decode`."""

    def parse(self, stream: bytes) -> Payload:
        return parse_payload(stream, self.segment_row_counts, self.shape[1])

    def start_sum(self, predicted: np.ndarray | None = None) -> LayerSum:
        """Return the coefficients before a keyframe's layers. The result owns `predicted`."""
        return LayerSum(
            self.segment_row_counts, np.zeros(self.shape, np.float32) if predicted is None else predicted
        )

    def sum_layers(self, payloads: Iterable[Payload], start: LayerSum | None = None) -> LayerSum:
        """Add to `start` in place, or to zeros."""
        layer_sum = start or self.start_sum()
        for payload in payloads:
            if payload.gains is not None:
                payload.gains.scale_coefficients(layer_sum.coefficients)
            for layer in payload.layers:
                layer_sum.add(layer)
        return layer_sum

    def decode(
        self, layer_sum: LayerSum, payload: Payload, weighting: RowWeighting | None = None
    ) -> np.ndarray:
        """Return the tensor of `payload`, whose layers are the last in `layer_sum`, which is overwritten."""
        coefficients = layer_sum.coefficients
        if (gain_levels := payload.class_gain_levels) is not None:
            if layer_sum.keyframe is None:
                raise FrameError("the payload has class gains, but no matrix code covers all segments")
            apply_class_gains(coefficients, layer_sum.keyframe, gain_levels)
        if weighting:
            weighting.restore_rows(coefficients)
        self.decoded_energy = compute_mean_energy(coefficients)
        rows = self.basis.synthesize(coefficients, self.mark_centered_rows(payload.omits_mean))
        tensor = self.apply_verbatim_rows(rows, payload)
        require_finite(tensor, "the decoded tensor")
        return tensor

    def mark_centered_rows(self, omits_mean: np.ndarray | None) -> np.ndarray | bool:
        """Convert `Payload.omits_mean` to the basis's `is_centered`."""
        return True if omits_mean is None else np.repeat(~omits_mean, self.segment_row_counts)[:, None]

    def decode_verbatim_rows(self, payload: Payload) -> np.ndarray:
        row_count = int(self.segment_row_counts[payload.is_verbatim].sum())
        return decode_half_precision(payload.verbatim_rows, row_count, self.shape[1])

    def apply_verbatim_rows(self, rows: np.ndarray, payload: Payload) -> np.ndarray:
        if payload.is_verbatim is not None:
            rows[np.repeat(payload.is_verbatim, self.segment_row_counts)] = self.decode_verbatim_rows(payload)
        return rows

    def build_payload(self, layers: list[Layer], tensor: np.ndarray, is_verbatim: np.ndarray) -> Payload:
        if not is_verbatim.any():
            return Payload(layers)
        rows = tensor[np.repeat(is_verbatim, self.segment_row_counts)]
        return Payload(layers, is_verbatim, encode_half_precision(rows))

    def build_verbatim_payload(self, tensor: np.ndarray) -> Payload:
        return self.build_payload([], tensor, np.ones(len(self.segment_row_counts), bool))

    def scale_rows(
        self,
        coefficients: np.ndarray,
        noise_variances: np.ndarray,
        is_covered: np.ndarray,
        subtrahend: np.ndarray | None = None,
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the covered segments' scale levels and `coefficients - subtrahend` at noise variance 1."""
        deviations = np.sqrt(noise_variances[is_covered])
        if not (np.isfinite(deviations).all() and deviations.min() > 0):
            raise UnrepresentableError
        scale_levels = round_to_levels(deviations)
        if np.abs(scale_levels).max() > MAX_SCALE_LEVEL:
            raise UnrepresentableError
        rows, scales = expand_row_scales(is_covered, scale_levels, self.segment_row_counts)
        matrix, is_in_range = divide_rows(coefficients, subtrahend, rows, scales, MAX_MAGNITUDE)
        if not is_in_range:
            raise UnrepresentableError
        return scale_levels, matrix

    def limit_noise_variance(self, coefficients: np.ndarray, noise_variance: float, min_rate: float) -> float:
        """Return the noise of `encode_layer` with these arguments, unbiased and with rotations."""
        matrix = self._scale_all_rows(coefficients, noise_variance)[1]
        return noise_variance * measure_noise_variance(matrix, min_rate, self.basis.analysis_products)

    def _scale_all_rows(
        self, coefficients: np.ndarray, noise_variance: float
    ) -> tuple[np.ndarray, np.ndarray]:
        count = len(self.segment_row_counts)
        return self.scale_rows(coefficients, np.full(count, noise_variance), np.ones(count, bool))

    def encode_layer(
        self,
        coefficients: np.ndarray,
        noise_variance: float,
        random_generator: np.random.Generator,
        *,
        is_unbiased: bool,
        rotates_rows: bool,
        min_rate: float = 0.0,
    ) -> Payload:
        """Return one layer with the same noise target in all segments, and no error bound."""
        if not coefficients.any():
            return Payload()
        levels, matrix = self._scale_all_rows(coefficients, noise_variance)
        code = encode_matrix(
            matrix,
            random_generator,
            is_unbiased=is_unbiased,
            rotates_rows=rotates_rows,
            min_rate=min_rate,
            products=self.basis.analysis_products,
        )
        return Payload([Layer(np.ones(len(levels), bool), levels, code)])


def compute_noise_variance(coefficients: np.ndarray, relative_noise: float) -> float:
    """Return a target within the range of a layer, so that a vanishing tensor is never sent at 16 bits."""
    bos_energy = compute_row_energies(coefficients[:1], None)[0]
    variance = relative_noise**2 * compute_mean_energy(coefficients)
    return max(variance, _MIN_NOISE_OVER_BOS_ENERGY * bos_energy, MIN_NOISE_VARIANCE)


def compute_mean_energy(coefficients: np.ndarray) -> float:
    """Return the mean square without the BOS row, which in a gradient is a sum over the samples."""
    row_energies = compute_row_energies(coefficients, None)
    return (row_energies[1:].mean() or row_energies.mean()) / coefficients.shape[1]
