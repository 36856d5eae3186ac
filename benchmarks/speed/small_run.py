"""Duration and processor time of one small `simulate` command, by phase and by kind of process.

    PYTHONPATH=CHECKOUT/src python benchmarks/speed/small_run.py --data train.jsonl --eval-data held_out.jsonl

It imports nothing from the project, so `PYTHONPATH` may select any release. Further options go to `simulate`.
Training lasts from the first step to the last receipt. A first run also calibrates, and compiles kernels.
The first lines give the end of each phase, and the processor seconds in it. The last is a JSON object.
"""

import argparse
import contextlib
import itertools
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import psutil

SAMPLE_INTERVAL_SECONDS = 0.5
PART_COUNT = 10
GAUGE_NAMES = ("in_flight_tokens", "worker_pending_tokens", "gradient_tokens")
ROLES = ("shard", "aggregator", "fleet")

CpuSample = tuple[float, Counter[str]]
"""A time, and the processor seconds that each role has used until then."""


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True, help="JSON Lines with `user` and `text`")
    parser.add_argument("--users", type=int, default=48)
    parser.add_argument("--user-seed", type=int, default=2, help="selects the users")
    parser.add_argument("--output-dir", type=Path, help="keep the data and the run in this new directory")
    return parser.parse_known_args()


def write_random_users(source: Path, destination: Path, user_count: int, seed: int) -> None:
    lines_by_user = defaultdict[str, list[bytes]](list)
    for line in source.read_bytes().splitlines(keepends=True):
        lines_by_user[json.loads(line)["user"]].append(line)
    users = random.Random(seed).sample(sorted(lines_by_user), user_count)
    destination.write_bytes(b"".join(line for user in users for line in lines_by_user[user]))


def sample_cpu_times(process: psutil.Popen) -> list[CpuSample]:
    """Return when `process` has ended. Each descendant counts up to its last sample."""
    samples: list[CpuSample] = []
    usage_by_process_id: dict[int, tuple[str, float]] = {}
    while process.poll() is None:
        with contextlib.suppress(psutil.Error):
            for member in [process, *process.children(recursive=True)]:
                with contextlib.suppress(psutil.Error):
                    if words := member.cmdline():
                        role = next((role for role in ROLES if role in words), "simulate")
                        usage_by_process_id[member.pid] = (role, sum(member.cpu_times()[:2]))
        totals = Counter[str]()
        for role, seconds in usage_by_process_id.values():
            totals[role] += seconds  # type: ignore[assignment]
        samples.append((time.time(), totals))
        with contextlib.suppress(psutil.TimeoutExpired):
            process.wait(SAMPLE_INTERVAL_SECONDS)
    return samples


def read_json_lines(run_directory: Path, pattern: str) -> list[list[dict[str, Any]]]:
    return [
        list(map(json.loads, filter(None, path.read_text().splitlines())))
        for path in run_directory.glob(pattern)
    ]


def describe_steps(histories: list[list[dict[str, Any]]], start_time: float, end_time: float) -> str:
    token_counts = Counter[int]()
    for event in itertools.chain.from_iterable(histories):
        if event["event"] == "commit":
            index = int(PART_COUNT * (event["time"] - start_time) / (end_time - start_time))
            token_counts[min(max(index, 0), PART_COUNT - 1)] += event["token_count"]
    rates = [round(PART_COUNT * token_counts[index] / (end_time - start_time)) for index in range(PART_COUNT)]
    return f"tokens/s in each tenth of the training: {' '.join(map(str, rates))}"


def describe_shards(logs: list[list[dict[str, Any]]], start_time: float, end_time: float) -> str:
    """Return the mean of each gauge, which tells where admitted steps are."""
    logs = [[sample for sample in log if start_time < sample["time"] < end_time] for log in logs]
    means = {
        name: [round(statistics.fmean(sample.get(name, 0) for sample in log)) for log in logs if log]
        for name in GAUGE_NAMES
    }
    return "shards: " + ", ".join(f"{name} {values}" for name, values in means.items())


def describe_phases(samples: list[CpuSample], end_times: dict[str, float], start_time: float) -> list[str]:
    lines = []
    previous = Counter[str]()
    for phase, end_time in end_times.items():
        _, totals = min(samples, key=lambda sample: abs(sample[0] - end_time))
        usage = ", ".join(f"{role} {seconds:.0f}" for role, seconds in sorted((totals - previous).items()))
        lines.append(f"{phase} at {end_time - start_time:.1f} s: {usage}")
        previous = totals
    return lines


def measure_command(data_path: Path, run_directory: Path, options: list[str]) -> dict[str, Any]:
    command = [sys.executable, "-m", "splittune", "simulate", "--epochs", "2", "--link", "4g"]
    command += ["--data", str(data_path), "--output-dir", str(run_directory), *options]
    with tempfile.TemporaryFile("w+") as log_file:
        start_time = time.time()
        process = psutil.Popen(command, stdout=log_file, stderr=subprocess.STDOUT)
        samples = sample_cpu_times(process)
        end_time = time.time()
        if process.returncode:
            log_file.seek(0)
            sys.exit(log_file.read())
    summary = json.loads((run_directory / "summary.json").read_text())
    token_count, training_seconds = summary["acknowledged_token_count"], summary["training_seconds"]
    histories = read_json_lines(run_directory, "phones/[0-9]*/history.jsonl")
    finish_times = sorted(
        max(event["time"] for event in events if event["event"] == "commit") for events in histories
    )
    end_times = {"start-up": finish_times[-1] - training_seconds}
    for percent in (50, 90, 100):
        end_times[f"{percent}% done"] = finish_times[(len(finish_times) * percent - 1) // 100]
    print(*describe_phases(samples, end_times | {"evaluation": end_time}, start_time), sep="\n")
    print(describe_steps(histories, end_times["start-up"], finish_times[-1]))
    metrics = read_json_lines(run_directory, "shards/*/metrics.jsonl")
    print(describe_shards(metrics, end_times["start-up"], finish_times[-1]))
    # `os.times` would miss the shards' workers, for which no parent waits.
    cpu_seconds = samples[-1][1].total()
    return {
        "tokens": token_count,
        "perplexity": round(summary["perplexity"], 2),
        "bytes_per_phone": round(summary["bytes_per_phone_mean"]),
        "rounds": summary["round_count"],
        "staleness": round(summary["mean_staleness"], 2),
        "p50_seconds": round(summary["step_latency_p50_seconds"], 1),
        "p99_seconds": round(summary["step_latency_p99_seconds"], 1),
        "command_seconds": round(end_time - start_time, 1),
        "cpu_seconds": round(cpu_seconds),
        "cpu_milliseconds_per_token": round(1000 * cpu_seconds / token_count, 3),
        "tokens_per_second": round(token_count / training_seconds),
    }


def main() -> None:
    arguments, options = parse_arguments()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.output_dir or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        data_path = directory / "users.jsonl"
        write_random_users(arguments.data, data_path, arguments.users, arguments.user_seed)
        print(json.dumps(measure_command(data_path, directory / "run", options)))


if __name__ == "__main__":
    main()
