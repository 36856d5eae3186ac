"""The contents of the blobs that hold versions and optimizer states."""

import numpy as np

from splittune.ledger.encoding import decode_value, encode_value
from splittune.ledger.events import StoredVersion
from splittune.ledger.records import AdapterVersion, Stream
from splittune.training.optimizer_state import OptimizerState


def encode_version(version: AdapterVersion) -> bytes:
    return encode_value((version.weights, version.canonical))


def decode_version(stream: Stream, stored: StoredVersion, blob: bytes) -> AdapterVersion:
    weights, canonical = decode_value(blob, tuple[np.ndarray, bytes])
    return AdapterVersion(
        stream=stream, number=stored.number, digest=stored.digest, weights=weights, canonical=canonical
    )


def encode_optimizer_vectors(state: OptimizerState) -> bytes:
    return encode_value((state.momentum, state.covariances))


def decode_optimizer_vectors(blob: bytes) -> tuple[np.ndarray, np.ndarray]:
    """Return the momentum and the covariances."""
    return decode_value(blob, tuple[np.ndarray, np.ndarray])
