"""Erases text in a snapshot of format 2 that cannot be converted, because the storage is full."""

import hmac
import os
import secrets
from collections.abc import Sequence
from pathlib import Path

import msgspec

from splittune.phone.data.batches import encode_message
from splittune.phone.runtime import TextRuntime
from splittune.upgrade import phone_formats as formats


def erase_in_snapshot(directory: Path, data: bytes, texts: Sequence[str], runtime: TextRuntime) -> None:
    """Overwrite the snapshot `data` with a copy that has only the tokens of `texts`, and is no larger."""
    if formats.read_format_version(data) != 2:
        return
    encoded = (
        encode_message(text, runtime.tokenizer, runtime.spec, runtime.settings.samples) for text in texts
    )
    listed = "\n".join(map(_format_tokens, encoded))
    fields = msgspec.msgpack.decode(msgspec.msgpack.decode(data)["content"])
    is_changed = False
    for batch in fields.get("batches", ()):
        for segment in batch["segments"]:
            if segment[0] >= 0 and _format_tokens(segment) not in listed:
                # As in release 0.4.0, negative tokens keep the positions of the batch's marks.
                segment[:] = [-1] * len(segment)
                batch["reference_key"], is_changed = secrets.token_bytes(32), True
    if not is_changed:
        return
    content = msgspec.msgpack.encode(fields)
    envelope = {"format_version": 2, "checksum": hmac.digest(b"", content, "sha256"), "content": content}
    with (directory / formats.SNAPSHOT_FILE_NAME).open("r+b", buffering=0) as file:
        file.truncate(file.write(msgspec.msgpack.encode(envelope)))
        os.fsync(file.fileno())
    for name in (formats.REDO_FILE_NAME, f"{formats.SNAPSHOT_FILE_NAME}.partial"):
        (directory / name).unlink(missing_ok=True)


def _format_tokens(token_ids: Sequence[int]) -> str:
    return f" {' '.join(map(str, token_ids))} "
