"""The frames of an evaluation. They are the same for every codec, and precise enough not to bias it.

The training codecs send the final hidden state far too coarsely for that (journal/federated-evaluation.md).
"""

import math
from typing import TYPE_CHECKING

import numpy as np

from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.error_bound import require_finite
from splittune.codec.half_precision import (
    count_half_precision_bytes,
    decode_half_precision,
    encode_half_precision,
)

if TYPE_CHECKING:
    from splittune.model.spec import AdapterLayout

ACTIVATION_STEP = 0.35
"""In median absolute deviations. It gives an error of 7% of a normal column's standard deviation."""
ADAPTER_STEP = 0.15
"""In units of a matrix's root mean square, which gives an error of 4%."""
_MAX_SYMBOL = 2**14
_MIN_STEP = 1e-20
_HEADER_ROW_COUNT = 3


@np.errstate(all="ignore")
def encode_activation(tensor: np.ndarray) -> bytes:
    """Encode a [row_count, hidden_size] tensor: the BOS row, each column's centre and step, and symbols."""
    require_finite(tensor, "the activation")
    rows = tensor[1:]
    columns = rows.T.copy()
    centres = _select_lower_medians(columns)
    max_magnitudes = np.abs(columns).max(axis=1)
    # Medians ignore the few rows with huge values. Columns of large scale carry less than their energy.
    scales = _select_lower_medians(np.abs(columns - centres[:, None]))
    steps = ACTIVATION_STEP * np.sqrt(scales * _select_lower_medians(scales.copy()))
    steps = np.maximum(steps, max_magnitudes / _MAX_SYMBOL)
    steps = np.maximum(steps, max(float(steps.max()) / _MAX_SYMBOL, _MIN_STEP))
    header = encode_half_precision(np.stack([tensor[0], centres, steps]))
    _, centres, steps = decode_half_precision(header, _HEADER_ROW_COUNT, tensor.shape[1])
    writer = SymbolWriter()
    writer.write_matrix(np.rint((rows - centres) / steps))
    return header + writer.finish()


@np.errstate(all="ignore")
def decode_activation(frame: bytes, row_count: int, hidden_size: int) -> np.ndarray:
    header_bytes = count_half_precision_bytes(_HEADER_ROW_COUNT, hidden_size)
    first_row, centres, steps = decode_half_precision(frame[:header_bytes], _HEADER_ROW_COUNT, hidden_size)
    reader = SymbolReader(frame[header_bytes:])
    symbols = reader.read_matrix((row_count - 1, hidden_size))
    reader.finish()
    tensor = np.concatenate([first_row[None], symbols.astype(np.float32) * steps + centres])
    require_finite(tensor, "the decoded activation")
    return tensor


def encode_adapters(weights: np.ndarray, layout: "AdapterLayout") -> bytes:
    """Encode one side's adapters: the step of each matrix, and then each matrix's symbols."""
    *matrices, excess = np.split(weights, np.cumsum([math.prod(shape) for shape in layout.shapes]))
    assert not len(excess), f"weights has {len(weights)} values; expected {layout.value_count}"
    scales = np.sqrt([np.square(matrix, dtype=np.float64).mean() for matrix in matrices])
    header = encode_half_precision(np.maximum(ADAPTER_STEP * scales, _MIN_STEP).astype(np.float32)[:, None])
    steps = decode_half_precision(header, len(matrices), 1)
    writer = SymbolWriter()
    for matrix, shape, step in zip(matrices, layout.shapes, steps, strict=True):
        writer.write(np.rint(matrix.reshape(shape) / step))
    return header + writer.finish()


@np.errstate(all="ignore")
def decode_adapters(frame: bytes, layout: "AdapterLayout") -> np.ndarray:
    header_bytes = count_half_precision_bytes(len(layout.shapes), 1)
    steps = decode_half_precision(frame[:header_bytes], len(layout.shapes), 1)
    reader = SymbolReader(frame[header_bytes:])
    symbols = [reader.read(shape).astype(np.float32).ravel() for shape in layout.shapes]
    reader.finish()
    return np.concatenate([values * step for values, step in zip(symbols, steps, strict=True)])


def _select_lower_medians(values: np.ndarray) -> np.ndarray:
    """Return the lower median along the last axis, whose order it changes in place."""
    index = (values.shape[-1] - 1) // 2
    values.partition(index)
    return values[..., index].copy()
