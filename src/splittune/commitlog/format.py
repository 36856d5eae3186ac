"""The names and contents of the log's objects.

    log/EPOCH-000000000000.claim            fences all lower epochs
    log/EPOCH-INDEX.entry                   written only after its predecessor of that epoch has committed
    snapshots/EPOCH-INDEX-RANDOM.NUMBER     a part of the state after that entry
    snapshots/EPOCH-INDEX-RANDOM.manifest   written after all parts
    blobs/INDEX-RANDOM                      INDEX is the last log index that its writer knew
    blobs/INDEX-pinnedRANDOM                retains the blobs and snapshots up to INDEX while it exists
    blobs/INDEX-uploadRANDOM                keeps the floor at INDEX for one pass, during a slow upload
    packs/LAST-FIRST-EPOCH                  the entries with these indices; EPOCH is that of the last
    packs/LAST-FIRST-EPOCH.partial          a second copy of the entries that do not fill a pack yet
    markers/EPOCH                           written before the commit that precedes the first partial pack

Names under `log/` sort by epoch and then by index, so one LIST shows both later entries and later claims.
"""

import hashlib
import re
import secrets
from typing import TypeVar

import msgspec

from splittune.errors import ConfigurationError

FORMAT_VERSION = 2
"""Version 1 had no packs. Its objects are still read."""
LOG_PREFIX = "log/"
SNAPSHOT_PREFIX = "snapshots/"
BLOB_PREFIX = "blobs/"
PACK_PREFIX = "packs/"
CLAIM_SUFFIX = ".claim"
ENTRY_SUFFIX = ".entry"
MANIFEST_SUFFIX = ".manifest"
PARTIAL_SUFFIX = ".partial"
PIN_MARKER = "-pinned"
UPLOAD_MARKER = "-upload"
NAME_PATTERN = re.compile(
    r"log/\d{10}-\w{16}-\d{12}\.(claim|entry)"
    r"|snapshots/\d{10}-\w{16}-\d{12}-\w{16}\.(\d{6}|manifest)"
    r"|blobs/\d{12}-\w{24}"
    r"|packs/\d{12}-\d{12}-\d{10}-\w{16}(\.partial)?"
)


class LogPosition(msgspec.Struct, frozen=True):
    """Identifies an entry, and through the hash chain all its predecessors."""

    index: int
    epoch: str
    digest: bytes


class StoredObject(msgspec.Struct, kw_only=True):
    format_version: int = FORMAT_VERSION


class Claim(StoredObject):
    address: str
    """Tells clients how to reach the claimant. The log does not interpret it."""
    committed_position: LogPosition | None
    """What the claimant knew to be committed. Readers cannot infer it once this claim exists."""


class Entry(StoredObject):
    index: int
    epoch: str
    parent: LogPosition | None
    epoch_parent: LogPosition | None
    """The parent of the first entry of this epoch."""
    publication_index: int | None
    """The index of the entry that completed the log's creation, or None before that."""
    blob_floor_index: int
    """No later entry adds a blob whose name has a lower index, unless it is still live."""
    replay_size_bytes: int
    """The size of the entries between the last snapshot and this one."""
    snapshot_size_bytes: int
    packed_count: int = 0
    """The entries with a lower index are in packs."""
    recovery_epoch: str = ""
    """The epoch of the last recovery, which gave up every other history."""
    acknowledged_index: int | None = None
    """Of the last entry on which an acknowledgement rests. None stands for this one."""
    blob_changes: dict[str, bool] = {}
    """True adds a blob or a pack to the live set, and False removes it."""
    loss_changes: dict[str, bool] = {}
    """The same for the set of live objects that no store has intact."""
    records: list[bytes] = []

    def get_acknowledged_index(self) -> int:
        return self.index if self.acknowledged_index is None else self.acknowledged_index

    @property
    def first_epoch_index(self) -> int:
        return self.epoch_parent.index + 1 if self.epoch_parent else 0


