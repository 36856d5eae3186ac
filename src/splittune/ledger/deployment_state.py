"""The state that outlives a run: which phones may take part, and which secrets are valid. No I/O."""

from typing import Any

import msgspec

from splittune.ledger import events
from splittune.ledger.events import DeploymentStatus, Member
from splittune.ledger.records import Revocation
from splittune.ledger.rotations import Rotation
from splittune.ledger.tables import Table


class DeploymentSummary(msgspec.Struct):
    """All but the tables."""

    rotations: tuple[Rotation, ...] = ()
    status: DeploymentStatus = DeploymentStatus()
    file_parts: dict[bytes, str] = {}
    """Blob names by the digest of their content."""
    metadata: dict[str, bytes] = {}
    revoked_count: int = 0
    """Without the withdrawn phones."""
    withdrawn_count: int = 0
    format_5_run_id: bytes = b""
    """The only run, while the log's last record has format 5."""


class DeploymentState:
    def __init__(self, summary: DeploymentSummary) -> None:
        self.summary = summary
        self.members = Table(Member)
        self.token_owners = Table(bytes)
        self._revocations = Table(tuple[bytes, bool])
        self.tables: dict[str, Table[Any]] = {
            "members": self.members,
            "token_owners": self.token_owners,
            "revocations": self._revocations,
        }

    @property
    def metadata(self) -> dict[str, bytes]:
        return self.summary.metadata

    @property
    def status(self) -> DeploymentStatus:
        return self.summary.status

    @property
    def revocation_count(self) -> int:
        return len(self._revocations)

    def get_revocation(self, index: int) -> Revocation:
        phone_id, is_revoked = self._revocations[index.to_bytes(4)]
        return Revocation(phone_id=phone_id, is_revoked=is_revoked)

    def change_member(self, event: events.MemberChanged) -> None:
        summary, member = self.summary, event.member
        previous = self.members.get(event.phone_id) or Member()
        if member.checkpoint < previous.checkpoint:
            member = msgspec.structs.replace(member, checkpoint=previous.checkpoint)
        if (member.is_revoked, member.is_withdrawn) != (previous.is_revoked, previous.is_withdrawn):
            for counted, sign in ((previous, -1), (member, 1)):
                summary.withdrawn_count += sign * counted.is_withdrawn
                summary.revoked_count += sign * (counted.is_revoked and not counted.is_withdrawn)
        self.members[event.phone_id] = member

    def apply_event(self, event: events.DeploymentEvent) -> list[str]:
        """Return the names of the blobs that the event makes obsolete."""
        summary = self.summary
        match event:
            case events.MemberChanged():
                self.change_member(event)
            case events.TokenAssigned(token_id, phone_id):
                self.token_owners[token_id] = phone_id
            case events.FilePartSaved(digest, blob_name):
                lost_name = summary.file_parts.pop(digest, None)
                if blob_name is not None:
                    summary.file_parts[digest] = blob_name
                return [lost_name] if lost_name else []
            case events.RevocationAdded(phone_id, is_revoked):
                self._revocations[self.revocation_count.to_bytes(4)] = (phone_id, is_revoked)
            case events.RotationAdded(rotation):
                summary.rotations += (rotation,)
            case events.StatusChanged(status):
                summary.status = status
            case events.MetadataWritten(key, None):
                summary.metadata.pop(key, None)
            case events.MetadataWritten(key, bytes(value)):
                summary.metadata[key] = value
        return []
