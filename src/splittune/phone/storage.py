"""Exclusive access to a directory that a phone shares with its app."""

import contextlib
import errno
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

from splittune.errors import ConfigurationError, PhoneStorageError
from splittune.files import lock_descriptor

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
    """Create `directory` and lock its own descriptor, since the name of a lock file could be the app's."""
    with contextlib.ExitStack() as stack:
        with report_storage_errors(directory):
            directory.mkdir(parents=True, exist_ok=True)
            descriptor = os.open(directory, os.O_RDONLY)
            stack.callback(os.close, descriptor)
            lock_descriptor(descriptor, f"another download or session uses {directory}")
            # Closing would not release the lock if a process that was forked meanwhile has the descriptor.
            stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
        yield


def build_foreign_path_error(path: Path) -> ConfigurationError:
    return ConfigurationError(
        f"{path} was not written by splittune, which needs that name; pass a new directory, such as "
        f"{path.parent / 'splittune'}"
    )