class EncodedEntry:
    """An entry with the bytes that its digest covers."""

    def __init__(self, entry: Entry, content: bytes | None = None) -> None:
        self.entry = entry
        self.content = content or msgspec.msgpack.encode(entry)
        self.name = format_entry_name(entry.epoch, entry.index)
        self.position = LogPosition(entry.index, entry.epoch, hashlib.sha256(self.content).digest())


Stored = TypeVar("Stored", bound=StoredObject)


def decode_object(name: str, content: bytes, object_type: type[Stored]) -> Stored:
    version = msgspec.msgpack.decode(content, type=StoredObject).format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise ConfigurationError(
            f"the object {name} has format version {version}, and this release reads version "
            f"{FORMAT_VERSION}; use the release that wrote the store"
        )
    return msgspec.msgpack.decode(content, type=object_type)


def create_epoch(highest_epoch: str) -> str:
    """Return a unique epoch above `highest_epoch`, which is empty for a new log."""
    return f"{int(highest_epoch.partition('-')[0] or 0) + 1:010}-{secrets.token_hex(8)}"


def format_claim_name(epoch: str) -> str:
    return f"{LOG_PREFIX}{epoch}-{0:012}{CLAIM_SUFFIX}"


def format_marker_name(epoch: str) -> str:
    return f"markers/{epoch}"


def format_entry_name(epoch: str, index: int) -> str:
    return f"{LOG_PREFIX}{epoch}-{index:012}{ENTRY_SUFFIX}"


def format_listing_start(position: LogPosition | None) -> str:
    """Return the `start_after` of a listing that begins with the entry at `position`."""
    return format_entry_name(position.epoch, position.index).removesuffix(ENTRY_SUFFIX) if position else ""


def create_snapshot_stem(position: LogPosition) -> str:
    return f"{SNAPSHOT_PREFIX}{position.epoch}-{position.index:012}-{secrets.token_hex(8)}"


def create_blob_name(position_index: int) -> str:
    return f"{BLOB_PREFIX}{position_index:012}-{secrets.token_hex(12)}"


def create_pin_name(index: int, marker: str = PIN_MARKER) -> str:
    return f"{BLOB_PREFIX}{index:012}{marker}{secrets.token_hex(9)}"


def format_pack_name(indices: range, last_epoch: str) -> str:
    return f"{PACK_PREFIX}{indices[-1]:012}-{indices[0]:012}-{last_epoch}"


def parse_pack_indices(name: str) -> range:
    last_index, first_index, _ = name.removeprefix(PACK_PREFIX).split("-", 2)
    return range(int(first_index), int(last_index) + 1)


def parse_pack_epoch(name: str) -> str:
    return name.split("-", 2)[2].removesuffix(PARTIAL_SUFFIX)


def parse_last_entry_name(pack_name: str) -> str:
    return format_entry_name(parse_pack_epoch(pack_name), parse_pack_indices(pack_name)[-1])


def parse_epoch(name: str) -> str:
    """Return the epoch in the name of a claim, an entry or a snapshot."""
    return "-".join(name.partition("/")[2].split("-")[:2])


def find_history_epoch(name: str) -> str:
    """Return the epoch of an entry, a pack or a snapshot, or "" for any other name."""
    match = re.search(r"(?<!\d)\d{10}-\w{16}", name)
    return match[0] if match and not name.endswith(CLAIM_SUFFIX) else ""


def parse_index(name: str) -> int:
    """Return the index in the name of an entry or a snapshot."""
    return int(name.split("-")[2].removesuffix(ENTRY_SUFFIX))


def parse_position(name: str) -> LogPosition:
    """Return the position in the name of an entry, without its digest."""
    return LogPosition(parse_index(name), parse_epoch(name), b"")


def parse_blob_index(name: str) -> int:
    return int(name.removeprefix(BLOB_PREFIX).partition("-")[0])
