"""The arguments with which an app limits a download or a session."""

import concurrent.futures
import contextlib
import numbers
from typing import Any, Protocol

from splittune.errors import ConfigurationError
from splittune.phone.step.stop_timing import STOP_POLL_SECONDS


class CallStoppedError(Exception):
    """`max_bytes` or `stop_event` has ended the call outside a session."""


class StopEvent(Protocol):
    """A `threading.Event` or a `multiprocessing.Event`."""

    def is_set(self) -> bool: ...

    def wait(self, timeout: float | None = None) -> bool: ...


def raise_if_stopped(stop_event: StopEvent | None) -> None:
    if stop_event and stop_event.is_set():
        raise CallStoppedError


def wait_for_future(future: concurrent.futures.Future[Any], stop_event: StopEvent | None) -> None:
    """Return once `future` is done or `stop_event` is set."""
    while not future.done() and not (stop_event and stop_event.is_set()):
        with contextlib.suppress(TimeoutError):
            future.exception(STOP_POLL_SECONDS if stop_event else None)


def require_limit(name: str, limit: int | None) -> None:
    if limit is not None and not (isinstance(limit, numbers.Integral) and limit >= 0):
        raise ConfigurationError(f"{name} is {limit!r}; it must be an integer of at least 0, or None")
