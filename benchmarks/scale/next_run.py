"""Measure `init --after` beside a running aggregator, for fleets of several sizes.

    python -m benchmarks.scale.next_run --directory DIRECTORY --phones 0 2500000

Each phone is enrolled with a token, and has a row in the sealed run. The output is one JSON object for each
size: the command's times and peak memory, and the aggregator's memory before and after it archives that run.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psutil

from benchmarks.scale.ledger_size import enrol_phones, get_phone_id, run_in_process
from splittune.ledger.client import Ledger
from splittune.ledger.opening import open_node
from splittune.ledger.records import RunState
from splittune.rpc.access import RunAccess
from splittune.run.directory import RunDirectory
from splittune.simulation.local_cluster import LocalCluster

WAVE_PHONE_COUNT = 10_000
ARCHIVE_SECONDS = 20


async def fill_run(access: RunAccess, phone_count: int) -> dict:
    node = open_node(access.store, access.run_id)
    await node.claim_leadership()
    for start in range(0, phone_count, WAVE_PHONE_COUNT):
        indices = range(start, min(start + WAVE_PHONE_COUNT, phone_count))
        await node.call(enrol_phones, list(map(get_phone_id, indices)), run_id=access.run_id)
    await node.call(Ledger.set_run_state, RunState.DRAINING, run_id=access.run_id)
    await node.call(Ledger.seal_run, run_id=access.run_id)
    assert node.leader
    await node.leader.write_snapshot(node.state.cut_snapshot())
    await node.close()
    return {}


def measure_command(*arguments: object) -> dict[str, float]:
    start_time = time.monotonic()
    process = subprocess.Popen([sys.executable, "-m", "splittune", *map(str, arguments)], stdout=sys.stderr)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0
    return {
        "seconds": round(time.monotonic() - start_time, 1),
        "cpu_seconds": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_megabytes": usage.ru_maxrss * 1024 // 10**6,
    }


def measure_next_run(directory: Path, model_name: str, phone_count: int) -> dict[str, float]:
    first = RunDirectory(directory / "first")
    options = ["--model", model_name, "--codec", "none", "--shard-url", "https://localhost:8443"]
    measure_command("init", first.path, *options)
    run_in_process(fill_run, first.ledger_access, phone_count)
    with LocalCluster(directory / "logs") as cluster:
        cluster.start_process("aggregator", ["aggregator", first.path])
        while "leads from" not in (directory / "logs" / "aggregator.log").read_text():
            assert cluster.processes["aggregator"].poll() is None
            time.sleep(0.5)
        aggregator = psutil.Process(cluster.processes["aggregator"].pid)
        resident_bytes = aggregator.memory_info().rss
        result = measure_command("init", directory / "next", "--after", first.path)
        time.sleep(ARCHIVE_SECONDS)
        return result | {
            "aggregator_megabytes": resident_bytes // 10**6,
            "aggregator_megabytes_after": aggregator.memory_info().rss // 10**6,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--directory", type=Path, required=True, help="a new one, which is deleted at the end"
    )
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--phones", type=int, nargs="+", default=[0, 1_000_000])
    arguments = parser.parse_args()
    for phone_count in arguments.phones:
        arguments.directory.mkdir()
        try:
            result = measure_next_run(arguments.directory, arguments.model, phone_count)
        finally:
            shutil.rmtree(arguments.directory)
        print(json.dumps({"phone_count": phone_count} | result), flush=True)


if __name__ == "__main__":
    main()
