"""Adds layers to the cut activation until it meets the noise target and each sample its error bound."""

from dataclasses import replace

import numpy as np

from splittune.codec.calibrated.matrix_code import encode_matrix
from splittune.codec.calibrated.payload import MAX_LAYER_COUNT, Layer, LayerSum, Payload
from splittune.codec.calibrated.row_kernels import compute_row_energies
from splittune.codec.calibrated.row_rotations import rotate_rows
from splittune.codec.calibrated.shrinkage import apply_class_gains, fit_class_gains
from splittune.codec.calibrated.tensor_coder import MIN_NOISE_VARIANCE, TensorCoder
from splittune.codec.error_bound import BOUND_MARGIN
from splittune.codec.svd.low_rank import compute_truncated_svd, quantize_factors

_MAX_PREDICTION_ENERGY_RATIO = 16
"""Over a sample's energy. Cancelling a larger mean or reference takes more bits as the sample shrinks."""
_CORRECTION_FRACTION = 0.88
"""Share of a sample's allowed squared error at which the first correcting layer aims."""
_MAX_RANK = 32
_MIN_COMPONENT_ENERGY_RATIO = 3.0
"""A component is kept if its energy is this many times the largest that white noise would have."""
_SCALAR_STEP_VARIANCE = 16
"""The squared step of the low-rank factors, over the noise target."""
_MIN_LOW_RANK_NOISE_RATIO = 1.05
"""A layer misses its target by a few percent, which must not make the next visit add another."""
_MIN_DENSE_NOISE_RATIO = 1.2
"""A dense layer that would remove less noise than this ratio is not worth its side information."""
_MAX_REMAINDER_ENERGY_RATIO = 0.5
"""A keyframe replaces a residual whose dense part holds more than this share of the tensor's energy."""


