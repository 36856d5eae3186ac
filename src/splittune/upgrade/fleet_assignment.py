"""Reads the files in which release 0.4.0 described each user's phones in a run of `splittune fleet`."""

import hashlib
import json
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS

_PHONE_PATTERN = re.compile(r"phone (\d+)(?: \(text digest (\w+)\))?(?: with (\d+) messages)?")

Division = dict[str, dict[int, Sequence[int]]]
"""By user digest, then phone index: the indexes of the user's messages on that phone."""


def list_old_files(directory: Path) -> list[Path]:
    return list(directory.glob(f"assignment-{'[0-9a-f]' * 32}.json"))


def read_old_division(
    directory: Path, run_ids: Sequence[str], corpus: Mapping[str, Collection[str]], settings: FleetSettings
) -> Division:
    """`corpus` is by user digest, and the current run is last. Phones of a load test had no users."""
    descriptions: dict[str, str] = {}
    current: dict[str, str] = {}
    for run_id in run_ids:
        current = _read_descriptions(directory / f"assignment-{run_id}.json")
        descriptions |= current
    division: Division = {}
    expected_counts: dict[int, int] = {}
    for user, description in descriptions.items():
        if not (phones := _PHONE_PATTERN.findall(description)):
            continue
        messages = corpus.get(user, ())
        ranges = _find_ranges(messages, {int(index): digest for index, digest, _ in phones})
        if user in current and user in corpus:
            expected_counts |= {int(index): int(count) for index, _, count in phones if count}
            if not all(ranges.values()):
                raise _build_changed_text_error(directory, min(ranges))
        division[user] = ranges
    counts = Counter[int]()
    for ranges in division.values():
        counts.update({index: len(indexes) for index, indexes in ranges.items()})
    for index, expected_count in expected_counts.items():
        if counts[index] != expected_count:
            raise _build_changed_text_error(directory, index)
    return division if settings.phones else _drop_replaced_users(division, corpus)


def _read_descriptions(path: Path) -> dict[str, str]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, str]) if path.exists() else {}
    except DECODE_ERRORS as error:
        raise ConfigurationError(f"{path} is damaged ({error}); restore or delete it") from None


def _find_ranges(messages: Collection[str], text_digests: Mapping[int, str]) -> dict[int, Sequence[int]]:
    """A user's phones held consecutive ranges, of which only digests were stored. Others are empty."""
    if len(text_digests) == 1:
        return dict.fromkeys(text_digests, range(len(messages)))
    ranges: dict[int, Sequence[int]] = dict.fromkeys(text_digests, range(0))
    phones_by_digest = defaultdict[str, list[int]](list)
    for phone_index, text_digest in text_digests.items():
        phones_by_digest[text_digest].append(phone_index)
    start = 0
    prefix = hashlib.sha256(b"[[")
    for end, text in enumerate(messages, start=1):
        prefix.update(json.dumps(text).encode())
        digest = prefix.copy()
        digest.update(b"]]")
        prefix.update(b", ")
        if phone_indexes := phones_by_digest.get(digest.hexdigest()[:16]):
            ranges[phone_indexes.pop(0)] = range(start, end)
            start, prefix = end, hashlib.sha256(b"[[")
    return ranges


def _drop_replaced_users(division: Division, listed_users: Iterable[str]) -> Division:
    """A new user got the phone of a removed one, who stayed in the file. They must not share it."""
    listed = [user for user in listed_users if user in division]
    owners = {index: user for user in (*division, *listed) for index in division[user]}
    kept_users = {*listed, *owners.values()}
    return {user: ranges for user, ranges in division.items() if user in kept_users}


def _build_changed_text_error(directory: Path, phone_index: int) -> ConfigurationError:
    return ConfigurationError(
        f"the text of phone {phone_index} in {directory} differs from that of its last start with release "
        "0.4.0, and would be trained again; start the fleet once with the previous --data, then change it"
    )
