"""Versions and digests of references: a hash chain over the links, rooted in the batch's identity."""

import functools
import hashlib
from collections.abc import Iterable
from dataclasses import dataclass

from splittune.codec.interface import Reference

DIGEST_BYTES = 16


@dataclass(frozen=True)
class ReferenceName:
    """What a step states about the reference that its frames were encoded against."""

    version: int
    digest: bytes


def _hash_parts(*parts: bytes) -> bytes:
    """SHA-256 over length-prefixed parts, truncated to `DIGEST_BYTES`."""
    hasher = hashlib.sha256()
    for part in parts:
        hasher.update(len(part).to_bytes(4, "little"))
        hasher.update(part)
    return hasher.digest()[:DIGEST_BYTES]


def compute_root_digest(run_id: bytes, profile_digest: bytes, phone_id: bytes, batch_id: bytes) -> bytes:
    """Return the digest of the empty reference, which is `Reference(digest=root_digest)`."""
    return _hash_parts(b"splittune reference v4", run_id, profile_digest, phone_id, batch_id)


def compute_chain_digest(digest: bytes, links: Iterable[bytes]) -> bytes:
    """Return the digest of a reference with `digest` after `links` are appended to it."""
    return functools.reduce(_hash_parts, links, digest)


def extend_reference(reference: Reference, link: bytes, derived: bytes) -> Reference:
    """Return the next version of `reference`."""
    return Reference((*reference.links, link), compute_chain_digest(reference.digest, [link]), derived)


def match_reference(reference: Reference | None, root_digest: bytes, name: ReferenceName) -> Reference | None:
    """Return the prefix of `reference` that has this name, or None.

    A phone that lost an acknowledgement names a proper prefix. Version 0 matches without a stored reference.
    """
    reference = reference or Reference()
    if not 0 <= name.version <= reference.version:
        return None
    links = reference.links[: name.version]
    if compute_chain_digest(root_digest, links) != name.digest:
        return None
    return Reference(links, name.digest, reference.derived if links else b"")
