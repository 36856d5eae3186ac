"""The operator's record of revoked phones and replaced secrets, which outlasts a loss of the store.

Each record is an empty file, so concurrent or interrupted commands cannot damage another record.
"""

from collections.abc import Iterable
from pathlib import Path

from splittune.errors import ConfigurationError
from splittune.files import sync_directory
from splittune.run.directory import RunDirectory

PHONE_KIND = "phone"
"""The other kinds are values of `SecretKind`. A record of the signing key is a new salt, after its index."""


def record_revoked_values(run: RunDirectory, kind: str, values: Iterable[bytes]) -> None:
    """Call once the store has confirmed that `values` are invalid."""
    directory = run.revocation_records_path
    try:
        directory.parent.mkdir(mode=0o700, exist_ok=True)
        directory.mkdir(exist_ok=True)
        for value in values:
            (directory / f"{kind}-{value.hex()}").touch()
        sync_directory(directory)
        sync_directory(directory.parent)
    except OSError as error:
        raise ConfigurationError(
            f"the change is in effect, but cannot be recorded in {directory}: {error.strerror}; "
            "make that directory writable, and repeat the command"
        ) from None


def read_revoked_values(run: RunDirectory, kind: str) -> dict[str, Path]:
    """Return the path of each record by its hexadecimal value."""
    directory = run.revocation_records_path
    paths = sorted(directory.iterdir()) if directory.exists() else []
    return {path.name.removeprefix(f"{kind}-"): path for path in paths if path.name.startswith(f"{kind}-")}
