"""The training loop of a keyboard app. It follows the operator from run to run in one directory."""

import contextlib
import fcntl
import hashlib
import json
import logging
import os
import random
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import splittune

RETRY_DELAY_SECONDS = 900.0
DAY_SECONDS = 86_400.0
USED_TIMES_FILE_NAME = "used-times"
"""Lists the times of the messages that earlier runs trained on, since training on them again would overfit.

The times only identify messages. A wrong clock makes their order meaningless.
"""
NEXT_USED_TIMES_FILE_NAME = "next-used-times"
SENT_TIMES_FILE_NAME = "sent-times"
"""What the current run may have trained on. A session can end without a result or a receipt."""
CUTOFF_FILE_NAMES = {"cutoff-time": USED_TIMES_FILE_NAME, "next-cutoff-time": NEXT_USED_TIMES_FILE_NAME}
"""Earlier versions of the app stored only the newest time of each list."""
ENROLMENT_FILE_NAME = "current-enrolment.json"
"""Describes the installed run, so that a lost package can be downloaded again."""
SHIPPED_DIGEST_FILE_NAME = "shipped-enrolment-digest"
"""Of the shipped enrolment file that was last applied. An update of the app may replace that file."""
RUN_FILE_NAMES = {
    "authority_pem": "authority.pem",
    "enrolment_secret": "enrolment.secret",
    "shard_urls": "shards.txt",
}
"""The package's files that an operator may replace during a run, by their key in an enrolment file."""
ERASURE_FILE_NAMES = ("model.json", "tokenizer.json.xz")
"""The app keeps copies of these files of the package, so that it can erase messages while that is lost."""
ERASURE_ENROLMENT_FILE_NAME = "erasure-enrolment.json"
"""Describes the last session's run, with which the app erases while another run is installed."""


class Message(NamedTuple):
    unix_time: float
    text: str


