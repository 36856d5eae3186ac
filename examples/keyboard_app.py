"""The training loop of a keyboard app. It follows the operator from run to run in one directory."""

import logging
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import splittune

RETRY_DELAY_SECONDS = 900.0
DAY_SECONDS = 86_400.0


@dataclass(frozen=True, kw_only=True)
class KeyboardApp:
    directory: Path
    first_enrolment_path: Path
    """Shipped with the app. It may be from any earlier run that has the same package."""
    fetch_enrolment_token: Callable[[], str | None] = lambda: None
    """Asks the operator's back end. Each run that requires tokens reads one."""
    max_bytes: int = 20_000_000
    """For each download and each session."""

    def train_when_idle(self, messages: Sequence[str], stop_event: threading.Event) -> float:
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
        return DAY_SECONDS if result.retry_after_seconds is None else result.retry_after_seconds

    def withdraw_user(self) -> bool:
        """Erase the user's text. Call again later until the server has confirmed, and this returns True."""
        runtime = splittune.load_phone_runtime(self.directory / "package")
        return splittune.withdraw_phone(runtime, self.directory / "state")

    def _download_package(self, enrolment_path: Path | str, stop_event: threading.Event) -> bool:
        return splittune.download_phone_package(
            enrolment_path, self.directory / "package", max_bytes=self.max_bytes, stop_event=stop_event
        ).is_complete

    def _run_session(self, messages: Sequence[str], stop_event: threading.Event) -> splittune.PhoneResult:
        return splittune.train_phone(
            splittune.load_phone_runtime(self.directory / "package"),
            messages,
            self.directory / "state",
            max_bytes=self.max_bytes,
            stop_event=stop_event,
            enrolment_token=self.fetch_enrolment_token(),
        )
