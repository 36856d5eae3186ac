"""Pausing a server's process."""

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
