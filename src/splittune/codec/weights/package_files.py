"""The files of a phone package, each stored under its SHA-256."""

import hashlib
import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec

from splittune.errors import ConfigurationError
from splittune.files import replace_file

MODEL_FILE = "model.json"
TOKENIZER_FILE = "tokenizer.json.xz"
TENSOR_FILE = "tensors.safetensors"
PROFILE_FILE = "profile.bin"
MATRIX_PREFIX = "matrices/"
"""Precedes the tensor name of a quantized matrix."""
DIGEST_PATTERN = "[0-9a-f]{64}"


class FileEntry(msgspec.Struct, frozen=True):
    digest: Annotated[str, msgspec.Meta(pattern=rf"\A{DIGEST_PATTERN}\Z")]
    byte_count: Annotated[int, msgspec.Meta(ge=0)]

    @classmethod
    def from_content(cls, content: bytes) -> "FileEntry":
        return cls(hashlib.sha256(content).hexdigest(), len(content))

    def matches_file(self, path: Path) -> bool:
        try:
            with path.open("rb") as file:
                return hashlib.file_digest(file, "sha256").hexdigest() == self.digest
        except FileNotFoundError:
            return False


@dataclass(frozen=True)
class PackageFiles:
    directory: Path
    entries: Mapping[str, FileEntry]
    """By logical name."""

    def verify_file(self, name: str) -> Path:
        """Return the path of a file. Raises ConfigurationError unless it has its digest."""
        entry = self.entries[name]
        path = self.directory / entry.digest
        if not entry.matches_file(path):
            raise ConfigurationError(
                f"{path} ({name}) is missing or corrupt; copy or download the phone package again"
            )
        return path

    def read_file(self, name: str) -> bytes:
        return self.verify_file(name).read_bytes()

    def delete_unlisted_files(self, *suffixes: str) -> None:
        """Delete the files whose name is a digest of another package followed by one of `suffixes`."""
        digests = {entry.digest for entry in self.entries.values()}
        for path in self.directory.iterdir():
            if (
                path.suffix in suffixes
                and re.fullmatch(DIGEST_PATTERN, path.stem)
                and path.stem not in digests
            ):
                path.unlink()


def write_package_files(contents: Mapping[str, bytes], directory: Path) -> PackageFiles:
    """`contents` maps logical names to file contents."""
    directory.mkdir(parents=True, exist_ok=True)
    entries = {}
    for name, content in contents.items():
        entries[name] = FileEntry.from_content(content)
        replace_file(directory / entries[name].digest, content)
        # A static HTTP server usually runs under another account, and these files hold no secret.
        (directory / entries[name].digest).chmod(0o644)
    files = PackageFiles(directory, entries)
    files.delete_unlisted_files("", ".partial")
    return files
