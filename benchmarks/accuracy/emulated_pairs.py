"""Emulate runs in a repeatable order of steps, and measure the accuracy gate with stock PEFT.

    python -m benchmarks.accuracy.emulated_pairs --corpus corpora/forum --results runs.jsonl

Each corpus is a directory with `train.jsonl` and `held_out.jsonl`. Every run that `--results` lacks is
appended to it as a JSON line. The output compares each case with the `none` runs of the same seeds.
Set `OMP_NUM_THREADS=1`, and `OMP_WAIT_POLICY=PASSIVE` if several of these processes share cores.
"""

import argparse
import contextlib
import itertools
import json
import tempfile
import time
from pathlib import Path
from typing import Any

import torch

from benchmarks.accuracy.cases import CASE_SETTINGS, Job, append_record, read_records, run_stock_peft
from benchmarks.accuracy.emulated_run import Capacity
from benchmarks.accuracy.emulation import create_worker, summarize_run, train_adapters
from benchmarks.accuracy.gate import format_gate_table
from splittune.config.loading import build_settings
from splittune.config.model import ModelSettings
from splittune.model.export import export_adapter
from splittune.phone.data.reader import read_messages

CASE_NAMES = ["none", "default", "package-alone", "codec-alone"]


def emulate_job(job: Job, arguments: argparse.Namespace, adapter_directory: Path) -> dict[str, Any]:
    """Train, write the exported average to `adapter_directory`, and return the run's statistics."""
    settings = build_settings(
        {"model.name": job.model, "seed": job.seed} | CASE_SETTINGS[job.case] | job.overrides
    )
    worker = create_worker(
        settings, read_messages(job.training_path, settings.data), thread_count=arguments.threads
    )
    start_time = time.perf_counter()
    weights, run = train_adapters(
        settings, worker, Capacity(), "steered", None, arguments.workers, thread_count=arguments.threads
    )
    training_seconds = time.perf_counter() - start_time
    export_adapter(worker.shard_model.spec, torch.from_numpy(weights), adapter_directory)
    return summarize_run(worker, run) | {"training_seconds": round(training_seconds)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True)
    parser.add_argument("--corpus", type=Path, nargs="+", default=[])
    parser.add_argument("--case", choices=CASE_NAMES, nargs="+", default=CASE_NAMES[:2])
    parser.add_argument("--seed", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--model", default=ModelSettings().name)
    parser.add_argument("--workers", type=int, default=1, help="steps computed at once")
    parser.add_argument("--threads", type=int, default=1, help="of each worker")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    parser.add_argument("--keep-adapters", type=Path, metavar="DIRECTORY", help="keep the adapters here")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    overrides = dict(assignment.split("=", 1) for assignment in arguments.set)
    for corpus, seed, case in itertools.product(arguments.corpus, arguments.seed, arguments.case):
        job = Job(model=arguments.model, corpus=corpus, case=case, seed=seed, overrides=overrides)
        if job.is_recorded(arguments.results):
            continue
        kept = arguments.keep_adapters
        with contextlib.nullcontext(kept) if kept else tempfile.TemporaryDirectory() as parent:
            directory = Path(parent) / job.name
            record = job.key | emulate_job(job, arguments, directory)
            (directory / "emulation.json").write_text(json.dumps(record))
            append_record(arguments.results, record | run_stock_peft(job, "evaluate", "--adapter", directory))
    print(format_gate_table(read_records(arguments.results)))


if __name__ == "__main__":
    main()
