"""The stored assignment of a fleet's users to its phones (journal/fleet-assignment.md).

A user keeps the same phones for the life of the state directory, and a phone never gains a user.
"""

import contextlib
import fcntl
import hashlib
import itertools
import logging
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS, replace_file
from splittune.phone.session.erasure import read_phone_run_id, require_directory_of_deployment
from splittune.phone.state.files import STATE_FORMAT_VERSION, read_marker
from splittune.protocol.manifest import PhoneBundle
from splittune.simulation.corpus import Corpus
from splittune.simulation.population import MISSING_INDEX, Population, Segment, divide_messages
from splittune.simulation.simulated_phone import PhoneKey, list_phone_keys
from splittune.upgrade.fleet_assignment import Division, list_old_files, read_old_division
from splittune.upgrade.phone_state import has_intact_snapshot

ASSIGNMENT_FORMAT_VERSION = 2
_DIGEST_BYTES = 8
_LAST_POSITIONAL_MANIFEST_VERSION = 2
"""Of the releases that selected a part's users by position. Some parts of such a run may have done so."""

logger = logging.getLogger(__name__)


class _Share(msgspec.Struct, array_like=True):
    """One user's messages on one phone."""

    phone_index: int
    message_digests: bytes | None = None
    """Stored if a message's index selects its phone or its nights. That of a deleted message is zero."""


class _StoredAssignment(msgspec.Struct, kw_only=True):
    format_version: int = ASSIGNMENT_FORMAT_VERSION
    run_id: str
    night_count: int
    mean_messages_per_phone: int | None
    part_keys: dict[int, int]
    """By the index of every phone that the fleet has had. Modulo the number of parts, it is the part."""
    shares: dict[str, list[_Share]]
    """By user digest, as is `removed_users`."""
    removed_users: list[str] = []
    text_column: str | None = None
    locales: tuple[str, ...] = ()
    """Of the runs' audience. The phones hold only those rows, and would erase another audience's."""


@dataclass(frozen=True)
class Assignment:
    population: Population
    part_keys: dict[int, int]
    removed_keys: list[PhoneKey]
    """The phones that have a directory, and no user in the file."""

    def list_phone_indexes(self, part: tuple[int, int]) -> list[int]:
        """`part` is an index and a count."""
        return [index for index in self.population.phone_indexes if self._is_in_part(index, *part)]

    def list_removed_keys(self, part: tuple[int, int]) -> list[PhoneKey]:
        return [key for key in self.removed_keys if self._is_in_part(key.index, *part)]

    def _is_in_part(self, phone_index: int, part_index: int, part_count: int) -> bool:
        return self.part_keys[phone_index] % part_count == part_index


@contextlib.contextmanager
def lock_assignment(directory: Path) -> Iterator[None]:
    """The parts of a fleet may share `directory`."""
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "assignment.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def assign_phones(
    directory: Path,
    bundle: PhoneBundle,
    settings: FleetSettings,
    corpus: Corpus,
    evaluating_corpus: Corpus | None = None,
    *,
    text_column: str | None = None,
    may_replace_users: bool = False,
    erase_moved_phone: Callable[[PhoneKey], None] = lambda key: None,
) -> tuple[Assignment, Assignment]:
    """Return the training and the evaluating phones. An error leaves `directory` unchanged.

    Without `evaluating_corpus`, no evaluating phone runs or counts as removed. `erase_moved_phone` gets each
    phone whose part changes with the run, since that part may have another directory.
    """
    with lock_assignment(directory):
        training = _AssignmentFile(directory, bundle, settings, corpus, is_evaluating=False)
        files = [training]
        if evaluating_corpus is not None:
            files.append(_AssignmentFile(directory, bundle, FleetSettings(), evaluating_corpus, True))
        for file in files:
            if not may_replace_users:
                file.require_known_user()
            file.select_text_column(text_column, may_replace_users)
        assignments = [file.apply_corpus(erase_moved_phone) for file in files]
        for old_path in list_old_files(directory):
            old_path.unlink()
    no_phones = Assignment(Population({}, FleetSettings()), {}, [])
    return assignments[0], no_phones if evaluating_corpus is None else assignments[1]


