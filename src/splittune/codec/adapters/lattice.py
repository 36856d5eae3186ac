"""The compressed `AdapterCodec`: unbiased gradients, and versions whose canonical form is a lattice point.

The canonical form is one uint8 step level for each matrix, then an int16 symbol for each value. Level `l` is
the step `(2 + l % 2) * 2^(l // 2 - 64)`. A sync frame holds the levels and the difference between the symbols
and those of the base, rescaled in integer arithmetic. It is therefore exact from any older version.
"""

import math
import zlib
from collections.abc import Sequence

import numpy as np

from splittune.codec.adapters.column_prediction import read_predicted_columns, write_predicted_columns
from splittune.codec.adapters.gradient import (
    decode_adapter_gradient,
    encode_adapter_gradient,
    orient_matrices,
)
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.error_bound import require_finite
from splittune.codec.frames import AdapterKind, build_frame, open_frame
from splittune.codec.levels import expand_levels
from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT
from splittune.errors import FrameError

_LEVEL_COUNT = 256
_LEVEL_STEPS = expand_levels(np.arange(_LEVEL_COUNT) - 126, levels_per_octave=2)
_MAX_SYMBOL = 2**15 - 1
_MAX_LEVEL_DISTANCE = 32
"""A base whose step is further than this from the current one predicts nothing."""
_STEP_TOLERANCE = 1.4
"""A matrix keeps its step while that is within this factor of the target: a change costs every phone bits."""
_HYSTERESIS = 0.6
"""A symbol changes only once its weight is this many steps away, so it does not flip from round to round."""
_CHECKSUM_RANGE = 2**23
_MAX_NOISE_FACTOR = 8
"""Limits the gradient noise of a fleet in which all updates are small."""


