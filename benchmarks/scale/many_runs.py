"""Two shards' throughput and memory, with the same phones divided among any number of runs.

    python -m benchmarks.scale.many_runs --corpus messages.jsonl --runs 8

All processes are real. Each shard has `--workers` cores to itself, and the phones have the others, so that
the shards limit the throughput: `shard_load` is their processor time over those cores' time. The runs' ranks
cycle through `--ranks`. Memory is the proportional set size of a shard and its children. It prints JSON.
"""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import urllib3
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.speed.measured_run import UNLIMITED_IN_FLIGHT, build_equal_phones, load_messages
from splittune.report.held_out import write_messages
from splittune.simulation.local_cluster import LocalCluster, reserve_shard_urls

SHARD_COUNT = 2
START_TIMEOUT_SECONDS = 180


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--runs", type=int, default=8)
    parser.add_argument("--ranks", type=int, nargs="+", default=[8, 4, 16, 8])
    parser.add_argument("--phones", type=int, default=32, help="of all runs together")
    parser.add_argument("--messages", type=int, default=2000, help="of each phone")
    parser.add_argument("--workers", type=int, default=3, help="of each shard")
    parser.add_argument("--warm-up-seconds", type=float, default=8)
    parser.add_argument("--seconds", type=float, default=30)
    return parser.parse_args()


@contextlib.contextmanager
def use_cores(cores: Sequence[int]) -> Iterator[None]:
    """Processes that start in the body inherit them."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def create_runs(directory: Path, arguments: argparse.Namespace, shard_urls: Sequence[str]) -> list[Path]:
    paths = [directory / f"run-{index}" for index in range(arguments.runs)]
    for path, rank in zip(paths, itertools.cycle(arguments.ranks), strict=False):
        values = UNLIMITED_IN_FLIGHT | {"model.name": arguments.model, "model.lora_rank": rank}
        config_path = path.with_suffix(".toml")
        config_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items()))
        options = ["--shard-url", *shard_urls] if path == paths[0] else ["--deployment", str(paths[0])]
        command = [sys.executable, "-m", "splittune", "init", path, "--config", config_path, *options]
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
    return paths


def count_tokens(addresses: Sequence[str]) -> Counter[str]:
    """Return the acknowledged tokens of each run."""
    counts = Counter[str]()
    for address in addresses:
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            text = urllib3.request("GET", f"http://{address}/metrics", retries=False).data.decode()
            for family in text_string_to_metric_families(text):
                if family.name == "splittune_shard_acknowledged_tokens":
                    counts.update(
                        {sample.labels.get("run", ""): int(sample.value) for sample in family.samples}
                    )
    return counts


def list_processes(parents: Sequence[psutil.Process]) -> list[psutil.Process]:
    return [process for parent in parents for process in (parent, *parent.children())]


def measure_cpu_seconds(shards: Sequence[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in list_processes(shards))


def measure_shards(cluster: LocalCluster, addresses: Sequence[str], arguments: argparse.Namespace) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while len(+count_tokens(addresses)) < arguments.runs:
        cluster.supervise_processes()
        assert time.monotonic() < deadline, "\n".join(map(cluster.describe_log, cluster.processes))
        time.sleep(0.5)
    print(
        f"all runs train after {time.monotonic() - deadline + START_TIMEOUT_SECONDS:.0f} s", file=sys.stderr
    )
    time.sleep(arguments.warm_up_seconds)
    shards = [psutil.Process(cluster.processes[f"shard-{index}"].pid) for index in range(SHARD_COUNT)]
    start_counts, start_cpu_seconds, start_time = (
        count_tokens(addresses),
        measure_cpu_seconds(shards),
        time.monotonic(),
    )
    peak_bytes = 0
    while time.monotonic() < start_time + arguments.seconds:
        peak_bytes = max(
            peak_bytes, sum(process.memory_full_info().pss for process in list_processes(shards))
        )
        time.sleep(2)
    counts, seconds = count_tokens(addresses), time.monotonic() - start_time
    cpu_seconds = measure_cpu_seconds(shards) - start_cpu_seconds
    counts.subtract(start_counts)
    result = {
        "runs": arguments.runs,
        "run_tokens_per_second": sorted(round(count / seconds) for count in counts.values()),
        "shard_load": round(cpu_seconds / (seconds * SHARD_COUNT * arguments.workers), 2),
        "tokens_per_shard_cpu_second": round(counts.total() / cpu_seconds),
        "shard_peak_megabytes": round(peak_bytes / SHARD_COUNT / 1e6),
        "tokens_per_second": round(counts.total() / seconds),
    }
    print(json.dumps(result), flush=True)


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    phones = list(
        build_equal_phones(load_messages(arguments.corpus)[0], arguments.phones, arguments.messages).items()
    )
    with (
        tempfile.TemporaryDirectory() as directory_name,
        reserve_shard_urls(2 * SHARD_COUNT) as urls,
        LocalCluster(Path(directory_name) / "logs") as cluster,
    ):
        directory = Path(directory_name)
        addresses = [urlsplit(url).netloc for url in urls[SHARD_COUNT:]]
        run_paths = create_runs(directory, arguments, urls[:SHARD_COUNT])
        for index, address in enumerate(addresses):
            options = ["--url", urls[index], "--listen", "127.0.0.1", "--metrics", address]
            name = f"shard-{index}"
            with use_cores(cores[index * arguments.workers : (index + 1) * arguments.workers]):
                cluster.start_process(
                    name, ["shard", run_paths[0], *options, "--state-dir", directory / name]
                )
        with use_cores(cores[SHARD_COUNT * arguments.workers :]):
            cluster.start_process("aggregator", ["aggregator", run_paths[0]])
            for index, path in enumerate(run_paths):
                write_messages(path / "messages.jsonl", dict(phones[index :: arguments.runs]))
                data_options = ["--data", path / "messages.jsonl", "--state-dir", path / "phones"]
                cluster.start_process(f"fleet-{index}", ["fleet", path / "phone", *data_options])
        measure_shards(cluster, addresses, arguments)


if __name__ == "__main__":
    main()
