"""Training tokens per second of a whole `simulate` run and of PEFT loops, on the same text and cores.

    python -m benchmarks.throughput --corpus messages.jsonl --candidates calibrated stock stock:8 tuned:16

The candidates run alternately. Calibration, model loading and evaluation are timed in none of them. A PEFT
loop's rate does not depend on its length, so it runs one epoch of a random subset. Each line of output is a
JSON object.
"""

import argparse
import itertools
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from benchmarks.measured_run import load_messages, measure_run
from benchmarks.traffic.data_sets import Messages
from splittune.processes import count_usable_cores
from splittune.report.held_out import write_messages

PEFT_MODES = ("stock", "tuned")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--users", type=int, help="train on this many users only")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--pack", action="store_true")
    parser.add_argument("--peft-messages", type=int, default=1000, help="size of a PEFT loop's subset")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--config", type=Path, help="settings of the simulation")
    parser.add_argument(
        "--candidates",
        nargs="+",
        default=["calibrated", *PEFT_MODES],
        help="codecs, `stock` or `tuned`; the suffix `:N` sets the threads of a step",
    )
    return parser.parse_args()


def measure_simulation(
    arguments: argparse.Namespace,
    codec: str,
    thread_count: int | None,
    training: Messages,
    held_out: Messages,
) -> dict[str, Any]:
    overrides = {
        "model.name": arguments.model,
        "codec.name": codec,
        "training.epochs": arguments.epochs,
        "samples.pack": arguments.pack,
    } | ({"compute.threads_per_step": thread_count} if thread_count else {})
    run = measure_run(training, held_out, arguments.config, overrides)
    summary = run.summary
    return {
        "tokens_per_second": round(summary.tokens_per_second),
        "tokens": summary.acknowledged_token_count,
        "shard_cpu_seconds": round(run.shard_cpu_seconds),
        "shard_model_thread_seconds": round(run.shard_model_seconds),
        "phone_thread_seconds": round(summary.phone_compute_seconds),
        "phone_codec_thread_seconds": round(summary.phone_codec_seconds),
        "perplexity": round(summary.perplexity, 2),
    }


def measure_peft(
    arguments: argparse.Namespace, mode: str, thread_count: int | None, training: Messages, held_out: Messages
) -> dict[str, Any]:
    texts = list(itertools.chain.from_iterable(training.values()))
    subset = random.Random(0).sample(texts, min(arguments.peft_messages, len(texts)))
    with tempfile.TemporaryDirectory() as directory:
        training_path, held_out_path = Path(directory, "training.jsonl"), Path(directory, "held_out.jsonl")
        write_messages(training_path, {"subset": subset})
        write_messages(held_out_path, held_out)
        command = [sys.executable, Path(__file__).with_name("centralized.py"), "train", "--mode", mode]
        command += ["--data", training_path, "--eval-data", held_out_path, "--model", arguments.model]
        command += ["--epochs", 1, "--threads", thread_count or count_usable_cores()]
        command += ["--pack"] * arguments.pack
        output = subprocess.check_output(list(map(str, command)), text=True, stderr=subprocess.DEVNULL)
    result = json.loads(output.splitlines()[-1])
    return {"tokens_per_second": round(result["tokens_per_second"]), "tokens": result["token_count"]}


def main() -> None:
    arguments = parse_arguments()
    training, held_out = load_messages(arguments.corpus)
    training = dict(itertools.islice(training.items(), arguments.users))
    for _, candidate in itertools.product(range(arguments.repeats), arguments.candidates):
        name, _, thread_suffix = candidate.partition(":")
        measure = measure_peft if name in PEFT_MODES else measure_simulation
        result = measure(arguments, name, int(thread_suffix) if thread_suffix else None, training, held_out)
        print(json.dumps({"candidate": candidate} | result), flush=True)


if __name__ == "__main__":
    main()
