"""A phone's encrypted references: `<owner ID>/<batch ID>.ref` in hexadecimal, within a byte budget."""

import contextlib
import errno
import os
from pathlib import Path

from splittune.codec.interface import Reference
from splittune.errors import ConfigurationError
from splittune.references.file_format import decrypt_reference, encrypt_reference

OWNER_ID = b"\0"
"""Stands for the phone's ID, so that a deletion does not depend on the enrolment record."""
MAX_FILE_BYTES = 1 << 30
BLOCK_BYTES = 4096
ENTRY_BYTES = 256
"""Charged for each name, to cover the growth of its directory."""
_DISK_FAILURE_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS)


class ReferenceCache:
    """Blocking. Nothing is synced. When full, it refuses new references, since each epoch reads them all."""

    def __init__(self, directory: Path, budget_bytes: int) -> None:
        self._directory = directory / OWNER_ID.hex()
        self._budget_bytes = budget_bytes - 2 * BLOCK_BYTES
        """Without the two directories."""
        try:
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        except OSError as error:
            if error.errno not in _DISK_FAILURE_ERRORS:
                raise ConfigurationError(f"cannot use {directory} for references: {error.strerror}") from None
        # A crash leaves a partial file, and the budget may be smaller than before.
        self._free_bytes = self._budget_bytes
        """A lower bound, which ignores deletions until a reference does not fit."""
        for name, byte_count in self._measure_files().items():
            if name.endswith(".ref") and byte_count <= self._free_bytes:
                self._free_bytes -= byte_count
            else:
                _delete_file(self._directory / name)

    def load_reference(self, batch_id: bytes, root_digest: bytes, key: bytes) -> Reference | None:
        """Return None if the reference is missing, corrupt or from another run."""
        try:
            with self._get_path(batch_id).open("rb", buffering=0) as file:
                content = file.read() if os.fstat(file.fileno()).st_size <= MAX_FILE_BYTES else b""
        except OSError:
            return None
        return decrypt_reference(content, OWNER_ID, batch_id, root_digest, key)

    def store_reference(self, batch_id: bytes, reference: Reference, key: bytes) -> bool:
        """Return whether the reference was stored. If not, the batch's older reference is deleted too."""
        content, path = encrypt_reference(reference, OWNER_ID, batch_id, key), self._get_path(batch_id)
        byte_count, temporary_path = _compute_cost(len(content)), path.with_suffix(".tmp")
        if byte_count > self._free_bytes:
            # An atomic replacement needs space for both versions, and the older one is obsolete.
            _delete_file(path)
            self._free_bytes = self._budget_bytes - sum(self._measure_files().values())
        if byte_count > self._free_bytes:
            return False
        self._free_bytes -= byte_count
        try:
            if not self._directory.is_dir():
                self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            temporary_path.write_bytes(content)
            temporary_path.replace(path)
        except OSError:
            _delete_file(temporary_path)
            _delete_file(path)
            return False
        return True

    def delete_reference(self, batch_id: bytes) -> None:
        _delete_file(self._get_path(batch_id))

    def _get_path(self, batch_id: bytes) -> Path:
        return self._directory / f"{batch_id.hex()}.ref"

    def _measure_files(self) -> dict[str, int]:
        sizes = {}
        with contextlib.suppress(OSError), os.scandir(self._directory) as entries:
            for entry in entries:
                with contextlib.suppress(OSError):
                    if entry.name.endswith((".ref", ".tmp")):
                        sizes[entry.name] = _compute_cost(entry.stat().st_size)
        return sizes


def _compute_cost(size_bytes: int) -> int:
    return -(-size_bytes // BLOCK_BYTES) * BLOCK_BYTES + ENTRY_BYTES


def _delete_file(path: Path) -> None:
    """Also delete its directory, if that is then empty."""
    with contextlib.suppress(OSError):
        path.unlink(missing_ok=True)
        path.parent.rmdir()
