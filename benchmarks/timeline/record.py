"""Run a command, and sample its processes and its Prometheus metrics until it exits.

    python -m benchmarks.timeline.record --role shard --output a.samples.jsonl \\
        --metrics-url http://127.0.0.1:9410/metrics -- splittune shard ...

The first line of the output describes the command, and each further one is a `Sample`. Linux only.
"""

import argparse
import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import msgspec
import psutil
from prometheus_client.parser import text_string_to_metric_families

MEAN_INTERVAL_SECONDS = 0.5
COUNTER_INTERVAL_SECONDS = 30
STATE_METRIC_NAMES = {
    *("workers", "busy_workers", "queued_passes", "pending_updates", "in_flight_tokens", "waiting_steps"),
    *("acknowledged_tokens_total", "is_standby", "queued_submissions", "running_commits", "store_contact"),
}
"""In every sample. All other metrics are recorded once in `COUNTER_INTERVAL_SECONDS`."""


class Header(msgspec.Struct):
    role: str
    host: str
    core_count: int
    start_time: float


class Sample(msgspec.Struct, array_like=True):
    time: float
    cpu_seconds: float
    """Since the start, of all the command's processes."""
    disk_thread_count: int
    """Threads in uninterruptible sleep."""
    is_sending: bool
    """Whether one of its TCP sockets has bytes that the peer has not acknowledged."""
    resident_bytes: int
    metrics: dict[str, float]
    exit_status: int | None = None
    steal_seconds: float = 0.0
    """For each core of the machine: time in which it was runnable, but the hypervisor did not run it."""


def read_metrics(url: str) -> dict[str, float]:
    """Return nothing while the server is starting or has stopped."""
    try:
        with urllib.request.urlopen(url, timeout=1) as reply:
            text = reply.read().decode()
    except OSError:
        return {}
    metrics = {}
    for family in text_string_to_metric_families(text):
        for sample in family.samples:
            labels = [value for name, value in sample.labels.items() if name != "run"]
            metrics[":".join([sample.name.split("_", 2)[2], *labels])] = sample.value
    return metrics


def list_sending_sockets() -> set[str]:
    paths = (path for name in ("tcp", "tcp6") if (path := Path("/proc/net", name)).exists())
    rows = (line.split() for path in paths for line in path.read_text().splitlines()[1:])
    return {f"socket:[{row[9]}]" for row in rows if row[3] == "01" and int(row[4].partition(":")[0], 16)}


def sample_processes(root: psutil.Process) -> Sample:
    sample = Sample(round(time.time(), 3), 0.0, 0, False, 0, {})
    sample.steal_seconds = round(psutil.cpu_times().steal / psutil.cpu_count(), 2)
    sending_sockets = list_sending_sockets()
    for process in [root, *root.children(recursive=True)]:
        with contextlib.suppress(psutil.Error, OSError):
            sample.cpu_seconds = round(sample.cpu_seconds + sum(process.cpu_times()[:4]), 2)
            sample.resident_bytes += process.memory_info().rss
            for path in Path(f"/proc/{process.pid}/task").glob("*/stat"):
                sample.disk_thread_count += path.read_text().rpartition(") ")[2].startswith("D")
            if sending_sockets:
                descriptors = Path(f"/proc/{process.pid}/fd").iterdir()
                sample.is_sending |= not sending_sockets.isdisjoint(map(os.readlink, descriptors))
    return sample


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--role", required=True, help="shard, phone, aggregator, store, or a phase's name")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--metrics-url")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    header = Header(arguments.role, socket.gethostname(), len(os.sched_getaffinity(0)), time.time())
    child = psutil.Popen(arguments.command)
    signal.signal(signal.SIGTERM, lambda *_: child.terminate())
    counter_time = 0.0
    with arguments.output.open("wb", buffering=0) as file:
        file.write(msgspec.json.encode(header) + b"\n")
        while child.returncode is None:
            sample = sample_processes(child)
            sample.metrics = read_metrics(arguments.metrics_url) if arguments.metrics_url else {}
            if sample.metrics and sample.time > counter_time:
                counter_time = sample.time + COUNTER_INTERVAL_SECONDS
            else:
                sample.metrics = {
                    name: sample.metrics[name] for name in STATE_METRIC_NAMES & {*sample.metrics}
                }
            file.write(msgspec.json.encode(sample) + b"\n")
            # A random interval cannot synchronize with the servers' periodic work.
            with contextlib.suppress(subprocess.TimeoutExpired, psutil.TimeoutExpired):
                child.wait(MEAN_INTERVAL_SECONDS * random.uniform(0.5, 1.5))
        final = msgspec.structs.replace(sample, time=time.time(), exit_status=int(child.returncode))
        file.write(msgspec.json.encode(final) + b"\n")
    sys.exit(child.returncode)


if __name__ == "__main__":
    main()
