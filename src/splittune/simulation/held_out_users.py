"""Selects the users that a simulation holds out, so that a user has one role in successive runs."""

import hashlib
from collections.abc import Collection
from pathlib import Path

from splittune.config.data import DataFileSettings
from splittune.errors import DataError
from splittune.phone.data.reader import HELD_OUT_SHARE, iterate_rows, require_two_users
from splittune.report.held_out import HELD_OUT_FILE_NAME, TRAINING_TEXT_PATH
from splittune.simulation.output_directory import IDENTITY_FILE_NAME


def select_held_out_users(users: Collection[str], directory: Path, initial_adapter: Path | None) -> set[str]:
    """Return about a tenth of `users`, and neither none nor all of them. Raises DataError.

    A user keeps the role from the simulation that `directory` resumes, or else from the one that wrote
    `initial_adapter`. Any other user's role depends only on the ID.
    """
    require_two_users(users)
    stored_users = _read_users(directory, HELD_OUT_FILE_NAME).intersection(users)
    if 0 < len(stored_users) < len(users):
        return stored_users
    trained_users: set[str] = set()
    earlier_users: set[str] = set()
    if initial_adapter is not None:
        earlier_directory = initial_adapter.resolve().parent
        trained_users = _read_users(earlier_directory, TRAINING_TEXT_PATH)
        earlier_users = _read_users(earlier_directory, HELD_OUT_FILE_NAME)
    candidates = sorted(
        set(users) - trained_users, key=lambda user: (user not in earlier_users, _hash_user(user))
    )
    if not candidates:
        raise DataError(
            f"the initial adapter {initial_adapter} was trained on every user of the data, so none can be "
            "held out for evaluation; pass --eval-data"
        )
    selected = [user for user in candidates if user in earlier_users or _hash_user(user) < HELD_OUT_SHARE]
    return set(selected[: len(users) - 1] or candidates[:1])


def _hash_user(user: str) -> float:
    """Return a value that is uniform from 0 to 1."""
    return int.from_bytes(hashlib.sha256(user.encode()).digest()[:8]) / 2**64


def _read_users(directory: Path, relative_path: Path | str) -> set[str]:
    """Return no user unless a simulation wrote the file."""
    path = directory / relative_path
    if not (path.is_file() and (directory / IDENTITY_FILE_NAME).is_file()):
        return set()
    return {row.user for row in iterate_rows(path, DataFileSettings())}
