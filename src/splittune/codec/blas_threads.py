"""Keeps the codec's products on the calling thread.

By default NumPy's BLAS starts a thread for each core. Those spin after every product, and take the cores of
the model's threads (journal/codec-on-numpy.md).
"""

import contextlib
import threading
from collections.abc import Iterator

import numpy  # noqa: F401  (The controller finds only libraries that are loaded.)
from threadpoolctl import ThreadpoolController


class _SharedLimit:
    """The limit applies to the whole process, so the last of several concurrent users restores the app's."""

    def __init__(self) -> None:
        self._controller = ThreadpoolController().select(user_api="blas")
        self._lock = threading.Lock()
        self._user_count = 0

    @contextlib.contextmanager
    def apply_limit(self) -> Iterator[None]:
        with self._lock:
            if not self._user_count:
                self._limit = self._controller.limit(limits=1)
            self._user_count += 1
        try:
            yield
        finally:
            with self._lock:
                self._user_count -= 1
                if not self._user_count:
                    self._limit.restore_original_limits()


use_single_blas_thread = _SharedLimit().apply_limit
