"""Compact storage of a batch's `LabelTerm` in the shard's `Reference.derived`. It never crosses the link.

The layout is one byte for `is_plausible`, the mean row as float32, and a payload of the centered rows in the
head gradient's basis. As in a gradient, the BOS row is a sum over the samples.
"""

import numpy as np

from splittune.codec.calibrated.payload import serialize_payload
from splittune.codec.calibrated.tensor_coder import TensorCoder, UnrepresentableError
from splittune.codec.interface import LabelTerm


def pack_label_term(
    coder: TensorCoder,
    term: LabelTerm,
    noise_variance: float,
    min_rate: float,
    random_generator: np.random.Generator,
) -> bytes:
    mean_row = term.rows[1:].mean(axis=0)
    centered_rows = term.rows - mean_row
    centered_rows[0] -= (coder.layout.first_label_count - 1) * mean_row
    try:
        payload = coder.encode_layer(
            coder.basis.analyze(centered_rows),
            noise_variance,
            random_generator,
            is_unbiased=True,
            rotates_rows=True,
            min_rate=min_rate,
        )
    except UnrepresentableError:
        payload = coder.build_verbatim_payload(centered_rows)
    return bytes([term.is_plausible]) + mean_row.astype("<f4").tobytes() + serialize_payload(payload)


def unpack_label_term(coder: TensorCoder, derived: bytes) -> LabelTerm:
    mean_row = np.frombuffer(derived, "<f4", count=coder.shape[1], offset=1)
    payload = coder.parse(derived[1 + mean_row.nbytes :])
    rows = coder.decode(coder.sum_layers([payload]), payload)
    rows += mean_row
    rows[0] += (coder.layout.first_label_count - 1) * mean_row
    return LabelTerm(rows, bool(derived[0]))
