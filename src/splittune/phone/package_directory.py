"""The directory of a download, and what the download remembers between calls."""

import contextlib
import hashlib
import time
from pathlib import Path

import msgspec

from splittune.codec.weights.package_files import FileEntry
from splittune.files import DECODE_ERRORS, replace_file, sync_directory
from splittune.phone.storage import build_foreign_path_error
from splittune.protocol.manifest import PhoneBundle, decode_manifest, write_phone_bundle

STATE_FILE_NAME = "splittune-download.json"
MAX_WASTED_TRANSFER_COUNT = 2
"""Of one file from one server. The first digest mismatch may be due to the phone's own storage."""
SECONDS_PER_DAY = 86_400


class _WastedTransfer(msgspec.Struct, frozen=True):
    url: str
    digest: str
    cause: str
    unix_time: float


class _DownloadState(msgspec.Struct):
    entries: set[FileEntry] = set()
    """The files that downloads have created or started, which are the only ones that they delete."""
    source_urls: dict[str, set[str]] = {}
    """The servers that have contributed to each partial file, by digest."""
    wasted_transfers: list[_WastedTransfer] = []
    mixed_digests: set[str] = set()
    """Files that mismatched with bytes from several servers. Each server then fills its own partial file."""


class PackageDirectory:
    """The methods raise OSError."""

    def __init__(self, bundle: PhoneBundle) -> None:
        self._bundle = bundle
        self._state_path = bundle.files.directory / STATE_FILE_NAME
        self._state = _DownloadState()
        with contextlib.suppress(FileNotFoundError, *DECODE_ERRORS):
            self._state = msgspec.json.decode(self._state_path.read_bytes(), type=_DownloadState)
        self._state.entries |= _read_previous_entries(bundle)

    def get_path(self, entry: FileEntry) -> Path:
        return self._bundle.files.directory / entry.digest

    def get_partial_path(self, entry: FileEntry, url: str) -> Path:
        if entry.digest in self._state.mixed_digests:
            return self.get_path(entry).with_suffix(
                f".{hashlib.sha256(url.encode()).hexdigest()[:16]}.partial"
            )
        return self.get_path(entry).with_suffix(".partial")

    def record_source(self, entry: FileEntry, url: str) -> None:
        """Call before bytes from `url` are appended to the partial file."""
        urls = self._state.source_urls.setdefault(entry.digest, set())
        if url not in urls:
            urls.add(url)
            self._state.entries.add(entry)
            self._write_state()

    def record_wasted_transfer(self, entry: FileEntry, url: str, cause: str) -> None:
        self._state.wasted_transfers.append(_WastedTransfer(url, entry.digest, cause, time.time()))
        self._write_state()

    def discard_partial_file(self, entry: FileEntry, url: str, cause: str) -> None:
        """Count a digest mismatch against a server only if it has sent all of the bytes."""
        path = self.get_partial_path(entry, url)
        urls = self._state.source_urls.pop(entry.digest, set())
        if entry.digest in self._state.mixed_digests:
            urls = {url}
        if len(urls) > 1:
            self._state.mixed_digests.add(entry.digest)
            self._write_state()
        elif urls:
            self.record_wasted_transfer(entry, urls.pop(), cause)
        path.unlink()

    def count_wasted_transfers(self, url: str) -> int:
        return sum(transfer.url == url for transfer in self._state.wasted_transfers)

    def find_exclusion_cause(self, entry: FileEntry, url: str) -> str | None:
        """Return why `url` must not be asked for the file now, if there is a reason."""
        transfers = [
            transfer
            for transfer in self._state.wasted_transfers
            if (transfer.url, transfer.digest) == (url, entry.digest)
        ]
        excess_count = len(transfers) - MAX_WASTED_TRANSFER_COUNT
        if excess_count < 0:
            return None
        day_count = 2**excess_count
        if abs(time.time() - transfers[-1].unix_time) >= day_count * SECONDS_PER_DAY:
            return None
        return f"{transfers[-1].cause}; after {len(transfers)} such transfers it is skipped for {day_count} d"

    def finish_download(self) -> None:
        """Write the run's files, and delete what earlier downloads left of other packages."""
        # The manifest marks a complete directory, so the names of its files must be durable first.
        sync_directory(self._bundle.files.directory)
        # An unchanged package needs no free space, so that a session can follow and erase text.
        if _read_run_files(self._bundle) != self._bundle.encode_run_files():
            self._write_state()
            write_phone_bundle(self._bundle)
        sync_directory(self._bundle.directory)
        listed_entries = set(self._bundle.manifest.files.values())
        for entry in self._state.entries | listed_entries:
            for path in self._bundle.files.directory.glob(f"{entry.digest}*.partial"):
                path.unlink()
            if entry not in listed_entries:
                self.get_path(entry).unlink(missing_ok=True)
        self._state_path.unlink(missing_ok=True)

    def _write_state(self) -> None:
        replace_file(self._state_path, msgspec.json.encode(self._state), is_durable=False)


def _read_run_files(bundle: PhoneBundle) -> dict[str, bytes]:
    names = bundle.encode_run_files()
    return {name: path.read_bytes() for name in names if (path := bundle.directory / name).exists()}


def _read_previous_entries(bundle: PhoneBundle) -> set[FileEntry]:
    """Return the files of the package in the directory. Raises ConfigurationError for an app's own files."""
    expected = bundle.encode_run_files()
    stored = _read_run_files(bundle)
    with contextlib.suppress(ValueError, RecursionError):
        return set(decode_manifest(stored.get("manifest.json", b"")).files.values())
    # The run's secret identifies a package whose manifest is damaged.
    if stored.get("enrolment.secret") != expected["enrolment.secret"]:
        for name, content in stored.items():
            if content != expected[name]:
                raise build_foreign_path_error(bundle.directory / name)
    return set()
