"""Compact storage, in `Reference.derived`, of the rows that the head correction cancels on every visit.

They never cross the link. The layout is the mean row as float32, then a payload of the centered rows in the
head gradient's basis. As in a gradient, the BOS row is a sum over the samples.
"""

import numpy as np

from splittune.codec.calibrated.payload import serialize_payload
from splittune.codec.calibrated.tensor_coder import TensorCoder, UnrepresentableError


def pack_derived_rows(
    coder: TensorCoder,
    rows: np.ndarray,
    noise_variance: float,
    min_rate: float,
    random_generator: np.random.Generator,
) -> bytes:
    """Return b"" if `rows` cannot be stored with that noise. They are then recomputed."""
    mean_row = rows[1:].mean(axis=0)
    centered_rows = rows - mean_row
    centered_rows[0] -= (coder.layout.first_label_count - 1) * mean_row
    coefficients = coder.basis.analyze(centered_rows)
    try:
        payload = coder.encode_layer(
            coefficients,
            noise_variance,
            random_generator,
            is_unbiased=True,
            rotates_rows=True,
            min_rate=min_rate,
        )
    except UnrepresentableError:
        return b""
    return mean_row.astype("<f4").tobytes() + serialize_payload(payload)


def unpack_derived_rows(coder: TensorCoder, derived: bytes) -> np.ndarray:
    mean_row = np.frombuffer(derived, "<f4", count=coder.shape[1])
    coefficients = coder.sum_layers([coder.parse(derived[mean_row.nbytes :])]).coefficients
    rows = coder.basis.synthesize(coefficients)
    rows += mean_row
    rows[0] += (coder.layout.first_label_count - 1) * mean_row
    return rows
