"""Measures a phone's bytes while shards are replaced, each by a new process with a new ID and an empty disk.

    python -m benchmarks.promises.preemption --data messages.jsonl --scenarios control killed notice nights

control: no fault. killed, notice: each shard gets SIGKILL or SIGTERM at the end of its lifetime.
nights: phones train one epoch in each session, and all shards are removed in between. sessions: its control.
"""

import argparse
import json
import shutil
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from splittune.audit.verification import verify_run
from splittune.config.data import DataFileSettings
from splittune.phone.data.reader import read_messages
from splittune.phone.history import AnyEvent, CommitEvent, GrantEvent
from tests.cluster_harness import read_events, start_harness

SCENARIOS = ("control", "killed", "notice", "sessions", "nights")
SHARD_COUNT = 2


def remove_shard(harness, index, signal_number):
    process = harness.cluster.processes[f"shard-{index}"]
    process.send_signal(signal_number)
    process.wait()
    shutil.rmtree(harness.get_shard_directory(index))


def start_new_shard(harness, index):
    harness.start_shard(index, None, "--id", f"shard-{time.time_ns()}")


def train_with_preemptions(harness, message_lists, signal_number, lifetime_seconds):
    """Return the number of replaced shards."""
    replaced_count, start_time = 0, time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        training = executor.submit(harness.train_phones, message_lists)
        while True:
            next_time = start_time + (replaced_count + 1) * lifetime_seconds / SHARD_COUNT
            if wait([training], max(next_time - time.monotonic(), 0)).done:
                assert all(result.is_finished for result in training.result())
                return replaced_count
            remove_shard(harness, replaced_count % SHARD_COUNT, signal_number)
            start_new_shard(harness, replaced_count % SHARD_COUNT)
            replaced_count += 1


def train_in_sessions(harness, message_lists, removes_shards):
    replaced_count = 0
    while not all(result.is_finished for result in harness.train_phones(message_lists, max_epochs=1)):
        if removes_shards:
            for index in range(SHARD_COUNT):
                remove_shard(harness, index, signal.SIGTERM)
            harness.wait_for_shards(0)
            for index in range(SHARD_COUNT):
                start_new_shard(harness, index)
            harness.wait_for_shards(SHARD_COUNT)
            replaced_count += SHARD_COUNT
    return replaced_count


def run_scenario(scenario, message_lists, values, lifetime_seconds):
    with (
        tempfile.TemporaryDirectory() as directory,
        start_harness(Path(directory), values, shard_count=SHARD_COUNT) as harness,
    ):
        start_time = time.monotonic()
        if scenario in ("sessions", "nights"):
            replaced_count = train_in_sessions(harness, message_lists, scenario == "nights")
        else:
            signal_number = signal.SIGKILL if scenario == "killed" else signal.SIGTERM
            lifetime_seconds = 1e6 if scenario == "control" else lifetime_seconds
            replaced_count = train_with_preemptions(harness, message_lists, signal_number, lifetime_seconds)
        duration_seconds = time.monotonic() - start_time
        harness.seal_run()
        findings = verify_run(harness.ledger, harness.settings, [harness.run.path], allows_subset=False)
        events = read_events(harness.phones_directory, AnyEvent)
        step_count = harness.ledger.read_status().update_count
    later_commits = [event for event in events if isinstance(event, CommitEvent) and event.epoch_index]
    return {
        "scenario": scenario,
        "seconds": round(duration_seconds),
        "replaced_shards": replaced_count,
        "uplink_bytes_per_phone": sum(event.uplink_bytes for event in events) // len(message_lists),
        "downlink_bytes_per_phone": sum(event.downlink_bytes for event in events) // len(message_lists),
        "steps": step_count,
        "grants": sum(isinstance(event, GrantEvent) for event in events),
        "later_epoch_attempts": len(later_commits),
        "later_epoch_keyframes": sum(not event.reference_version for event in later_commits),
        "violations": sum(findings.violation_counts.values()),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--phones", type=int, default=16)
    parser.add_argument("--messages", type=int, default=100, help="of each phone")
    parser.add_argument("--lifetime-seconds", type=float, default=60)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--set", nargs="+", default=[], metavar="SETTING=VALUE")
    arguments = parser.parse_args()
    users = read_messages(arguments.data, DataFileSettings()).values()
    message_lists = [texts[: arguments.messages] for texts in users if len(texts) >= arguments.messages]
    values = {"model.name": arguments.model, "training.epochs": 5, "shard.worker_count": 1}
    values |= dict(item.split("=", 1) for item in arguments.set)
    for scenario in arguments.scenarios:
        result = run_scenario(scenario, message_lists[: arguments.phones], values, arguments.lifetime_seconds)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
