"""A session beside an app's other threads and processes."""

import os
import subprocess
import sys

from splittune.phone.storage import lock_phone_directory

UNJOINED_THREAD_SCRIPT = """
import sys, threading
import splittune

def run_session():
    threading.main_thread().join()
    result = splittune.run_phone_session(sys.argv[1], [splittune.Message(1, "hello")], sys.argv[2])
    print(result.training.acknowledged_step_count)

threading.Thread(target=run_session).start()
"""


def test_lock_is_released_although_a_child_process_has_its_descriptor(tmp_path, monkeypatch):
    descriptors = []
    open_file = os.open

    def record_descriptor(*arguments):
        descriptors.append(open_file(*arguments))
        return descriptors[-1]

    monkeypatch.setattr(os, "open", record_descriptor)
    with lock_phone_directory(tmp_path):
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=descriptors[:1])
    with child, lock_phone_directory(tmp_path):
        assert child.poll() is None


def test_session_runs_after_the_main_thread_has_returned(harness, tmp_path):
    command = [sys.executable, "-c", UNJOINED_THREAD_SCRIPT, harness.run.enrolment_path, tmp_path]
    result = subprocess.run(
        command, capture_output=True, text=True, check=False, env=os.environ | {"OMP_NUM_THREADS": "2"}
    )
    assert result.stdout == "1\n", result.stderr