class LatticeAdapterCodec:
    def __init__(
        self, shapes: Sequence[tuple[int, int]], gradient_noise_ratio: float = 1.0, weight_error: float = 0.14
    ) -> None:
        """`gradient_noise_ratio` is a ratio of energies, and `weight_error` a ratio of Frobenius norms."""
        self._shapes = tuple(shapes)
        self._value_counts = np.array([math.prod(shape) for shape in shapes])
        self._gradient_noise_ratio = gradient_noise_ratio
        self._weight_error = weight_error

    def encode_gradient(
        self,
        gradient: np.ndarray,
        random_generator: np.random.Generator,
        token_count: int = NOMINAL_STEP_TOKEN_COUNT,
    ) -> bytes:
        require_finite(gradient, "the adapter gradient")
        # A gradient's energy grows with its tokens, so a small update gets the absolute noise of a full one.
        noise_factor = min(max(NOMINAL_STEP_TOKEN_COUNT / token_count, 1), _MAX_NOISE_FACTOR)
        payload = encode_adapter_gradient(
            gradient, self._shapes, noise_factor * self._gradient_noise_ratio, random_generator
        )
        return build_frame(AdapterKind.ADAPTER_GRADIENT, payload)

    def decode_gradient(self, frame: bytes) -> np.ndarray:
        gradient = decode_adapter_gradient(open_frame(frame, AdapterKind.ADAPTER_GRADIENT)[1], self._shapes)
        require_finite(gradient, "the decoded adapter gradient")
        return gradient

    def quantize(self, weights: np.ndarray, previous: bytes | None) -> bytes:
        require_finite(weights, "the adapter weights")
        values = weights.astype(np.float64)
        starts = np.cumsum(self._value_counts) - self._value_counts
        mean_squares = np.add.reduceat(np.square(values), starts) / self._value_counts
        target_steps = np.maximum(self._weight_error * np.sqrt(12 * mean_squares), _LEVEL_STEPS[0])
        distances = np.abs(np.log(_LEVEL_STEPS / target_steps[:, None]))
        levels = distances.argmin(axis=1)
        previous_levels, previous_symbols = self._parse(previous)
        is_kept = distances[np.arange(len(levels)), previous_levels] <= math.log(_STEP_TOLERANCE)
        levels = np.where(is_kept, previous_levels, levels)

        scaled = values / np.repeat(_LEVEL_STEPS[levels], self._value_counts)
        predicted = self._rescale_symbols(previous_symbols, previous_levels, levels)
        symbols = np.rint(scaled)
        if previous is not None:
            symbols = np.where(np.abs(scaled - predicted) <= _HYSTERESIS, predicted, symbols)
        return self._serialize(levels, np.clip(symbols, -_MAX_SYMBOL, _MAX_SYMBOL))

    def dequantize(self, canonical: bytes) -> np.ndarray:
        levels, symbols = self._parse(canonical)
        return (symbols * np.repeat(_LEVEL_STEPS[levels], self._value_counts)).astype(np.float32)

    def encode_sync(self, canonical: bytes, base: bytes | None) -> bytes:
        levels, symbols = self._parse(canonical)
        base_levels, base_symbols = self._parse(base)
        predicted = self._rescale_symbols(base_symbols, base_levels, levels)
        writer = SymbolWriter()
        writer.write_uniform(zlib.crc32(canonical) % _CHECKSUM_RANGE, _CHECKSUM_RANGE)
        writer.write(levels - base_levels)
        write_predicted_columns(
            writer,
            orient_matrices(symbols - predicted, self._shapes),
            orient_matrices(predicted, self._shapes),
        )
        return build_frame(AdapterKind.ADAPTER_SYNC, writer.finish())

    def decode_sync(self, frame: bytes, base: bytes | None) -> bytes:
        base_levels, base_symbols = self._parse(base)
        reader = SymbolReader(open_frame(frame, AdapterKind.ADAPTER_SYNC)[1])
        checksum = reader.read_uniform(1, _CHECKSUM_RANGE)[0]
        levels = (base_levels + reader.read(base_levels.shape)) % _LEVEL_COUNT
        predicted = self._rescale_symbols(base_symbols, base_levels, levels)
        differences = np.zeros_like(predicted)
        read_predicted_columns(
            reader, orient_matrices(differences, self._shapes), orient_matrices(predicted, self._shapes)
        )
        reader.finish()
        canonical = self._serialize(levels, predicted + differences)
        if zlib.crc32(canonical) % _CHECKSUM_RANGE != checksum:
            raise FrameError("the ADAPTER_SYNC frame was encoded against another base version")
        return canonical

    def _rescale_symbols(self, symbols: np.ndarray, old_levels: np.ndarray, levels: np.ndarray) -> np.ndarray:
        """Return the nearest symbols on the new lattice. Ties round towards zero."""
        if np.array_equal(old_levels, levels):
            return symbols
        is_near = np.abs(old_levels - levels) <= _MAX_LEVEL_DISTANCE
        shifts = np.where(is_near, old_levels // 2 - levels // 2, 0)
        numerators = np.repeat(is_near * (2 + old_levels % 2) << np.maximum(shifts, 0), self._value_counts)
        denominators = np.repeat((2 + levels % 2) << np.maximum(-shifts, 0), self._value_counts)
        magnitudes = (2 * np.abs(symbols) * numerators + denominators - 1) // (2 * denominators)
        return np.sign(symbols) * np.minimum(magnitudes, _MAX_SYMBOL)

    def _parse(self, canonical: bytes | None) -> tuple[np.ndarray, np.ndarray]:
        """Return int64 levels and symbols. None stands for all zeros."""
        matrix_count = len(self._shapes)
        expected_bytes = matrix_count + 2 * int(self._value_counts.sum())
        canonical = bytes(expected_bytes) if canonical is None else canonical
        if len(canonical) != expected_bytes:
            raise FrameError(f"canonical adapters have {len(canonical)} bytes; expected {expected_bytes}")
        levels = np.frombuffer(canonical, np.uint8, matrix_count)
        return levels.astype(np.int64), np.frombuffer(canonical, "<i2", offset=matrix_count).astype(np.int64)

    @staticmethod
    def _serialize(levels: np.ndarray, symbols: np.ndarray) -> bytes:
        return levels.astype(np.uint8).tobytes() + symbols.astype("<i2").tobytes()
