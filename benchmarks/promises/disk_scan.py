"""Searches files for messages, in the forms in which a program could store them, and for secrets."""

import base64
import contextlib
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.promises.json_lines import Row

PLANTED_MESSAGE = "Quixotic zebras vex my wizard at 4417 Jackdaw Lane"
"""Every phone trains on it."""
TOKEN_DTYPES = ("<u2", ">u2", "<i4", ">i4", "<i8", "<f4")
REFERENCE_PREFIX_BYTES = 32


def list_encodings(message: str, token_ids: list[int]) -> list[bytes]:
    """Serialized `token_ids` lack headers and brackets, so they match inside longer lists."""
    return [
        *(message.encode(encoding) for encoding in ("utf-8", "utf-16-le")),
        *(np.array(token_ids, dtype).tobytes() for dtype in TOKEN_DTYPES),
        *(separator.join(map(str, token_ids)).encode() for separator in (",", ", ")),
        b"".join(map(msgspec.msgpack.encode, token_ids)),
    ]


def list_key_encodings(key: bytes) -> list[bytes]:
    return [key, key.hex().encode(), base64.b64encode(key).rstrip(b"=")]


def contains_any(content: bytes, patterns: Sequence[bytes]) -> bool:
    return any(pattern in content for pattern in patterns)


def read_files(directory: Path, pattern: str = "*") -> Iterator[tuple[Path, bytes]]:
    # `Path.rglob` would raise if a subdirectory is deleted meanwhile.
    paths = [Path(parent, name) for parent, _, names in os.walk(directory) for name in names]
    for path in (path for path in paths if path.match(pattern) and path.is_file()):
        with contextlib.suppress(FileNotFoundError):
            yield path, path.read_bytes()


def scan_files(directory: Path, encodings: Sequence[bytes], secrets: Sequence[bytes]) -> Iterator[Row]:
    for path, content in read_files(directory):
        row: Row = {"path": str(path), "has_message": contains_any(content, encodings)}
        if path.suffix in (".log", ".jsonl"):
            row["has_secret"] = contains_any(content, secrets)
            row["has_traceback"] = b"Traceback (most recent call last)" in content
        if path.suffix == ".ref":
            row |= {"phone_id": path.parent.name, "run_id": path.name[:32]}
        yield row


def read_reference_prefixes(directory: Path) -> list[str]:
    return [content[:REFERENCE_PREFIX_BYTES].hex() for _, content in read_files(directory, "*.ref")]
