"""The names of the shards' references in a cache store. They are in hexadecimal, and sorted by phone."""

import re
from typing import NamedTuple

_NAME_PATTERN = re.compile(r"[0-9a-f]+/[0-9a-f]{2}/([0-9a-f]{32})/([0-9a-f]{32})((?:[0-9a-f]{2})+)\.ref.*")


class ReferenceOwner(NamedTuple):
    phone_id: bytes
    run_id: bytes
    batch_id: bytes
    """Or the ID of a page."""


def build_phone_prefix(log_id: bytes, phone_id: bytes, run_id: bytes = b"") -> str:
    """The partition keeps the directory that a listing reads small."""
    return f"{log_id.hex()}/{phone_id[:1].hex()}/{phone_id.hex()}/{run_id.hex()}"


def build_reference_name(log_id: bytes, owner: ReferenceOwner) -> str:
    return f"{build_phone_prefix(log_id, owner.phone_id, owner.run_id)}{owner.batch_id.hex()}.ref"


def parse_reference_name(name: str) -> ReferenceOwner | None:
    """A partial file has the owner of its target. Return None for any other object."""
    match = _NAME_PATTERN.fullmatch(name)
    return ReferenceOwner(*map(bytes.fromhex, match.groups())) if match else None
