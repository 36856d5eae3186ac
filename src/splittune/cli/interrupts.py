"""SIGTERM and SIGINT stop a command, also where a library discards their exception."""

import contextlib
import os
import signal
import sys
import threading
from collections.abc import Iterator
from typing import NoReturn

RETRY_SECONDS = 0.1


class _Interrupt(KeyboardInterrupt):
    is_pending = False
    """From a signal until the command has ended."""

    def __del__(self) -> None:
        """Python discards an exception in a finalizer, and torch discards one in its import of NumPy."""
        if _Interrupt.is_pending:
            timer = threading.Timer(RETRY_SECONDS, _repeat_signal)
            timer.daemon = True
            timer.start()


def _repeat_signal() -> None:
    if _Interrupt.is_pending:
        os.kill(os.getpid(), signal.SIGTERM)


def _raise_interrupt(*_: object) -> NoReturn:
    _Interrupt.is_pending = True
    raise _Interrupt


def _report_unraisable(unraisable: "sys.UnraisableHookArgs") -> None:
    if not isinstance(unraisable.exc_value, _Interrupt):
        sys.__unraisablehook__(unraisable)


@contextlib.contextmanager
def interrupt_on_signals() -> Iterator[None]:
    """After a signal, any error leaves the block as KeyboardInterrupt: a module may be half imported."""
    sys.unraisablehook = _report_unraisable
    signal.signal(signal.SIGTERM, _raise_interrupt)
    # A shell makes its background jobs ignore SIGINT.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, _raise_interrupt)
    try:
        yield
    except Exception:
        if _Interrupt.is_pending:
            raise KeyboardInterrupt from None
        raise
    finally:
        _Interrupt.is_pending = False
