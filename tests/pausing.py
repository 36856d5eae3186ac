"""Pausing a server's process."""

import contextlib
import fcntl
import os

import psutil


def pause_process(process_id):
    """Return once all of the process's threads are stopped."""
    process = psutil.Process(process_id)
    process.suspend()
    while not all(_is_thread_stopped(thread.id) for thread in process.threads()):
        os.sched_yield()


def _is_thread_stopped(thread_id):
    """Return False also for a thread that has exited, which may have started another one first."""
    try:
        return psutil.Process(thread_id).status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return False


@contextlib.contextmanager
def hold_write_lock(run):
    """Hold the embedded store's write lock. A server that was paused with it would block all others."""
    descriptor = os.open(run.path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