class ActivationEncoder:
    """Encodes one visit. `_sum` is always what the decoder will hold."""

    def __init__(
        self,
        coder: TensorCoder,
        tensor: np.ndarray,
        error_bound: float,
        random_generator: np.random.Generator,
    ) -> None:
        self._coder = coder
        self._products = coder.basis.analysis_products
        self._tensor = tensor
        self._random_generator = random_generator
        self._sum: LayerSum
        self._layers: list[Layer] = []
        self._measured_variances: np.ndarray | None = None
        """Of `_sum`, or None if it has changed since they were measured."""
        self._value_counts = coder.segment_row_counts * coder.shape[1]

        self._energies = self._sum_segments(compute_row_energies(tensor, None))
        mean_energies = compute_row_energies(coder.basis.means, None)[1] * coder.segment_row_counts
        omits_mean = mean_energies > _MAX_PREDICTION_ENERGY_RATIO * self._energies
        self._omits_mean = omits_mean if omits_mean[1:].any() else None
        self._is_centered = coder.mark_centered_rows(self._omits_mean)
        self._target = coder.basis.analyze(tensor, self._is_centered)
        self._target_energies = self._sum_segments(compute_row_energies(self._target, None))
        self._allowed_errors = (error_bound * BOUND_MARGIN) ** 2 * self._energies
        self._allowed_errors[0] = np.inf
        min_errors = MIN_NOISE_VARIANCE * coder.basis.axis_energy * coder.segment_row_counts
        self._is_coded = self._allowed_errors > min_errors

    @property
    def target(self) -> np.ndarray:
        """The coefficients of the tensor."""
        return self._target

    def encode_keyframe(self, start: LayerSum, noise_variance: float) -> tuple[Payload, float]:
        """Add layers to `start`. Return the payload and the largest relative error of a sample."""
        self._sum = start
        self._layers = []
        self._measured_variances = None
        self._add_dense_layer(self._limit_noise(noise_variance), self._is_coded)
        return self._correct_shrinkage() or self._enforce_bound()

    def encode_residual(
        self, reference: LayerSum, low_rank_variance: float, noise_variance: float
    ) -> tuple[Payload, float] | None:
        """Like `encode_keyframe`, or None if a keyframe is cheaper. A close reference needs no layer.

        The low-rank layer, which follows the adapters' change, has the target `low_rank_variance`.
        """
        self._sum = reference
        self._layers = []
        self._measured_variances = None
        errors = self._measure_noise_variances() * self._value_counts
        if (self._is_coded & (errors > _MAX_PREDICTION_ENERGY_RATIO * self._target_energies))[1:].any():
            return None
        noise_variances = self._limit_noise(low_rank_variance)
        if self._average_coded(self._measure_noise_variances() / noise_variances) > _MIN_LOW_RANK_NOISE_RATIO:
            self._add_low_rank_layer(noise_variances)
            variances, noise_variances = self._measure_noise_variances(), self._limit_noise(noise_variance)
            if self._average_coded(variances / noise_variances) > _MIN_DENSE_NOISE_RATIO:
                remainder_energy = variances[1:] @ self._value_counts[1:]
                if remainder_energy > _MAX_REMAINDER_ENERGY_RATIO * self._target_energies[1:].sum():
                    return None
                self._add_dense_layer(noise_variances, self._is_coded)
        return self._correct_shrinkage() or self._enforce_bound()

    def _sum_segments(self, row_values: np.ndarray) -> np.ndarray:
        row_counts = self._coder.segment_row_counts
        return np.add.reduceat(row_values, np.cumsum(row_counts) - row_counts)

    def _limit_noise(self, noise_variance: float) -> np.ndarray:
        """Return each segment's target: `noise_variance`, or less if white noise would break the bound."""
        row_error_per_variance = self._coder.basis.axis_energy
        allowed = self._allowed_errors / (self._coder.segment_row_counts * row_error_per_variance)
        return np.minimum(noise_variance, allowed)

    def _measure_noise_variances(self) -> np.ndarray:
        if self._measured_variances is None:
            row_errors = compute_row_energies(self._target, self._sum.coefficients)
            self._measured_variances = self._sum_segments(row_errors) / self._value_counts
        return self._measured_variances

    def _average_coded(self, segment_values: np.ndarray) -> float:
        return float(np.average(segment_values[self._is_coded], weights=self._value_counts[self._is_coded]))

    def _append_layer(self, layer: Layer) -> None:
        self._layers.append(layer)
        self._sum.add(layer)
        self._measured_variances = None

    def _prepare_residual(
        self, noise_variances: np.ndarray, is_covered: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray, bool]:
        """Return the scale levels, the matrix to code, and whether it is in the keyframe's rotated rows."""
        levels, matrix = self._coder.scale_rows(
            self._target, noise_variances, is_covered, self._sum.coefficients
        )
        if self._sum.keyframe is None or not is_covered.all():
            return levels, matrix, False
        rotate_rows(matrix, self._sum.keyframe.rotations, False)
        return levels, matrix, True

    def _add_dense_layer(self, noise_variances: np.ndarray, is_covered: np.ndarray) -> None:
        levels, matrix, is_rotated = self._prepare_residual(noise_variances, is_covered)
        code = encode_matrix(
            matrix, self._random_generator, is_unbiased=False, rotates_rows=True, products=self._products
        )
        self._append_layer(Layer(is_covered, levels, code, is_rotated))

    def _add_low_rank_layer(self, noise_variances: np.ndarray) -> None:
        """Add the truncated SVD of the stacked residual, with the components that stand out of its noise."""
        levels, matrix, is_rotated = self._prepare_residual(
            _SCALAR_STEP_VARIANCE * noise_variances, self._is_coded
        )
        svd = compute_truncated_svd(matrix, min(_MAX_RANK, min(matrix.shape) // 8 + 1))
        energies = np.square(svd.singular_values, dtype=np.float64)
        bulk_variance = (compute_row_energies(matrix, None).sum() - float(energies.sum())) / matrix.size
        noise_edge = max(bulk_variance, 1 / _SCALAR_STEP_VARIANCE) * np.sqrt(matrix.shape).sum() ** 2
        rank = int((energies > _MIN_COMPONENT_ENERGY_RATIO * noise_edge).sum())
        if rank:
            self._append_layer(Layer(self._is_coded, levels, quantize_factors(matrix, svd, rank), is_rotated))

    def _measure_errors(self, coefficients: np.ndarray, is_selected: np.ndarray) -> np.ndarray:
        """Decode the selected samples, and return their squared errors."""
        basis = self._coder.basis
        rows = np.repeat(is_selected, self._coder.segment_row_counts)
        decoded = basis.synthesis.multiply_rows(coefficients[rows])
        np.add(
            decoded,
            basis.means[1],
            out=decoded,
            where=np.broadcast_to(self._is_centered, (len(rows), 1))[rows],
        )
        return self._sum_errors(decoded, is_selected)

    def _sum_errors(self, decoded: np.ndarray, is_selected: np.ndarray) -> np.ndarray:
        rows = np.repeat(is_selected, self._coder.segment_row_counts)
        row_errors = np.zeros(len(rows))
        row_errors[rows] = compute_row_energies(decoded, self._tensor[rows])
        return self._sum_segments(row_errors)[is_selected]

    def _build_result(self, errors: np.ndarray, is_verbatim: np.ndarray) -> tuple[Payload, float]:
        payload = self._coder.build_payload(self._layers, self._tensor, is_verbatim)
        payload = replace(payload, omits_mean=self._omits_mean)
        if is_verbatim.any():
            errors[is_verbatim] = self._sum_errors(self._coder.decode_verbatim_rows(payload), is_verbatim)
        return payload, float(np.sqrt(np.where(errors == 0, 0, errors / self._energies)[1:].max()))

    def _correct_shrinkage(self) -> tuple[Payload, float] | None:
        """Return the result with class gains, or None if a sample would then exceed the error bound."""
        keyframe = self._sum.keyframe
        if keyframe is None:
            return None
        is_measured = self._is_coded.copy()
        is_measured[0] = False
        errors = np.zeros(len(self._energies))
        gain_levels = fit_class_gains(self._target, self._sum.coefficients, keyframe)
        coefficients = self._sum.coefficients.copy()
        apply_class_gains(coefficients, keyframe, gain_levels)
        if is_measured.any():
            errors[is_measured] = self._measure_errors(coefficients, is_measured)
        if not (errors <= self._allowed_errors).all():
            return None
        payload, max_error = self._build_result(errors, ~self._is_coded)
        return replace(payload, class_gain_levels=gain_levels), max_error

    def _enforce_bound(self) -> tuple[Payload, float]:
        fraction = 1.0
        errors = np.zeros(len(self._energies))
        is_violated = self._is_coded.copy()
        is_violated[0] = False
        while True:
            if is_violated.any():
                errors[is_violated] = self._measure_errors(self._sum.coefficients, is_violated)
                is_violated = is_violated & ~(errors <= self._allowed_errors)
            if not is_violated.any() or len(self._layers) == MAX_LAYER_COUNT:
                return self._build_result(errors, is_violated | ~self._is_coded)
            # Each further layer aims lower, so that the loop ends before the layers run out.
            fraction *= _CORRECTION_FRACTION
            reductions = fraction * self._allowed_errors / errors
            self._add_dense_layer(self._measure_noise_variances() * reductions, is_violated)
