"""The stored assignment of a fleet's users to its phones."""

import fcntl
import hashlib
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS, replace_file
from splittune.simulation.population import Population


def register_assignment(directory: Path, run_id: bytes, population: Population) -> None:
    """Store each user's phones. Raise if they changed, since another phone would train the text again."""
    path = directory / f"assignment-{run_id.hex()}.json"
    directory.mkdir(parents=True, exist_ok=True)
    # The parts of a fleet may share `directory`.
    with (directory / "assignment.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            stored = msgspec.json.decode(path.read_bytes(), type=dict[str, str]) if path.exists() else {}
        except DECODE_ERRORS as error:
            raise ConfigurationError(f"{path} is damaged ({error}); restore or delete it") from None
        for user, phones in population.describe_assignment().items():
            stored_phones = stored.setdefault(hashlib.sha256(user.encode()).hexdigest()[:32], phones)
            if stored_phones != phones:
                raise ConfigurationError(
                    f"user {user!r} would move from {stored_phones[:80]} in {directory} to {phones[:80]}, "
                    "and be trained again; keep --phones and the order of the users in --data, "
                    "and add new users at its end"
                )
        replace_file(path, msgspec.json.encode(stored))
