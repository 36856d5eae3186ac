"""The training loop of a keyboard app. It follows the operator from run to run in one directory."""

import logging
import os
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import splittune

RETRY_DELAY_SECONDS = 900.0
DAY_SECONDS = 86_400.0
USED_TIMES_FILE_NAME = "used-times"
"""Lists the times of the messages that earlier runs had, since training on them again would overfit.

The times only identify messages. A wrong clock makes their order meaningless.
"""
NEXT_USED_TIMES_FILE_NAME = "next-used-times"
CUTOFF_FILE_NAMES = {"cutoff-time": USED_TIMES_FILE_NAME, "next-cutoff-time": NEXT_USED_TIMES_FILE_NAME}
"""Earlier versions of the app stored only the newest time of each list."""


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
        """Return the seconds after which the system's scheduler should call again."""
        try:
            is_installed = (self.directory / "package" / "manifest.json").exists()
            if not is_installed and not self._download_package(self.first_enrolment_path, stop_event):
                return RETRY_DELAY_SECONDS
            result = self._run_session(messages, stop_event)
            if result.is_run_closed and result.next_run_url:
                if not self._download_package(result.next_run_url, stop_event):
                    return RETRY_DELAY_SECONDS
                result = self._run_session(messages, stop_event)
        except splittune.SplittuneError as error:
            # Even a revoked phone calls again, to learn that the run has closed and erase its text.
            logging.warning("no training: %s", error)
            return RETRY_DELAY_SECONDS if error.is_retryable else DAY_SECONDS
        except OSError as error:
            logging.warning("cannot use %s: %s", self.directory, error)
            return RETRY_DELAY_SECONDS
        return DAY_SECONDS if result.retry_after_seconds is None else result.retry_after_seconds

    def withdraw_user(self) -> bool:
        """Erase the user's text. Call again later until the server has confirmed, and this returns True."""
        state_directory = self.directory / "state"
        if not (state_directory.exists() and any(state_directory.iterdir())):
            # No session has stored text or enrolled.
            return True
        runtime = splittune.load_phone_runtime(self.directory / "package")
        return splittune.withdraw_phone(runtime, state_directory)

    def _download_package(self, enrolment_path: Path | str, stop_event: threading.Event) -> bool:
        return splittune.download_phone_package(
            enrolment_path, self.directory / "package", max_bytes=self.max_bytes, stop_event=stop_event
        ).is_complete

    def _run_session(self, messages: Sequence[Message], stop_event: threading.Event) -> splittune.PhoneResult:
        self._migrate_cutoff_files(messages)
        used_times = self._read_times(USED_TIMES_FILE_NAME)
        new_messages = [message for message in messages if message.unix_time not in used_times]
        result = splittune.train_phone(
            splittune.load_phone_runtime(self.directory / "package"),
            [message.text for message in new_messages],
            self.directory / "state",
            max_bytes=self.max_bytes,
            stop_event=stop_event,
            enrolment_token=self.fetch_enrolment_token(),
        )
        if result.is_run_closed:
            self._write_times(USED_TIMES_FILE_NAME, self._read_times(NEXT_USED_TIMES_FILE_NAME))
        elif result.acknowledged_step_count and new_messages:
            self._write_times(NEXT_USED_TIMES_FILE_NAME, {message.unix_time for message in messages})
        return result

    def _migrate_cutoff_files(self, messages: Sequence[Message]) -> None:
        for cutoff_file_name, file_name in CUTOFF_FILE_NAMES.items():
            for cutoff_time in self._read_times(cutoff_file_name):
                self._write_times(
                    file_name, {unix_time for unix_time, _ in messages if unix_time <= cutoff_time}
                )
                (self.directory / cutoff_file_name).unlink()

    def _read_times(self, file_name: str) -> set[float]:
        path = self.directory / file_name
        return set(map(float, path.read_text().split())) if path.exists() else set()

    def _write_times(self, file_name: str, unix_times: set[float]) -> None:
        partial_path = self.directory / f"{file_name}.partial"
        with partial_path.open("w") as file:
            print(*unix_times, file=file, flush=True)
            os.fsync(file)
        partial_path.replace(self.directory / file_name)
