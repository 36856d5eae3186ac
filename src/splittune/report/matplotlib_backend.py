"""The charts need no backend, but matplotlib's import fails if `MPLBACKEND` names an unknown one."""

import contextlib
import os
import sys
from collections.abc import Iterator


@contextlib.contextmanager
def defer_backend_selection() -> Iterator[None]:
    """Import matplotlib in this context. A valid `MPLBACKEND` still applies to the caller's plots."""
    backend = None if "matplotlib" in sys.modules else os.environ.pop("MPLBACKEND", None)
    try:
        yield
    finally:
        if backend is not None:
            os.environ["MPLBACKEND"] = backend
    if backend:
        with contextlib.suppress(ValueError):
            sys.modules["matplotlib"].rcParams["backend"] = backend
