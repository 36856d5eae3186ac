import subprocess
import sys

PAUSED_WORKER_SCRIPT = """
import os, signal
from splittune.forking import ForkedWorkers

workers = ForkedWorkers([os.getpid], process_count=2)
paused_id = workers.call_function(os.getpid)
os.kill(paused_id, signal.SIGSTOP)
print(workers.call_function(os.getpid) != paused_id, workers.process_count)
"""


def test_call_of_a_paused_worker_is_repeated_in_another():
    output = subprocess.check_output([sys.executable, "-c", PAUSED_WORKER_SCRIPT], text=True, timeout=60)
    assert output.split() == ["True", "1"]
