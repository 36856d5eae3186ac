"""The rounded coefficients of a predicted cut activation. In the reference they replace its frame.

Later visits therefore need no dictionary. A snapshot never crosses the link: both sides compute it.
"""

import numpy as np

from splittune.codec.calibrated.matrix_code import read_row_structure, write_row_structure
from splittune.codec.calibrated.payload import Layer, LayerSum, expand_row_scales
from splittune.codec.calibrated.row_groups import build_group_rotations, read_labels, write_labels
from splittune.codec.calibrated.row_rotations import rotate_rows
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.entropy.tables import MAX_MAGNITUDE

_BAND_WIDTH = 256
"""The columns are coded in bands, which limits the temporary memory."""
_STEP = np.float32(0.75)
"""In deviations of the keyframe's noise, whose variance it raises by 4.7% in later visits."""


def serialize_snapshot(layer_sum: LayerSum, first_layer: Layer, group_labels: np.ndarray) -> bytes:
    scale_levels = np.full(len(first_layer.is_covered), first_layer.scale_levels.max())
    scale_levels[first_layer.is_covered] = first_layer.scale_levels
    writer = SymbolWriter()
    write_labels(writer, group_labels)
    writer.write_differences(scale_levels)
    writer.write_uniform(layer_sum.keyframe is not None, 2)
    if layer_sum.keyframe is not None:
        write_row_structure(writer, layer_sum.keyframe)
    steps, rotations = (
        _expand_steps(scale_levels, layer_sum.segment_row_counts),
        build_group_rotations(group_labels),
    )
    for start in range(0, layer_sum.coefficients.shape[1], _BAND_WIDTH):
        symbols = layer_sum.coefficients[:, start : start + _BAND_WIDTH] / steps
        rotate_rows(symbols, rotations, False)
        np.nan_to_num(symbols, copy=False).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE, out=symbols)
        writer.write_matrix(np.rint(symbols, out=symbols).astype(np.int32))
    return writer.finish()


def read_snapshot_groups(stream: bytes, row_count: int) -> np.ndarray:
    return read_labels(SymbolReader(stream), row_count)


def parse_snapshot(stream: bytes, segment_row_counts: np.ndarray, width: int) -> LayerSum:
    reader = SymbolReader(stream)
    shape = (int(segment_row_counts.sum()), width)
    group_labels = read_labels(reader, shape[0])
    steps = _expand_steps(reader.read_differences(len(segment_row_counts)), segment_row_counts)
    keyframe = read_row_structure(reader, *shape) if reader.read_uniform(1, 2)[0] else None
    coefficients = np.empty(shape, np.float32)
    for band in np.split(coefficients, range(_BAND_WIDTH, width, _BAND_WIDTH), axis=1):
        band[:] = reader.read_matrix(band.shape)
    reader.finish()
    rotate_rows(coefficients, build_group_rotations(group_labels), True)
    coefficients *= steps
    return LayerSum(segment_row_counts, coefficients, keyframe)


def _expand_steps(scale_levels: np.ndarray, segment_row_counts: np.ndarray) -> np.ndarray:
    is_covered = np.ones(len(scale_levels), bool)
    return _STEP * expand_row_scales(is_covered, scale_levels, segment_row_counts)[1][:, None]