@dataclass(frozen=True, kw_only=True)
class KeyboardApp:
    directory: Path
    first_enrolment_path: Path
    """Shipped with the app. It may be from any earlier run that has the same package."""
    fetch_enrolment_token: Callable[[], str | None] = lambda: None
    """Asks the operator's back end. Each run that requires tokens reads one."""
    max_bytes: int = 20_000_000
    """For each download and each session."""

    def train_when_idle(self, messages: Sequence[Message], stop_event: threading.Event) -> float:
        """Return the seconds after which the scheduler should call again. `messages` are in typing order."""
        try:
            with self._lock_directory():
                result = self._run_session(messages, stop_event)
                if result and result.is_run_closed and result.next_run_url:
                    is_complete = self._download_package(result.next_run_url, stop_event)
                    result = self._run_session(messages, stop_event) if is_complete else None
        except splittune.SplittuneError as error:
            # Even a revoked phone calls again, to learn that the run has closed and erase its text.
            logging.warning("no training: %s", error)
            return RETRY_DELAY_SECONDS if error.is_retryable else DAY_SECONDS
        except OSError as error:
            logging.warning("cannot use %s: %s", self.directory, error)
            return RETRY_DELAY_SECONDS
        if result is None:
            return RETRY_DELAY_SECONDS
        return DAY_SECONDS if result.retry_after_seconds is None else result.retry_after_seconds

    def withdraw_user(self) -> bool:
        """Erase the user's text. Call again later until the server has confirmed, and this returns True.

        The used times stay, so that a user who opts in again is not trained on twice.
        """
        state_directory = self.directory / "state"
        try:
            with self._lock_directory():
                if not (state_directory.exists() and any(state_directory.iterdir())):
                    # No session has stored text or enrolled.
                    return True
                path = (
                    self.first_enrolment_path if self._read_shipped_update() else self._find_enrolment_path()
                )
                return splittune.withdraw_phone(path, state_directory)
        except (splittune.SplittuneError, OSError) as error:
            logging.warning("no withdrawal yet: %s", error)
            return False

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[None]:
        """Raise BlockingIOError during another call, which could store text after a withdrawal."""
        self.directory.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield
        finally:
            # A process that was forked meanwhile may keep the descriptor open.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            os.close(descriptor)

    def _find_enrolment_path(self) -> Path:
        """Return the installed run's enrolment file, after updating it from the package if possible."""
        path = self.directory / ENROLMENT_FILE_NAME
        with contextlib.suppress(OSError, ValueError, TypeError):
            if fields := self._read_run_files():
                shipped = json.loads(self.first_enrolment_path.read_bytes())
                others = {key: shipped[key] for key in ("format_version", "package_urls") if key in shipped}
                text = json.dumps(others | fields)
                if not (path.exists() and path.read_bytes() == text.encode()):
                    self._write_file(ENROLMENT_FILE_NAME, text.encode())
        try:
            json.loads(path.read_bytes())
        except (FileNotFoundError, ValueError):
            return self.first_enrolment_path
        return path

    def _read_shipped_update(self, on_next_run: Callable[[], None] = lambda: None) -> bytes | None:
        """Return a changed shipped file, unless it is from an earlier run than the installed one."""
        with contextlib.suppress(OSError, ValueError, TypeError, KeyError):
            content = self.first_enrolment_path.read_bytes()
            digest, path = hashlib.sha256(content).digest(), self.directory / SHIPPED_DIGEST_FILE_NAME
            if path.exists() and path.read_bytes() == digest:
                return None
            shipped, installed = json.loads(content), json.loads(self._find_enrolment_path().read_bytes())
            manifest, run_id = json.loads(shipped["manifest"]), json.loads(installed["manifest"])["run_id"]
            if is_next_run := run_id in manifest.get("previous_runs", ()):
                on_next_run()
            if not path.exists():
                # Release 0.3.0 stored no digest. A difference that an edit explains is no update.
                shipped |= {key: installed[key] for key in self._list_edited_keys()}
            if shipped != installed and (is_next_run or run_id == manifest["run_id"]):
                return content
            self._write_file(SHIPPED_DIGEST_FILE_NAME, digest)
        return None

    def _list_edited_keys(self) -> list[str]:
        """Return the keys of `RUN_FILE_NAMES` whose files changed after the manifest was installed."""
        if not self._read_run_files():
            return []
        package_directory = self.directory / "package"
        download_time = (package_directory / "manifest.json").stat().st_mtime
        return [
            key
            for key, name in RUN_FILE_NAMES.items()
            if (package_directory / name).stat().st_mtime > download_time
        ]

    def _read_run_files(self) -> dict[str, Sequence[str]] | None:
        """Return the package's fields of an enrolment file, or None if a file is missing or damaged."""
        package_directory = self.directory / "package"
        try:
            fields: dict[str, Sequence[str]] = {
                "manifest": (package_directory / "manifest.json").read_bytes().decode(),
                "authority_pem": (package_directory / "authority.pem").read_text("utf-8-sig"),
                "enrolment_secret": (package_directory / "enrolment.secret").read_text("utf-8-sig").strip(),
                "shard_urls": (package_directory / "shards.txt").read_text("utf-8-sig").split(),
            }
            json.loads("".join(fields["manifest"]))
            ssl.create_default_context(cafile=package_directory / "authority.pem")
        except (OSError, ValueError):
            return None
        saved_fields = {}
        with contextlib.suppress(OSError, ValueError):
            saved_fields = json.loads((self.directory / ENROLMENT_FILE_NAME).read_bytes())
        # Another run's files, and a list without its last shards, are shorter without being truncated.
        if saved_fields.get("manifest") != fields["manifest"]:
            saved_fields = {}
        saved_fields["shard_urls"] = saved_fields.get("shard_urls", [])[: len(fields["shard_urls"])]
        for name, value in fields.items():
            text, saved_text = "".join(value), "".join(saved_fields.get(name, ""))
            is_truncated = text != saved_text and saved_text.startswith(text)
            if is_truncated or not text or "\0" in text:
                return None
        return fields

    def _load_runtime(
        self, messages: Sequence[Message], stop_event: threading.Event
    ) -> splittune.PhoneRuntime | None:
        """Download what is missing or corrupt. Return None if that needs another call."""
        enrolment_path = self._find_enrolment_path()
        if update := self._read_shipped_update(on_next_run=lambda: self._mark_sent_times_as_used(messages)):
            self._erase_deleted_messages(enrolment_path, messages)
            try:
                if not self._download_package(self.first_enrolment_path, stop_event):
                    return None
            except splittune.SplittuneError as error:
                # The servers may have replaced that package. A session of the installed run names the next.
                logging.warning("cannot install %s: %s", self.first_enrolment_path, error)
            else:
                # Last, so that an interrupted installation is repeated.
                self._write_file(ENROLMENT_FILE_NAME, update)
                self._write_file(SHIPPED_DIGEST_FILE_NAME, hashlib.sha256(update).digest())
        if not self._replace_outdated_package(messages, stop_event):
            return None
        enrolment_path = self._find_enrolment_path()
        try:
            if self._read_run_files():
                return splittune.load_phone_runtime(self.directory / "package")
        except splittune.SplittuneError as error:
            if error.is_retryable:
                self._erase_deleted_messages(enrolment_path, messages)
                raise
        self._erase_deleted_messages(enrolment_path, messages)
        if not self._download_package(enrolment_path, stop_event):
            return None
        self._find_enrolment_path()
        return splittune.load_phone_runtime(self.directory / "package")

    def _replace_outdated_package(self, messages: Sequence[Message], stop_event: threading.Event) -> bool:
        """Install the shards' run if the state is from a later one. Return False if that needs another call.

        That happens if the shipped file replaces a lost package and its lost enrolment file.
        """
        run_id = splittune.read_phone_run_id(self.directory / "state")
        run_ids = self._list_run_ids()
        if run_id and run_ids[:1] != [run_id]:
            # The downloads and writes below can fail. Another run's package cannot erase before them.
            self._try_erasure(self.directory / ERASURE_ENROLMENT_FILE_NAME, messages)
        if run_id and run_ids and run_id not in run_ids:
            # The package supplies the authority and the secret for the second download.
            path = self._find_enrolment_path()
            url = random.choice(json.loads(path.read_bytes())["shard_urls"]).rstrip("/")
            if not all(
                self._download_package(source, stop_event) for source in (path, f"{url}/enrolment.json")
            ):
                return False
        if run_id in self._list_run_ids()[1:] and (self.directory / SENT_TIMES_FILE_NAME).exists():
            # The shards have left the state's run, so no session will report its end.
            self._mark_sent_times_as_used(messages)
        return True

    def _list_run_ids(self) -> list[str]:
        """Return the ID of the installed run, then those of its predecessors."""
        try:
            manifest = json.loads(json.loads(self._find_enrolment_path().read_bytes())["manifest"])
            return [manifest["run_id"], *manifest.get("previous_runs", ())]
        except (OSError, ValueError, TypeError, KeyError):
            return []

    def _erase_deleted_messages(self, enrolment_path: Path, messages: Sequence[Message]) -> None:
        if not self._try_erasure(self.directory / "package", messages):
            self._try_erasure(enrolment_path, messages)

    def _try_erasure(self, path: Path, messages: Sequence[Message]) -> bool:
        try:
            splittune.erase_deleted_messages(
                path, [message.text for message in messages], self.directory / "state"
            )
        except splittune.SplittuneError as error:
            logging.warning("no erasure with %s: %s", path, error)
            return False
        return True

    def _copy_erasure_files(self) -> None:
        entries = json.loads((self.directory / "package" / "manifest.json").read_bytes()).get("files", {})
        (self.directory / "files").mkdir(exist_ok=True)
        for digest in (entries[name]["digest"] for name in ERASURE_FILE_NAMES if name in entries):
            name = f"files/{digest}"
            path = self.directory / name
            if not (path.exists() and hashlib.sha256(path.read_bytes()).hexdigest() == digest):
                self._write_file(name, (self.directory / "package" / name).read_bytes())
        content, path = self._find_enrolment_path().read_bytes(), self.directory / ERASURE_ENROLMENT_FILE_NAME
        if not (path.exists() and path.read_bytes() == content):
            self._write_file(ERASURE_ENROLMENT_FILE_NAME, content)

    def _download_package(self, enrolment_path: Path | str, stop_event: threading.Event) -> bool:
        return splittune.download_phone_package(
            enrolment_path, self.directory / "package", max_bytes=self.max_bytes, stop_event=stop_event
        ).is_complete

    def _run_session(
        self, messages: Sequence[Message], stop_event: threading.Event
    ) -> splittune.PhoneResult | None:
        if (self.directory / "state").exists() and not (self.directory / "state/snapshot.msgpack").exists():
            # The user has withdrawn.
            self._mark_sent_times_as_used(messages)
        # The session also erases, and reports a damaged package or state.
        with contextlib.suppress(splittune.SplittuneError, OSError):
            self._import_sent_times(messages)
        runtime = self._load_runtime(messages, stop_event)
        if runtime is None:
            return None
        # Full storage must not prevent the session's erasure.
        with contextlib.suppress(OSError):
            self._copy_erasure_files()
        with contextlib.suppress(splittune.SplittuneError, OSError):
            # The import fails above if the package was damaged.
            self._import_sent_times(messages)
        with contextlib.suppress(OSError):
            self._migrate_cutoff_files(messages)
        try:
            new_messages = self._list_new_messages(messages)
        except OSError:
            self._erase_deleted_messages(self._find_enrolment_path(), messages)
            raise

        def record_sent_messages(indexes: Sequence[int]) -> None:
            self._write_times(SENT_TIMES_FILE_NAME, {new_messages[index].unix_time for index in indexes})

        result = splittune.train_phone(
            runtime,
            [message.text for message in new_messages],
            self.directory / "state",
            max_bytes=self.max_bytes,
            stop_event=stop_event,
            enrolment_token=self._fetch_optional_token(),
            record_sent_messages=record_sent_messages,
        )
        self._record_result(result, messages, new_messages)
        return result

    def _list_new_messages(self, messages: Sequence[Message]) -> list[Message]:
        used_times = self._read_used_times() | self._read_cutoff_times("cutoff-time", messages)
        return [message for message in messages if message.unix_time not in used_times]

    def _import_sent_times(self, messages: Sequence[Message]) -> None:
        """Read from the state what release 0.3.0 sent. Its `next-cutoff-time` also covers unsent messages."""
        cutoff_path, state_directory = self.directory / "next-cutoff-time", self.directory / "state"
        names = (SENT_TIMES_FILE_NAME, NEXT_USED_TIMES_FILE_NAME)
        if not cutoff_path.exists() and any((self.directory / name).exists() for name in names):
            return
        new_messages = self._list_new_messages(messages)

        def record_sent_messages(indexes: Sequence[int]) -> None:
            # An empty file also shows that the import is complete.
            content = " ".join(str(new_messages[index].unix_time) for index in indexes)
            self._write_file(SENT_TIMES_FILE_NAME, content.encode())
            cutoff_path.unlink(missing_ok=True)

        # The package of a later run would move the state to that run.
        if splittune.read_phone_run_id(state_directory) in self._list_run_ids()[:1]:
            splittune.erase_deleted_messages(
                self.directory / "package",
                [message.text for message in new_messages],
                state_directory,
                record_sent_messages=record_sent_messages,
            )

    def _fetch_optional_token(self) -> str | None:
        """Erasure and an enrolled phone's training need no token."""
        try:
            return self.fetch_enrolment_token()
        except Exception as error:
            logging.warning("no enrolment token: %s", error)
            return None

    def _mark_sent_times_as_used(self, messages: Sequence[Message]) -> None:
        """Call at the end of a run or of a phone. Later sessions omit all that it may have trained on."""
        self._migrate_cutoff_files(messages)
        names = (USED_TIMES_FILE_NAME, NEXT_USED_TIMES_FILE_NAME, SENT_TIMES_FILE_NAME)
        used_times: set[float] = set().union(*map(self._read_times, names))
        for name in (NEXT_USED_TIMES_FILE_NAME, USED_TIMES_FILE_NAME):
            self._write_times(name, used_times)
        (self.directory / SENT_TIMES_FILE_NAME).unlink(missing_ok=True)

    def _record_result(
        self, result: splittune.PhoneResult, messages: Sequence[Message], new_messages: Sequence[Message]
    ) -> None:
        self._migrate_cutoff_files(messages)
        stored_times = self._read_times(NEXT_USED_TIMES_FILE_NAME)
        untrained_times = {new_messages[index].unix_time for index in result.untrained_message_indexes}
        trained_times = {message.unix_time for message in messages} - (untrained_times - stored_times)
        if trained_times - stored_times:
            self._write_times(NEXT_USED_TIMES_FILE_NAME, trained_times)
        if result.is_run_closed:
            self._mark_sent_times_as_used(messages)

    def _migrate_cutoff_files(self, messages: Sequence[Message]) -> None:
        for cutoff_file_name, file_name in CUTOFF_FILE_NAMES.items():
            if (path := self.directory / cutoff_file_name).exists():
                used_times = self._read_cutoff_times(cutoff_file_name, messages)
                self._write_times(file_name, used_times | self._read_times(file_name))
                path.unlink()

    def _read_cutoff_times(self, file_name: str, messages: Sequence[Message]) -> set[float]:
        """Return the times of those `messages` that the cutoff in `file_name` covers."""
        times = [message.unix_time for message in messages]
        used_times: set[float] = set()
        for cutoff_time in self._read_times(file_name):
            used_times = {unix_time for unix_time in times if unix_time <= cutoff_time}
            write_time = (self.directory / file_name).stat().st_mtime
            if cutoff_time > (now := time.time()):
                # A future cutoff also covers the messages that were typed after it was written.
                used_times = {unix_time for unix_time in used_times if not write_time < unix_time <= now}
                # If the clock was still ahead then, they follow the last message from that clock.
                indexes = [index for index, unix_time in enumerate(times) if now < unix_time <= cutoff_time]
                if write_time > now and indexes:
                    used_times.difference_update(times[indexes[-1] + 1 :])
            elif cutoff_time in times:
                # It may have been in the future when it was written.
                later_times = times[times.index(cutoff_time) + 1 :]
                used_times -= {unix_time for unix_time in later_times if write_time < unix_time < cutoff_time}
        return used_times

    def _read_used_times(self) -> set[float]:
        """The other two lists replace a damaged one: the first also has the current run's times."""
        try:
            return self._parse_times(USED_TIMES_FILE_NAME)
        except ValueError:
            return self._read_times(NEXT_USED_TIMES_FILE_NAME) - self._read_times(SENT_TIMES_FILE_NAME)

    def _read_times(self, file_name: str) -> set[float]:
        try:
            return self._parse_times(file_name)
        except ValueError as error:
            logging.warning("ignoring the damaged %s: %.80s", self.directory / file_name, error)
            return set()

    def _parse_times(self, file_name: str) -> set[float]:
        path = self.directory / file_name
        return set(map(float, path.read_text().split())) if path.exists() else set()

    def _write_times(self, file_name: str, unix_times: set[float]) -> None:
        if unix_times != self._read_times(file_name):
            self._write_file(file_name, " ".join(map(str, unix_times)).encode())

    def _write_file(self, file_name: str, content: bytes) -> None:
        partial_path = self.directory / f"{file_name}.partial"
        partial_path.touch(0o600)
        try:
            with partial_path.open("wb") as file:
                file.write(content)
                file.flush()
                os.fsync(file)
            partial_path.replace(self.directory / file_name)
        finally:
            partial_path.unlink(missing_ok=True)
