"""Compact storage, in `Reference.derived`, of `expect_rows` at the hidden state that the phone received.

It saves the shard one of two products with the head on every later visit. The layout is the mean row as
float32, then a payload of the centered rows in the head gradient's basis. It never crosses the link.
"""

import numpy as np
import torch

from splittune.codec.calibrated.payload import serialize_payload
from splittune.codec.calibrated.tensor_coder import TensorCoder, UnrepresentableError


def pack_expected_rows(
    coder: TensorCoder, rows: torch.Tensor, noise_variance: float, random_generator: np.random.Generator
) -> bytes:
    """Return b"" if `rows` cannot be stored with that noise. They are then recomputed."""
    mean_row = rows.mean(dim=0).numpy()
    coefficients = coder.basis.analyze(rows.numpy() - mean_row)
    try:
        payload = coder.encode_keyframe(
            coefficients, noise_variance, random_generator, is_unbiased=True, rotates_rows=True
        )
    except UnrepresentableError:
        return b""
    return mean_row.astype("<f4").tobytes() + serialize_payload(payload)


def unpack_expected_rows(coder: TensorCoder, derived: bytes) -> torch.Tensor:
    mean_row = np.frombuffer(derived, "<f4", count=coder.shape[1]).astype(np.float32)
    return coder.decode([coder.parse(derived[mean_row.nbytes :])]) + torch.from_numpy(mean_row)