class _AssignmentFile:
    """The assignment of one data file's users. Only `apply_corpus` writes."""

    def __init__(
        self,
        directory: Path,
        bundle: PhoneBundle,
        settings: FleetSettings,
        corpus: Corpus,
        is_evaluating: bool,
    ) -> None:
        self._directory = directory
        self._path = directory / f"{'evaluating' if is_evaluating else 'training'}-assignment.json"
        self._run_id = bundle.run_id.hex()
        self._settings = settings
        self._is_evaluating = is_evaluating
        self._is_run_positional = bundle.manifest.format_version <= _LAST_POSITIONAL_MANIFEST_VERSION
        self._corpus = {_hash_user(user): messages for user, messages in corpus.items()}
        keys = list_phone_keys(directory)
        self._existing_keys = {key.index: key for key in keys if key.is_evaluating == is_evaluating}
        self._stored = self._read_stored() if self._path.exists() else self._create_stored(bundle)
        if self._stored.locales != (locales := bundle.manifest.audience.locales):
            raise ConfigurationError(
                f"the run is for {' '.join(locales) or 'all locales'}, but the fleet in {directory} is for "
                f"{' '.join(self._stored.locales) or 'all locales'}; pass a separate --state-dir"
            )
        own_directories = [
            key.get_directory(directory)
            for index, key in self._existing_keys.items()
            if index in self._stored.part_keys
        ]
        if own_directory := next(filter(read_phone_run_id, own_directories), None):
            require_directory_of_deployment(own_directory, bundle)
        if not self._path.exists() and any(map(_has_current_format, own_directories)):
            # Only the phones of an earlier release may be assigned by position.
            raise ConfigurationError(
                f"{self._path} is missing, so the users of the phones in {directory} are unknown; "
                "restore it, or pass a new --state-dir"
            )

    def require_known_user(self) -> None:
        """A mistaken file would erase all text, and the right one would then train it again."""
        listed_users = self._stored.shares.keys() - set(self._stored.removed_users)
        if listed_users and listed_users.isdisjoint(self._corpus):
            raise ConfigurationError(
                f"{'--eval-data' if self._is_evaluating else '--data'} has none of the {len(listed_users)} "
                f"users of the fleet in {self._directory}; correct it, "
                "or pass --replace-users to erase their text"
            )

    def select_text_column(self, text_column: str | None, may_change: bool) -> None:
        """A mistaken column would replace all text, and the right one would then train it again."""
        if not may_change and self._stored.text_column not in (None, text_column):
            raise ConfigurationError(
                f"text_column is {text_column!r}, but the fleet in {self._directory} has the text of "
                f"{self._stored.text_column!r}; correct it, or pass --replace-users if the column was renamed"
            )
        self._stored.text_column = text_column

    def apply_corpus(self, erase_moved_phone: Callable[[PhoneKey], None]) -> Assignment:
        stored, settings = self._stored, self._settings
        if settings.mean_messages_per_phone is None:
            if not self._is_run_positional and (stored.run_id != self._run_id or not self._path.exists()):
                self._select_parts_by_digest(erase_moved_phone)
            self._add_new_users()
            segments = self._select_messages()
        else:
            # The phones of a load test draw from all text, and have no users.
            stored.shares = {user: [] for user in self._corpus}
            phone_count = (settings.phones or len(self._corpus)) if self._corpus else 0
            segments = {index: [] for index in range(phone_count)}
            stored.part_keys |= {index: index for index in segments}
        stored.run_id, stored.night_count = self._run_id, settings.nights
        stored.removed_users = [user for user in stored.shares if user not in self._corpus]
        replace_file(self._path, msgspec.json.encode(stored))
        if settings.phones not in (None, len(segments)):
            logger.warning(
                "phones is %d, but the users keep their %d phones in %s",
                *(settings.phones, len(segments), self._directory),
            )
        removed_indexes = (self._existing_keys.keys() & stored.part_keys.keys()) - segments.keys()
        removed_keys = [self._existing_keys[index] for index in sorted(removed_indexes)]
        return Assignment(Population(self._corpus, settings, segments), stored.part_keys, removed_keys)

    def _read_stored(self) -> _StoredAssignment:
        try:
            stored = msgspec.json.decode(self._path.read_bytes(), type=_StoredAssignment)
        except DECODE_ERRORS as error:
            raise ConfigurationError(
                f"{self._path} is damaged ({error}); restore it, or pass a new --state-dir"
            ) from None
        if stored.format_version > ASSIGNMENT_FORMAT_VERSION:
            raise ConfigurationError(f"{self._path} has format {stored.format_version}; upgrade splittune")
        values = {"mean_messages_per_phone": stored.mean_messages_per_phone}
        if stored.run_id == self._run_id:
            values["nights"] = stored.night_count
        for name, stored_value in values.items():
            if (value := getattr(self._settings, name)) != stored_value:
                raise ConfigurationError(
                    f"{name} is {value}, but the fleet in {self._directory} has {stored_value}; "
                    "keep it, or the phones would train their text again"
                )
        return stored

    def _create_stored(self, bundle: PhoneBundle) -> _StoredAssignment:
        """Divide the users in the file's order, as earlier releases did at every start."""
        settings = self._settings
        division: Division = {}
        if not self._is_evaluating:
            run_ids = [*bundle.manifest.previous_runs, self._run_id]
            division = read_old_division(self._directory, run_ids, self._corpus, settings)
        if not division and settings.mean_messages_per_phone is None:
            for index, segments in divide_messages(
                self._corpus, settings.phones or len(self._corpus)
            ).items():
                for segment in segments:
                    division.setdefault(segment.user, {})[index] = segment.indexes
        part_keys = {index: index for ranges in division.values() for index in ranges}
        # A number alone may be another program's name. Release 0.3.0 kept no record of removed users.
        part_keys |= {
            index: index
            for index, key in self._existing_keys.items()
            if key.is_evaluating
            or ((path := key.get_directory(self._directory)).name[0] == "0" and has_intact_snapshot(path))
        }
        return _StoredAssignment(
            run_id=self._run_id,
            night_count=settings.nights,
            mean_messages_per_phone=settings.mean_messages_per_phone,
            part_keys=part_keys,
            locales=bundle.manifest.audience.locales,
            shares={user: self._create_shares(user, ranges) for user, ranges in division.items()},
        )

    def _create_shares(self, user: str, ranges: dict[int, Sequence[int]]) -> list[_Share]:
        if len(ranges) == 1:
            return list(map(_Share, ranges))
        digests = _hash_messages(user, self._corpus.get(user, ()))
        return [_Share(index, _join_digests(digests, indexes)) for index, indexes in ranges.items()]

    def _select_parts_by_digest(self, erase_moved_phone: Callable[[PhoneKey], None]) -> None:
        """Only the run decides on this, so a new directory agrees with the converted ones of other parts."""
        stored = self._stored
        owners = {share.phone_index: user for user, shares in stored.shares.items() for share in shares}
        if self._settings.phones or not len(owners) == len(set(owners.values())) == len(stored.shares):
            return
        for index, user in owners.items():
            if stored.part_keys[index] != (part_key := _compute_part_key(user)):
                if index in self._existing_keys:
                    erase_moved_phone(self._existing_keys[index])
                stored.part_keys[index] = part_key

    def _add_new_users(self) -> None:
        stored = self._stored
        candidates = itertools.count(max(stored.part_keys, default=-1) + 1)
        unused_indexes = (index for index in candidates if index not in self._existing_keys)
        for user in self._corpus:
            if user not in stored.shares:
                index = next(unused_indexes)
                stored.shares[user] = [_Share(index)]
                stored.part_keys[index] = _compute_part_key(user)

    def _select_messages(self) -> dict[int, list[Segment]]:
        """Return the segments of each phone that has a user, and update the shares' digests."""
        segments = defaultdict[int, list[Segment]](list)
        is_new_run = self._stored.run_id != self._run_id
        for user, shares in self._stored.shares.items():
            messages = self._corpus.get(user, ())
            if len(shares) == 1 and self._settings.nights == 1:
                shares[0].message_digests = None
                segments[shares[0].phone_index].append(Segment(user, messages, range(len(messages))))
                continue
            digests = _hash_messages(user, messages)
            for share, (indexes, added_indexes) in zip(shares, _match_digests(shares, digests), strict=True):
                if is_new_run or share.message_digests is None:
                    indexes = sorted({*indexes, *added_indexes} - {MISSING_INDEX})
                    added_indexes = []
                share.message_digests = _join_digests(digests, indexes)
                segments[share.phone_index].append(Segment(user, messages, indexes, added_indexes))
        return {
            index: segments[index]
            for index in sorted(segments)
            if any(segment.user in self._corpus for segment in segments[index])
        }


