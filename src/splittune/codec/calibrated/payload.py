"""The payload of all four tensors: a sum of layers in calibrated coordinates, and samples at 16 bits.

The rows of a batch form segments: segment 0 is the BOS row, and segment `i + 1` is sample `i`.
"""

from dataclasses import dataclass, field, replace

import numpy as np

from splittune.codec.calibrated.matrix_code import (
    MatrixCode,
    RowStructure,
    add_decoded_matrix,
    read_matrix_code,
    write_matrix_code,
)
from splittune.codec.calibrated.reference_gains import ReferenceGains, read_gains, write_gains
from splittune.codec.calibrated.row_kernels import add_low_rank_matrix
from splittune.codec.calibrated.row_rotations import rotate_rows
from splittune.codec.calibrated.shrinkage import CLASS_COUNT, MAX_GAIN_LEVEL
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.half_precision import count_half_precision_bytes
from splittune.codec.levels import LEVELS_PER_OCTAVE, expand_levels
from splittune.codec.svd.low_rank import LowRankFactors, read_factors, write_factors
from splittune.errors import FrameError
from splittune.model.batch_layout import BatchLayout

MAX_LAYER_COUNT = 6
MAX_SCALE_LEVEL = 90 * LEVELS_PER_OCTAVE


@dataclass(frozen=True)
class Layer:
    """A matrix that is scaled segment by segment and added to the coefficients of some segments."""

    is_covered: np.ndarray
    """bool [segment_count]."""
    scale_levels: np.ndarray
    """int32 [covered segments]."""
    code: MatrixCode | LowRankFactors
    reuses_rotations: bool = False
    """Whether the matrix is in the rotated rows of the keyframe. It must then cover all segments."""


@dataclass(frozen=True)
class Payload:
    layers: list[Layer] = field(default_factory=list)
    is_verbatim: np.ndarray | None = None
    """bool [segment_count]: the segments that `verbatim_rows` replaces, in this frame only."""
    verbatim_rows: bytes = b""
    """A 16-bit payload in the model's coordinates."""
    gains: ReferenceGains | None = None
    """They scale the reference's coefficients before the layers are added."""
    class_gain_levels: np.ndarray | None = None
    """int32 [CLASS_COUNT]: the correction of the layers' shrinkage, in this frame only."""
    omits_mean: np.ndarray | None = None
    """bool [segment_count]: the samples to which the basis adds no mean, in this frame only."""


def count_segment_rows(layout: BatchLayout) -> np.ndarray:
    return np.array([1, *layout.sample_row_counts])


@dataclass
class LayerSum:
    """The coefficients after a keyframe's layers and those of the residuals that follow it.

    They are identical on every processor: no BLAS product and no fused operation takes part.
    """

    segment_row_counts: np.ndarray
    coefficients: np.ndarray
    keyframe: RowStructure | None = None
    """Of the first `MatrixCode` that covers all segments."""

    def add(self, layer: Layer) -> None:
        code = layer.code
        covers_all = layer.is_covered.all()
        rotations = np.zeros((0, 3), np.int32)
        if layer.reuses_rotations:
            if self.keyframe is None or not covers_all:
                raise FrameError("a layer reuses row rotations, but none apply to its rows")
            rotations = self.keyframe.rotations
        rows, scales = expand_row_scales(layer.is_covered, layer.scale_levels, self.segment_row_counts)
        if isinstance(code, MatrixCode):
            rotations = np.concatenate([rotations, code.rotations])
            add_decoded_matrix(replace(code, rotations=rotations), scales, rows, self.coefficients)
            if self.keyframe is None and covers_all:
                self.keyframe = code
        else:
            # Rotations and scales act on rows, so they apply to the left factor alone.
            covered_left = code.left.astype(np.float32, "C")
            rotate_rows(covered_left, rotations, True)
            left = np.zeros((len(self.coefficients), code.rank), np.float32)
            left[rows] = covered_left * scales[:, None]
            add_low_rank_matrix(self.coefficients, left, code.scale_right_factor())


