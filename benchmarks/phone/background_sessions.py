"""One app under a phone's background budget: a part of a core, and sessions that end with SIGKILL.

    python -m benchmarks.phone.background_sessions --data MESSAGES.jsonl --set model.name=EleutherAI/pythia-1b

Each session is a new process that calls `run_phone_session`, starting from an empty directory. SIGSTOP and
SIGCONT limit its speed. The first sessions are short, so that kills also hit the download and the decoding.
Each line of the output is a session, and the last one is the result.
"""

import collections
import contextlib
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

from benchmarks.package.deployment import build_parser, start_deployment

PERIOD_SECONDS = 0.2
APP_SCRIPT = """
import json, sys, splittune
enrolment_path, data_path, directory = sys.argv[1:]
messages = [splittune.Message(index, json.loads(line)["text"]) for index, line in enumerate(open(data_path))]
settings = splittune.build_settings({"phone.epoch_interval_seconds": 0, "phone.role": "train"})
result = splittune.run_phone_session(enrolment_path, messages, directory, settings).training
sys.exit(0 if result and result.is_finished else 3)
"""


class Observation(NamedTuple):
    """Of a suspended process."""

    holds_lock: bool
    peak_resident_megabytes: float
    storage_megabytes: float


def run_session(
    command: list[str], directory: Path, session_seconds: float, speed: float
) -> tuple[int, list[Observation]]:
    """Return the exit status, and an observation for each suspension."""
    observations = []
    deadline = time.monotonic() + session_seconds
    with subprocess.Popen(command) as process:
        while time.monotonic() < deadline and process.poll() is None:
            time.sleep(speed * PERIOD_SECONDS)
            process.send_signal(signal.SIGSTOP)
            resume_time = time.monotonic() + (1 - speed) * PERIOD_SECONDS
            time.sleep((1 - speed) * PERIOD_SECONDS / 2)
            with contextlib.suppress(OSError, IndexError):
                kibibytes = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0]
                holds_lock = any(
                    "lock:" in path.read_text() for path in Path(f"/proc/{process.pid}/fdinfo").iterdir()
                )
                observations.append(
                    Observation(holds_lock, round(int(kibibytes) * 1024 / 1e6), count_megabytes(directory))
                )
            time.sleep(max(resume_time - time.monotonic(), 0))
            process.send_signal(signal.SIGCONT)
        process.kill()
    return process.returncode, observations


def count_megabytes(directory: Path) -> float:
    return round(sum(path.stat().st_size for path in directory.rglob("*")) / 1e6, 1)


def main() -> None:
    parser = build_parser(__doc__)
    parser.add_argument("--first-session-seconds", type=float, default=3, help="each next one has twice that")
    parser.add_argument("--max-session-seconds", type=float, default=600)
    parser.add_argument("--python", default=sys.executable, help="the phone's command, as in splittune-phone")
    parser.add_argument("--speed", type=float, default=0.25, help="the fraction of the time that it runs")
    parser.add_argument("--max-sessions", type=int, default=100)
    arguments = parser.parse_args()
    with start_deployment(arguments) as deployment, deployment.run.open_ledger() as ledger:
        directory = deployment.directory / "app"
        paths = (deployment.run.enrolment_path, deployment.directory / "messages.jsonl", directory)
        command = [*shlex.split(arguments.python), "-c", APP_SCRIPT, *map(str, paths)]
        status, all_flags = -1, []
        for index in range(arguments.max_sessions):
            seconds = min(arguments.first_session_seconds * 2**index, arguments.max_session_seconds)
            initial_seconds = sum(os.times()[2:4])
            status, observations = run_session(command, directory, seconds, arguments.speed)
            all_flags += [item.holds_lock for item in observations]
            session = {
                "max_seconds": seconds,
                "status": status,
                "processor_seconds": round(sum(os.times()[2:4]) - initial_seconds, 1),
                "package_megabytes": count_megabytes(directory / "package" / "files"),
                "decoded_megabytes": count_megabytes(directory / "package" / "decoded"),
                "state_megabytes": count_megabytes(directory / "state"),
                "peak_storage_megabytes": max(item.storage_megabytes for item in observations),
                "peak_resident_megabytes": max(item.peak_resident_megabytes for item in observations),
                "step_count": sum(1 for _ in ledger.iterate_updates()),
            }
            print(json.dumps(session), flush=True)
            if status not in (3, -signal.SIGKILL):
                break
        steps = list(ledger.iterate_updates())
    epoch_token_counts = collections.Counter[int]()
    for step in steps:
        epoch_token_counts[step.epoch_index] += step.token_count
    figures = {
        "is_finished": status == 0,
        "epoch_token_counts": epoch_token_counts,
        "uncovered_step_count": sum(step.phone_update_index is None for step in steps),
        "suspension_count": len(all_flags),
        "locked_suspension_count": sum(all_flags),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
