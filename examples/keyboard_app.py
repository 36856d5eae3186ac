"""The training loop of a keyboard app. The library downloads the package and follows the operator's runs."""

import logging
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import splittune
from splittune import Message

RETRY_DELAY_SECONDS = 900.0
DAY_SECONDS = 86_400.0


@dataclass(frozen=True, kw_only=True)
class KeyboardApp:
    directory: Path
    """Private to the app. It holds the user's text."""
    first_enrolment_path: Path
    """Shipped with the app. It may be of any run of the deployment."""
    fetch_enrolment_token: Callable[[], str | None] = lambda: None
    """Asks the operator's back end. A deployment that requires tokens reads one at the phone's enrolment."""
    settings: splittune.Settings | None = None
    max_bytes: int = 20_000_000
    """For each call, the download included."""

    def train_when_idle(self, messages: Sequence[Message], stop_event: threading.Event) -> float:
        """Return the seconds after which the scheduler should call again. Pass all current `messages`."""
        try:
            return splittune.run_phone_session(
                self.first_enrolment_path,
                messages,
                self.directory,
                self.settings,
                max_bytes=self.max_bytes,
                stop_event=stop_event,
                fetch_enrolment_token=self.fetch_enrolment_token,
            ).next_call_seconds
        except splittune.SplittuneError as error:
            # Even a revoked phone calls again, to learn that its runs have closed and erase its text.
            logging.warning("no training: %s", error)
            return RETRY_DELAY_SECONDS if error.is_retryable else DAY_SECONDS

    def withdraw_user(self) -> bool:
        """Erase the user's text. Call again later until the server has confirmed, and this returns True."""
        try:
            return splittune.withdraw_user(self.first_enrolment_path, self.directory)
        except splittune.SplittuneError as error:
            logging.warning("no withdrawal yet: %s", error)
            return False