def expand_row_scales(
    is_covered: np.ndarray, scale_levels: np.ndarray, segment_row_counts: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return the indexes of the covered segments' rows, and their float32 scales."""
    scales = np.repeat(expand_levels(scale_levels).astype(np.float32), segment_row_counts[is_covered])
    return np.flatnonzero(np.repeat(is_covered, segment_row_counts)), scales


def serialize_payload(payload: Payload) -> bytes:
    writer = SymbolWriter()
    writer.write_uniform(len(payload.layers), MAX_LAYER_COUNT + 1)
    for layer in payload.layers:
        writer.write(~layer.is_covered * 1)
        writer.write_differences(layer.scale_levels)
        writer.write_uniform(np.array([isinstance(layer.code, LowRankFactors), layer.reuses_rotations]), 2)
        if isinstance(layer.code, LowRankFactors):
            write_factors(writer, layer.code)
        else:
            write_matrix_code(writer, layer.code)
    writer.write_uniform(payload.is_verbatim is not None, 2)
    if payload.is_verbatim is not None:
        writer.write_uniform(payload.is_verbatim, 2)
        writer.write_uniform(np.frombuffer(payload.verbatim_rows, np.uint8), 256)
    writer.write_uniform(payload.gains is not None, 2)
    if payload.gains is not None:
        write_gains(writer, payload.gains)
    writer.write_uniform(payload.class_gain_levels is not None, 2)
    if payload.class_gain_levels is not None:
        writer.write_differences(payload.class_gain_levels)
    writer.write_uniform(payload.omits_mean is not None, 2)
    if payload.omits_mean is not None:
        writer.write_uniform(payload.omits_mean, 2)
    return writer.finish()


def parse_payload(stream: bytes, segment_row_counts: np.ndarray, hidden_size: int) -> Payload:
    reader = SymbolReader(stream)
    layer_count = int(reader.read_uniform(1, MAX_LAYER_COUNT + 1)[0])
    layers = [_read_layer(reader, segment_row_counts, hidden_size) for _ in range(layer_count)]
    is_verbatim = None
    verbatim_rows = b""
    if reader.read_uniform(1, 2)[0]:
        is_verbatim = reader.read_uniform(len(segment_row_counts), 2) > 0
        byte_count = count_half_precision_bytes(int(segment_row_counts @ is_verbatim), hidden_size)
        verbatim_rows = reader.read_uniform(byte_count, 256).astype(np.uint8).tobytes()
        if not verbatim_rows:
            raise FrameError("the payload announces 16-bit segments but names none")
    gains = read_gains(reader, int(segment_row_counts.sum())) if reader.read_uniform(1, 2)[0] else None
    class_gain_levels = None
    if reader.read_uniform(1, 2)[0]:
        class_gain_levels = reader.read_differences(CLASS_COUNT).clip(0, MAX_GAIN_LEVEL)
    omits_mean = reader.read_uniform(len(segment_row_counts), 2) > 0 if reader.read_uniform(1, 2)[0] else None
    reader.finish()
    return Payload(layers, is_verbatim, verbatim_rows, gains, class_gain_levels, omits_mean)


def _read_layer(reader: SymbolReader, segment_row_counts: np.ndarray, hidden_size: int) -> Layer:
    is_covered = reader.read((len(segment_row_counts),)) == 0
    if not is_covered.any():
        raise FrameError("a layer covers no segment")
    scale_levels = reader.read_differences(int(np.count_nonzero(is_covered)))
    if np.abs(scale_levels).max() > MAX_SCALE_LEVEL:
        raise FrameError(f"a scale level is outside {-MAX_SCALE_LEVEL} to {MAX_SCALE_LEVEL}")
    shape = (int(segment_row_counts @ is_covered), hidden_size)
    is_low_rank, reuses_rotations = reader.read_uniform(2, 2)
    code = read_factors(reader, *shape) if is_low_rank else read_matrix_code(reader, *shape)
    return Layer(is_covered, scale_levels, code, bool(reuses_rotations))
