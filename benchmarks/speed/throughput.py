"""Training tokens per second of a whole `simulate` run and of PEFT loops, on the same text and cores.

    python -m benchmarks.speed.throughput --corpus DATA --candidates calibrated stock:8 tuned svd@../old

The candidates run alternately, each in new processes. `tokens_per_second` excludes calibration, model
loading and evaluation, and `command_seconds` includes them. A PEFT loop's rate does not depend on its length,
so it runs one epoch of a random subset. Each line of output is a JSON object.
"""

import argparse
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from benchmarks.speed.measured_run import build_equal_phones, load_messages
from splittune.processes import count_usable_cores
from splittune.report.held_out import write_messages
from splittune.simulation.link import LINK_NAMES

PEFT_MODES = ("stock", "tuned")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--users", type=int, help="train on this many users only")
    parser.add_argument("--messages", type=int, help="give each of `--users` this many messages")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--pack", action="store_true")
    parser.add_argument("--link", choices=LINK_NAMES, default="none")
    parser.add_argument("--peft-messages", type=int, default=1000, help="size of a PEFT loop's subset")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--config", type=Path, help="settings of the simulation")
    parser.add_argument(
        "--candidates",
        nargs="+",
        default=["calibrated", *PEFT_MODES],
        help="codecs, `stock` or `tuned`; the suffix `:N` sets the threads of a step, and the suffix\n"
        "`@DIRECTORY` runs a checkout of another commit",
    )
    return parser.parse_args()


def measure_simulation(
    arguments: argparse.Namespace, codec: str, thread_count: str, checkout: str, directory: Path
) -> dict[str, Any]:
    config = arguments.config.read_text() if arguments.config else ""
    config += f"\n[compute]\nthreads_per_step = {thread_count}" if thread_count else ""
    (directory / "settings.toml").write_text(config)
    command = ["-m", "splittune", "simulate", "--codec", codec, "--epochs", arguments.epochs]
    command += ["--config", directory / "settings.toml", "--output-dir", directory / "run"]
    command += ["--link", arguments.link]
    start_times = os.times()
    run_training(command, arguments, directory, {"PYTHONPATH": f"{checkout}/src"} if checkout else {})
    end_times = os.times()
    summary = json.loads((directory / "run" / "summary.json").read_text())
    return {
        "tokens_per_second": round(summary["acknowledged_token_count"] / summary["training_seconds"]),
        "tokens": summary["acknowledged_token_count"],
        "command_seconds": round(end_times.elapsed - start_times.elapsed),
        "cpu_seconds": round(sum(end_times[:4]) - sum(start_times[:4])),
        "perplexity": round(summary["perplexity"], 2),
    }


def measure_peft(
    arguments: argparse.Namespace, mode: str, thread_count: str, directory: Path
) -> dict[str, Any]:
    command = ["-m", "benchmarks.accuracy.centralized", "time", "--mode", mode, "--epochs", 1]
    output = run_training(
        [*command, "--threads", thread_count or count_usable_cores()], arguments, directory, {}
    )
    result = json.loads(output.splitlines()[-1])
    return {"tokens_per_second": round(result["tokens_per_second"]), "tokens": result["token_count"]}


def run_training(
    command: list[Any], arguments: argparse.Namespace, directory: Path, environment: dict[str, str]
) -> str:
    command = [sys.executable, *command, "--model", arguments.model, *["--pack"] * arguments.pack]
    command += ["--data", directory / "training.jsonl", "--eval-data", directory / "held_out.jsonl"]
    process = subprocess.run(
        list(map(str, command)), env=os.environ | environment, capture_output=True, text=True
    )
    if process.returncode:
        sys.exit(process.stderr)
    return process.stdout


def main() -> None:
    arguments = parse_arguments()
    training, held_out = load_messages(arguments.corpus)
    if arguments.messages:
        training = build_equal_phones(training, arguments.users, arguments.messages)
    training = dict(itertools.islice(training.items(), arguments.users))
    texts = list(itertools.chain.from_iterable(training.values()))
    subset = {"subset": random.Random(0).sample(texts, min(arguments.peft_messages, len(texts)))}
    for _, candidate in itertools.product(range(arguments.repeats), arguments.candidates):
        name, _, checkout = candidate.partition("@")
        name, _, thread_count = name.partition(":")
        with tempfile.TemporaryDirectory() as directory_name:
            directory = Path(directory_name)
            write_messages(directory / "training.jsonl", subset if name in PEFT_MODES else training)
            write_messages(directory / "held_out.jsonl", held_out)
            if name in PEFT_MODES:
                result = measure_peft(arguments, name, thread_count, directory)
            else:
                result = measure_simulation(arguments, name, thread_count, checkout, directory)
        print(json.dumps({"candidate": candidate} | result), flush=True)


if __name__ == "__main__":
    main()
