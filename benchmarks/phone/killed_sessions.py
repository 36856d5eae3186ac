"""The share of steps without a phone update, in a fleet whose sessions end with SIGKILL.

    python -m benchmarks.phone.killed_sessions --data MESSAGES.jsonl --set model.name=EleutherAI/pythia-14m

Each session is a process. It is killed at a random time within the step that follows its last allowed one,
and its phone then waits for all others. The output is a JSON object.
"""

import json
import multiprocessing
import os
import random
import signal
import statistics
import threading
import time
from collections import deque
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from pathlib import Path

import splittune
from benchmarks.package.deployment import build_parser, start_deployment
from splittune.ledger.records import Stream
from splittune.phone.data.reader import read_messages


class SessionKiller(splittune.ProgressObserver):
    def __init__(self, step_count: int) -> None:
        self._step_count = step_count
        self._times = [time.monotonic()]

    def report_task(self, task: str, fraction: float) -> None:
        self._times.append(time.monotonic())
        if len(self._times) - 1 == self._step_count:
            step_seconds = (self._times[-1] - self._times[0]) / self._step_count
            timer = threading.Timer(random.random() * step_seconds, os.kill, (os.getpid(), signal.SIGKILL))
            timer.daemon = True
            timer.start()


def run_session(
    runtime: splittune.PhoneRuntime, messages: list[str], directory: Path, step_count: int
) -> None:
    random.seed()
    result = splittune.train_phone(runtime, messages, directory, observer=SessionKiller(step_count))
    os._exit(0 if result.is_finished else 1)


def main() -> None:
    parser = build_parser(__doc__)
    parser.add_argument("--phones", type=int, default=16, help="the users with the most messages")
    parser.add_argument("--active-phones", type=int, default=3)
    parser.add_argument("--session-steps", type=int, default=19)
    arguments = parser.parse_args()
    users = sorted(read_messages(arguments.data, splittune.Settings().data).values(), key=len, reverse=True)
    with start_deployment(arguments) as deployment:
        runtime = splittune.load_phone_runtime(deployment.run.phone_path, expands_weights=True)
        waiting = deque(range(min(arguments.phones, len(users))))
        running: dict[int, BaseProcess] = {}
        kill_count = 0
        while waiting or running:
            while waiting and len(running) < arguments.active_phones:
                index = waiting.popleft()
                inputs = (users[index][: arguments.messages], deployment.directory / f"phone-{index}")
                running[index] = multiprocessing.get_context("fork").Process(
                    target=run_session, args=(runtime, *inputs, arguments.session_steps)
                )
                running[index].start()
            wait([process.sentinel for process in running.values()])
            for index in [index for index, process in running.items() if process.exitcode is not None]:
                exit_code = running.pop(index).exitcode
                kill_count += exit_code == -signal.SIGKILL
                waiting.extend([index] if exit_code else [])
        with deployment.run.open_ledger() as ledger:
            steps = list(ledger.iterate_updates())
            update_count = sum(1 for _ in ledger.iterate_phone_updates())
            rounds = [item for item in ledger.iterate_rounds(Stream.PHONE) if item.update_count]
    uncovered_count = sum(step.phone_update_index is None for step in steps)
    figures = {
        "step_count": len(steps),
        "killed_session_count": kill_count,
        "phone_update_count": update_count,
        "uncovered_step_fraction": round(uncovered_count / len(steps), 3),
        "phone_round_count": len(rounds),
        "phone_mean_staleness": round(
            statistics.fmean(item.mean_staleness for item in rounds) if rounds else 0, 2
        ),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
