import ctypes
import threading
from pathlib import Path

from splittune.threads import ThreadPool


def test_pool_shuts_down_only_after_its_threads_native_destructors():
    """A fork may follow the shutdown, and MKL's destructor holds a lock. This one sleeps instead."""
    libc, key = ctypes.CDLL(None), ctypes.c_uint()
    assert libc.pthread_key_create(ctypes.byref(key), libc.usleep) == 0
    with ThreadPool(1, "test", lambda: libc.pthread_setspecific(key, ctypes.c_void_p(500_000))) as pool:
        thread_id = pool.submit(threading.get_native_id).result()
        task_path = Path(f"/proc/self/task/{thread_id}")
        assert task_path.exists()
    assert not task_path.exists()
