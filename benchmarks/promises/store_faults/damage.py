"""Damage to the files of replicas."""

import contextlib
import random
import shutil
from collections.abc import Collection, Sequence
from pathlib import Path

from splittune.objects.files import ObjectDirectory
from splittune.objects.interface import is_intact
from splittune.replica.disk import OBJECTS_DIRECTORY_NAME, RESERVE_FILE_NAME

DAMAGE_KINDS = (
    "old",
    "empty",
    "zeroed",
    "truncated",
    "misdirected",
    "newest_deleted",
    "newest_zeroed",
    "mixed",
)
NEWEST_NAME_COUNT = 6

Objects = dict[str, bytes]


def open_objects(state_directory: Path) -> ObjectDirectory:
    return ObjectDirectory(state_directory / OBJECTS_DIRECTORY_NAME, create=True)


def read_intact_objects(state_directory: Path) -> Objects:
    objects = open_objects(state_directory)
    contents = {name: objects.read_object(name) for name in objects.iterate_names("")}
    return {name: sealed for name, sealed in contents.items() if sealed and is_intact(name, sealed)}


def select_intact_names(state_directory: Path, names: Collection[str]) -> set[str]:
    objects = open_objects(state_directory)
    return {name for name in names if is_intact(name, objects.read_object(name) or b"")}


def select_spared_names(
    state_directories: Sequence[Path], victim_indices: Collection[int], random_source: random.Random
) -> list[set[str]]:
    """Return for each replica the names to keep, so that one intact copy of each object remains."""
    copies = [read_intact_objects(directory).keys() for directory in state_directories]
    spared_names: list[set[str]] = [set() for _ in copies]
    for name in sorted(set().union(*copies)):
        holder_indices = [index for index, names in enumerate(copies) if name in names]
        if all(index in victim_indices for index in holder_indices):
            spared_names[random_source.choice(holder_indices)].add(name)
    return spared_names


def damage_files(
    state_directory: Path,
    kind: str,
    snapshot: Objects,
    spared_names: Collection[str],
    random_source: random.Random,
) -> None:
    """Apply one of `DAMAGE_KINDS`. The replica may run. "old" returns to `snapshot`."""
    if kind == "empty" and not spared_names:
        shutil.rmtree(state_directory, ignore_errors=True)
        return
    objects = open_objects(state_directory)
    names = list(objects.iterate_names(""))
    if kind == "old":
        for name in snapshot.keys() - set(names):
            with contextlib.suppress(OSError):
                objects.get_path(name).parent.mkdir(parents=True, exist_ok=True)
                objects.get_path(name).write_bytes(snapshot[name])
        names = [name for name in names if name not in snapshot]
    elif kind.startswith("newest_"):
        names = [name for name in names if "/log/" in name][-random_source.randint(1, NEWEST_NAME_COUNT) :]
    paths = [objects.get_path(name) for name in names if name not in spared_names]
    if kind in ("zeroed", "truncated"):
        paths += [
            path for path in state_directory.glob("*") if path.is_file() and path.name != RESERVE_FILE_NAME
        ]
    previous_content = b"other"
    for path in paths:
        file_kind = kind.removeprefix("newest_")
        if kind == "mixed":
            file_kind = random_source.choice(["deleted", "zeroed", "truncated", "flipped", "intact"])
        with contextlib.suppress(FileNotFoundError):
            if file_kind in ("old", "empty", "deleted"):
                path.unlink()
            elif file_kind != "intact":
                previous_content = _overwrite_file(path, file_kind, previous_content)


def _overwrite_file(path: Path, kind: str, other_content: bytes) -> bytes:
    """Return the previous content."""
    with path.open("r+b", buffering=0) as file:
        content = file.read()
        damaged_contents = {
            "zeroed": bytes(len(content)),
            "truncated": content[: len(content) // 2],
            "flipped": content[:-1] + bytes(byte ^ 1 for byte in content[-1:]),
            "misdirected": other_content,
        }
        file.seek(0)
        file.truncate(file.write(damaged_contents[kind]))
    return content
