"""The codec profile and its binary format: a header, then one entropy-coded stream for each tensor kind."""

import struct
import zlib
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.basis import StoredAxes, TensorBasis
from splittune.codec.calibrated.stored_axes import DenseAxes, ReflectedAxes
from splittune.codec.frames import pack_link, unpack_link
from splittune.codec.interface import TensorKind
from splittune.codec.products import NUMPY_PRODUCTS, Products
from splittune.errors import FrameError

PROFILE_FORMAT_VERSION = 2
_AXES_BY_FORMAT_VERSION: dict[int, Callable[[np.ndarray, bytes], StoredAxes]] = {
    1: DenseAxes,
    2: ReflectedAxes,
}
_MAGIC = b"STCP"
_HEADER = struct.Struct("<4sBxII")
"""Magic, format version, an unused byte, hidden size, CRC-32 of the rest."""


@dataclass(frozen=True, kw_only=True)
class StoredBasis:
    """The part of a `TensorBasis` that a profile holds."""

    means: np.ndarray
    bos_scale: float
    sensitivity: float
    axes: ReflectedAxes


@dataclass(frozen=True)
class Profile:
    bases: dict[TensorKind, TensorBasis]


def serialize_profile(bases: dict[TensorKind, StoredBasis]) -> bytes:
    sections = []
    for kind in TensorKind:
        basis = bases[kind]
        scalars = [basis.bos_scale, basis.sensitivity]
        vectors = np.concatenate([scalars, *basis.means, *basis.axes.scales])
        sections += [vectors.astype("<f4").tobytes(), basis.axes.stream]
    body = pack_link(sections)
    hidden_size = bases[TensorKind.CUT_ACTIVATION].means.shape[1]
    header = (_MAGIC, PROFILE_FORMAT_VERSION, hidden_size, zlib.crc32(body))
    return _HEADER.pack(*header) + body


def validate_profile(data: bytes, hidden_size: int) -> None:
    """Raise FrameError unless `data` is an intact profile of this format version and `hidden_size`."""
    if len(data) < _HEADER.size or not data.startswith(_MAGIC):
        raise FrameError(f"the codec profile ({len(data)} bytes) is not one of the calibrated codec")
    _, format_version, stored_hidden_size, checksum = _HEADER.unpack_from(data)
    if format_version not in _AXES_BY_FORMAT_VERSION:
        raise FrameError(
            f"codec profile format is {format_version}; expected at most {PROFILE_FORMAT_VERSION}"
        )
    if stored_hidden_size != hidden_size:
        raise FrameError(f"codec profile has hidden size {stored_hidden_size}; expected {hidden_size}")
    if checksum != zlib.crc32(memoryview(data)[_HEADER.size :]):
        raise FrameError("the codec profile does not match its checksum")


def parse_profile(data: bytes, hidden_size: int, products: Products = NUMPY_PRODUCTS) -> Profile:
    validate_profile(data, hidden_size)
    sections = unpack_link(data[_HEADER.size :])
    create_axes = _AXES_BY_FORMAT_VERSION[_HEADER.unpack_from(data)[1]]
    bases = {}
    for kind in TensorKind:
        values = np.frombuffer(sections[2 * kind], "<f4").astype(np.float32)
        vectors = values[2:].reshape(-1, hidden_size)
        # The error bound is checked on the synthesized cut activation, so both sides must agree on it.
        # Rounding would give the hidden state full rank, and `factor_rows` could not shorten the head.
        is_exact = kind in (TensorKind.CUT_ACTIVATION, TensorKind.FINAL_HIDDEN)
        synthesis_products = products.require_float32() if is_exact else products
        bases[kind] = TensorBasis(
            name=kind.name.lower(),
            means=vectors[:2],
            bos_scale=float(values[0]),
            sensitivity=float(values[1]),
            stored_axes=create_axes(vectors[2:], sections[2 * kind + 1]),
            analysis_products=products,
            synthesis_products=synthesis_products,
        )
    return Profile(bases)
