"""The frame format that all codecs share. Integers are little-endian.

    1 byte    format version (bits 4 to 7), reference flag (bit 3), kind (bits 0 to 2)
    2 bytes   with the flag: the reference's version, or 0 in a keyframe that uses the dictionary
    8 bytes   with the flag: prefix of the digest of that reference or dictionary
    ...       the codec's payload
    4 bytes   CRC-32 of all preceding bytes

A frame carries no tensor shape. The decoder takes it from the batch layout, so no frame can make it allocate.
"""

import enum
import struct
import zlib
from collections.abc import Sequence
from dataclasses import dataclass

from splittune.codec.interface import Dictionary, Reference, TensorKind
from splittune.errors import FrameError, ReferenceMismatchError

FORMAT_VERSION = 1
DIGEST_PREFIX_BYTES = 8
_REFERENCE_FLAG = 0x08
_REFERENCE_NAME = struct.Struct(f"<H{DIGEST_PREFIX_BYTES}s")
_UINT32 = struct.Struct("<I")


class AdapterKind(enum.IntEnum):
    """Frames of the `AdapterCodec`. The values follow those of `TensorKind`."""

    ADAPTER_GRADIENT = 4
    ADAPTER_SYNC = 5


FrameKind = TensorKind | AdapterKind
_KINDS: tuple[FrameKind, ...] = (*TensorKind, *AdapterKind)


@dataclass(frozen=True)
class FrameHeader:
    kind: FrameKind
    reference_version: int
    """0 in a keyframe."""
    digest_prefix: bytes
    """Empty in a keyframe that does not use the dictionary."""

    @property
    def is_keyframe(self) -> bool:
        return self.reference_version == 0


def get_max_frame_bytes(row_count: int, hidden_size: int) -> int:
    """Return a size that no codec's frame of a [row_count, hidden_size] tensor exceeds."""
    return 4 * row_count * hidden_size + 1024


def build_frame(kind: FrameKind, payload: bytes, reference: Reference | Dictionary | None = None) -> bytes:
    """Return a frame that names `reference`, or a plain keyframe if that is None or an empty reference."""
    first_byte = FORMAT_VERSION << 4 | kind
    if reference is None or (isinstance(reference, Reference) and reference.version == 0):
        header = bytes([first_byte])
    else:
        name = _REFERENCE_NAME.pack(reference.version, reference.digest)
        header = bytes([first_byte | _REFERENCE_FLAG]) + name
    return b"".join((header, payload, _UINT32.pack(zlib.crc32(payload, zlib.crc32(header)))))


def read_frame_header(frame: bytes) -> FrameHeader:
    """Parse the header. The checksum is not verified."""
    if len(frame) < 1 + _UINT32.size:
        raise FrameError(f"frame of {len(frame)} bytes is truncated")
    format_version = frame[0] >> 4
    kind_index = frame[0] & 0x07
    if format_version != FORMAT_VERSION:
        raise FrameError(f"frame format version is {format_version}; expected {FORMAT_VERSION}")
    if kind_index >= len(_KINDS):
        raise FrameError(f"frame kind {kind_index} is unknown")
    if not frame[0] & _REFERENCE_FLAG:
        return FrameHeader(_KINDS[kind_index], 0, b"")
    if len(frame) < 1 + _REFERENCE_NAME.size + _UINT32.size:
        raise FrameError(f"residual frame of {len(frame)} bytes is truncated")
    return FrameHeader(_KINDS[kind_index], *_REFERENCE_NAME.unpack_from(frame, 1))


def split_frame(frame: bytes, kind: FrameKind) -> tuple[FrameHeader, bytes]:
    """Verify checksum and kind, and return header and payload.

    Only for frames inside a link, which the reference digest covers. Received frames go to `open_frame`.
    """
    header = read_frame_header(frame)
    body = memoryview(frame)[: -_UINT32.size]
    if _UINT32.pack(zlib.crc32(body)) != frame[-_UINT32.size :]:
        raise FrameError(f"checksum of the {kind.name} frame does not match its {len(frame)} bytes")
    if header.kind != kind:
        raise FrameError(f"frame kind is {header.kind.name}; expected {kind.name}")
    return header, bytes(body[1 + _REFERENCE_NAME.size if header.digest_prefix else 1 :])


def open_frame(
    frame: bytes, kind: FrameKind, reference: Reference | None = None, dictionary: Dictionary | None = None
) -> tuple[FrameHeader, bytes]:
    """Like `split_frame`, but raise ReferenceMismatchError if it names another reference or dictionary."""
    header, payload = split_frame(frame, kind)
    held = dictionary if header.is_keyframe else reference or Reference()
    version, digest_prefix = 0, b""
    if held is not None:
        version, digest_prefix = (
            held.version,
            held.digest[:DIGEST_PREFIX_BYTES].ljust(DIGEST_PREFIX_BYTES, b"\0"),
        )
    if (header.reference_version, header.digest_prefix) != (version, digest_prefix):
        raise ReferenceMismatchError(
            f"{kind.name} frame names reference version {header.reference_version}, digest "
            f"{header.digest_prefix.hex()}; the decoder holds version {version}, digest {digest_prefix.hex()}"
        )
    return header, payload


def pack_link(frames: Sequence[bytes]) -> bytes:
    """Concatenate the frames of one visit, each after its 4-byte length."""
    return b"".join(part for frame in frames for part in (_UINT32.pack(len(frame)), frame))


def unpack_link(link: bytes) -> list[bytes]:
    """Invert `pack_link`."""
    frames = []
    offset = 0
    while offset < len(link):
        start = offset + _UINT32.size
        offset = start + int.from_bytes(link[offset:start], "little")
        if offset > len(link):
            raise FrameError(f"link of {len(link)} bytes is truncated; its frames need {offset}")
        frames.append(link[start:offset])
    return frames
