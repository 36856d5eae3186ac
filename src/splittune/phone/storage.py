"""Errors and locks of a directory that a phone shares with its app."""

import contextlib
import errno
import fcntl
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from splittune.errors import ConcurrentCallError, ConfigurationError, PhoneStorageError

LOCK_TIMEOUT_SECONDS = 10.0
_lock_holders: set[tuple[int, Path]] = set()
_TRANSIENT_ERROR_NUMBERS = (errno.EIO, errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENFILE)


@contextlib.contextmanager
def report_storage_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except (FileExistsError, NotADirectoryError, IsADirectoryError) as error:
        raise ConfigurationError(f"cannot use the directory {directory}: {error}") from error
    except OSError as error:
        raise PhoneStorageError(f"cannot use the directory {directory}: {error}") from error
    except ConfigurationError as error:
        # Readers that phones share with servers report every OSError as a ConfigurationError.
        cause = error.__context__
        if isinstance(cause, OSError) and cause.errno in _TRANSIENT_ERROR_NUMBERS:
            raise PhoneStorageError(f"cannot use the directory {directory}: {cause}") from error
        raise


@contextlib.contextmanager
def lock_phone_directory(directory: Path) -> Iterator[None]:
    """Create and lock `directory` for one short change. It is reentrant.

    iOS kills an app that is suspended with a lock, so the body must neither wait nor train.
    """
    key = (threading.get_ident(), directory)
    if key in _lock_holders:
        yield
        return
    # The name of a lock file could be the app's.
    descriptor = _open_directory(directory)
    try:
        _wait_for_lock(descriptor, directory)
        _lock_holders.add(key)
        yield
    finally:
        _lock_holders.discard(key)
        # Closing would not release the lock if a process that was forked meanwhile has the descriptor.
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def _open_directory(directory: Path) -> int:
    try:
        return os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    except OSError:
        with report_storage_errors(directory):
            directory.mkdir(parents=True, exist_ok=True)
            return os.open(directory, os.O_RDONLY)


def _wait_for_lock(descriptor: int, directory: Path) -> None:
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(0.005)
    raise ConcurrentCallError(f"another call has locked {directory} for {LOCK_TIMEOUT_SECONDS:g} s")


def build_foreign_path_error(path: Path) -> ConfigurationError:
    return ConfigurationError(
        f"{path} was not written by splittune, which needs that name; pass a new directory, such as "
        f"{path.parent / 'splittune'}"
    )
