"""The stored assignment of a fleet's users to its phones."""

import contextlib
import fcntl
import hashlib
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS, replace_file
from splittune.simulation.population import Population


@contextlib.contextmanager
def lock_assignment(directory: Path) -> Iterator[None]:
    """The parts of a fleet may share `directory`."""
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "assignment.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def register_assignment(directory: Path, run_id: bytes, population: Population) -> None:
    """Store each user's phones. Raise if they changed, since another phone would train the text again."""
    path = directory / f"assignment-{run_id.hex()}.json"
    with lock_assignment(directory):
        stored = _read_assignment(path)
        for user, phones in population.describe_assignment().items():
            stored_phones = stored.setdefault(_hash_user(user), phones)
            if stored_phones != phones:
                raise ConfigurationError(
                    f"user {user!r} would move from {stored_phones[:80]} in {directory} to {phones[:80]}, "
                    "and be trained again; keep --phones and the order of the users in --data, "
                    "and add new users at its end; with nights above 1, also keep each phone's message count"
                )
        replace_file(path, msgspec.json.encode(stored))


def list_assigned_phones(directory: Path, run_ids: Iterable[str]) -> set[int]:
    """Return the index of each phone that had a user in one of the runs."""
    assignments = (_read_assignment(directory / f"assignment-{run_id}.json") for run_id in run_ids)
    return {index for stored in assignments for phones in stored.values() for index in _parse_phones(phones)}


def require_same_owners(directory: Path, previous_run_ids: Iterable[str], population: Population) -> None:
    """Raise if a user changes phones, since a phone's revocation and phrase filter outlast its run."""
    for run_id in previous_run_ids:
        stored = _read_assignment(directory / f"assignment-{run_id}.json")
        stored_phones = {user: _parse_phones(description) for user, description in stored.items()}
        unowned_phones = set().union(*stored_phones.values())
        new_users = {}
        moved_users = []
        for user, description in population.describe_assignment().items():
            phones = _parse_phones(description)
            if (previous_phones := stored_phones.get(_hash_user(user))) is None:
                new_users[user] = phones
            elif previous_phones == phones:
                unowned_phones -= phones
            else:
                moved_users.append(user)
        moved_users += [user for user, phones in new_users.items() if phones & unowned_phones]
        if moved_users:
            raise ConfigurationError(
                f"user {moved_users[0]!r} would get other phones in {directory} than in an earlier run; keep "
                "--phones and the order of the users in --data, or pass a new --state-dir"
            )


def _parse_phones(description: str) -> set[int]:
    return set(map(int, re.findall(r"phone (\d+)", description)))


def _hash_user(user: str) -> str:
    return hashlib.sha256(user.encode()).hexdigest()[:32]


def _read_assignment(path: Path) -> dict[str, str]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, str]) if path.exists() else {}
    except DECODE_ERRORS as error:
        raise ConfigurationError(f"{path} is damaged ({error}); restore or delete it") from None
