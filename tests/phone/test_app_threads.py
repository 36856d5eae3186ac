"""A session beside an app's other threads and processes."""

import os
import subprocess
import sys

import pytest

from examples.keyboard_app import KeyboardApp
from splittune.phone.storage import lock_phone_directory

UNJOINED_THREAD_SCRIPT = """
import asyncio, threading
from splittune.phone.session.lifecycle import run_event_loop

def run_session():
    threading.main_thread().join()
    print(run_event_loop(lambda stop_request: asyncio.sleep(0, "finished")))

threading.Thread(target=run_session).start()
"""


def lock_app_directory(directory):
    return KeyboardApp(directory=directory, first_enrolment_path=directory)._lock_directory()


@pytest.mark.parametrize("lock_directory", [lock_phone_directory, lock_app_directory])
def test_lock_is_released_although_a_child_process_has_its_descriptor(tmp_path, monkeypatch, lock_directory):
    descriptors = []
    open_file = os.open

    def record_descriptor(*arguments):
        descriptors.append(open_file(*arguments))
        return descriptors[-1]

    monkeypatch.setattr(os, "open", record_descriptor)
    with lock_directory(tmp_path):
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=descriptors[:1])
    with child, lock_directory(tmp_path):
        assert child.poll() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="executors refuse jobs after the main thread")
def test_session_runs_after_the_main_thread_has_returned():
    result = subprocess.run([sys.executable, "-c", UNJOINED_THREAD_SCRIPT], capture_output=True, text=True)
    assert result.stdout == "finished\n", result.stderr
