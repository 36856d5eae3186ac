"""Memory of the processes of a `simulate` run, in MB. Linux only.

    python -m benchmarks.speed.simulation_memory [--seconds 240] --data messages.jsonl --output-dir run ...

Other options go to `simulate`. The output is one JSON object: the proportional set size (PSS) of each kind of
process when their sum peaks, and the median phone's private memory (USS), as a median over time.
"""

import argparse
import contextlib
import json
import math
import statistics
import subprocess
import sys
import time
from collections import Counter

import psutil

SAMPLE_INTERVAL_SECONDS = 2.0


def sample_memory(simulation: psutil.Process) -> tuple[Counter[str], list[int]]:
    """Return the PSS bytes of each kind of process, and the USS bytes of each phone."""
    proportional_bytes = Counter[str]()
    phone_private_bytes = []
    for process in (simulation, *simulation.children(recursive=True)):
        # A process that has just exited has no command line.
        with contextlib.suppress(psutil.Error, ValueError):
            command = process.cmdline()
            command_name = command[command.index("-m") + 2]
            memory = process.memory_full_info()
            if command_name == "fleet" and process.ppid() != simulation.pid:
                command_name = "phone"
                phone_private_bytes.append(memory.uss)
            proportional_bytes[command_name] += memory.pss
    return proportional_bytes, phone_private_bytes


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--seconds", type=float, default=math.inf, help="stop the run after this time")
    arguments, simulate_options = parser.parse_known_args()
    command = [sys.executable, "-m", "splittune", "simulate", *simulate_options]
    deadline = time.monotonic() + arguments.seconds
    peak_bytes = Counter[str]()
    median_private_bytes = []
    with subprocess.Popen(command, stdout=sys.stderr) as simulation:
        while simulation.poll() is None and time.monotonic() < deadline:
            proportional_bytes, phone_private_bytes = sample_memory(psutil.Process(simulation.pid))
            peak_bytes = max(peak_bytes, proportional_bytes, key=Counter.total)
            if phone_private_bytes:
                median_private_bytes.append(statistics.median(phone_private_bytes))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        if simulation.returncode:
            sys.exit(f"simulate exited with status {simulation.returncode}")
        simulation.terminate()
    result = {
        "total": peak_bytes.total(),
        **peak_bytes,
        "phone_private": statistics.median(median_private_bytes),
    }
    print(json.dumps({name: round(byte_count / 1e6) for name, byte_count in result.items()}))


if __name__ == "__main__":
    main()