def _has_current_format(phone_directory: Path) -> bool:
    marker = read_marker(phone_directory)
    return marker is not None and marker.format_version == STATE_FORMAT_VERSION


def _match_digests(shares: Sequence[_Share], digests: Sequence[bytes]) -> list[tuple[list[int], list[int]]]:
    """Return each share's `indexes` and `added_indexes`. An added message's digest selects its share."""
    unmatched = defaultdict[bytes, list[int]](list)
    for index in reversed(range(len(digests))):
        unmatched[digests[index]].append(index)
    results: list[tuple[list[int], list[int]]] = []
    for share in shares:
        joined = share.message_digests or b""
        matches = (unmatched.get(joined[i : i + _DIGEST_BYTES]) for i in range(0, len(joined), _DIGEST_BYTES))
        results.append(([match.pop() if match else MISSING_INDEX for match in matches], []))
    for index in sorted(itertools.chain.from_iterable(unmatched.values())):
        results[int.from_bytes(digests[index]) % len(shares)][1].append(index)
    return results


def _join_digests(digests: Sequence[bytes], indexes: Sequence[int]) -> bytes:
    return b"".join(bytes(_DIGEST_BYTES) if index == MISSING_INDEX else digests[index] for index in indexes)


def _hash_messages(user: str, messages: Collection[str]) -> list[bytes]:
    return [
        hashlib.blake2s(f"{user}{text}".encode(), digest_size=_DIGEST_BYTES).digest() for text in messages
    ]


def _hash_user(user: str) -> str:
    return hashlib.sha256(user.encode()).hexdigest()[:32]


def _compute_part_key(user_digest: str) -> int:
    """Parts with separate state directories agree on it, whichever files each has seen."""
    return int(user_digest[:8], 16)
