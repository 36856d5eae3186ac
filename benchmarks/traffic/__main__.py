"""Measure whole-run traffic and accuracy, and write the tables and the plot. Linux only.

    python -m benchmarks.traffic --data messages.jsonl

Runs that `traffic.jsonl` in the output directory already holds are not repeated. Without --data, only the
tables and the plot are rewritten.
"""

import argparse
import json
import os
import queue
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.traffic.comparison import pair_records, read_records
from benchmarks.traffic.measurement import BENCHMARK_DIRECTORY, measure_run
from benchmarks.traffic.plan import Run, list_runs
from benchmarks.traffic.tables import write_tables


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, help="The Self-dialogue Corpus, as JSON Lines")
    parser.add_argument("--output-dir", type=Path, default=BENCHMARK_DIRECTORY / "results")
    parser.add_argument(
        "--match", default="", help="regular expression for scenario/model/samples/codec/seed"
    )
    parser.add_argument("--cores-per-run", type=int, default=4)
    parser.add_argument(
        "--partition",
        type=int,
        nargs=2,
        default=(0, 1),
        metavar=("INDEX", "COUNT"),
        help="measure only this machine's part of the matching runs",
    )
    parser.add_argument("--no-report", action="store_true", help="write neither the tables nor the plot")
    return parser.parse_args()


def measure_runs(runs: list[Run], corpus_path: Path, records_path: Path, cores_per_run: int) -> int:
    """Append each run's record, and return the number of runs that failed."""
    cores = sorted(os.sched_getaffinity(0))
    slot_count = max(1, len(cores) // cores_per_run)
    free_slots: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for index in range(slot_count):
        free_slots.put(cores[index * cores_per_run : (index + 1) * cores_per_run])

    def measure_in_slot(run: Run) -> bool:
        slot = free_slots.get()
        try:
            record = measure_run(run, corpus_path, slot)
        except RuntimeError as error:
            print(f"{run.name} failed: {error}", flush=True)
            return False
        finally:
            free_slots.put(slot)
        with records_path.open("a") as file:
            file.write(json.dumps(record, separators=(",", ":")) + "\n")
        megabytes = (record["uplink_bytes"] + record["downlink_bytes"]) / 1e6
        print(f"{run.name}: {megabytes:.1f} MB, perplexity {record['perplexity']:.3f}", flush=True)
        return True

    with ThreadPoolExecutor(slot_count) as executor:
        return list(executor.map(measure_in_slot, runs)).count(False)


def main() -> None:
    arguments = parse_arguments()
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    records_path = arguments.output_dir / "traffic.jsonl"
    records_path.touch()
    failure_count = 0
    if arguments.data:
        index, count = arguments.partition
        runs = [run for run in list_runs() if re.search(arguments.match, run.name)][index::count]
        records = read_records(records_path)
        missing_runs = [run for run in runs if run.name not in records]
        failure_count = measure_runs(missing_runs, arguments.data, records_path, arguments.cores_per_run)
    if not arguments.no_report:
        from benchmarks.traffic.plot import write_plot  # Machines that only measure need no matplotlib.

        comparisons = pair_records(read_records(records_path))
        write_tables(comparisons, arguments.output_dir / "traffic.md")
        write_plot(comparisons, arguments.output_dir / "traffic.png")
    sys.exit(f"{failure_count} runs failed" if failure_count else 0)


if __name__ == "__main__":
    main()
