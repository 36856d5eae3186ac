"""Training tokens per second of a whole `simulate` run and of stock PEFT, on the same samples and cores.

    python -m benchmarks.throughput --corpus messages.jsonl

The candidates run alternately. Calibration, model loading and evaluation are timed in none of them. A PEFT
loop's rate does not depend on the epoch, so it runs one. Each line of output is a JSON object.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

from benchmarks.traffic.data_sets import split_users
from splittune.config.loading import load_settings
from splittune.processes import count_usable_cores
from splittune.report.held_out import write_messages
from splittune.report.timeline import build_timeline
from splittune.server.monitoring import METRICS_FILE_NAME
from splittune.simulation.simulate import simulate

PEFT_MODES = ("stock", "tuned")
HELD_OUT_USER_COUNT = 8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--epochs", type=int, default=5)
    parser.add_argument("--pack", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--config", type=Path, help="settings of the simulation")
    parser.add_argument(
        "--candidates", nargs="+", default=["calibrated", *PEFT_MODES], help="codecs, `stock` or `tuned`"
    )
    return parser.parse_args()


def sum_shard_counters(run_directory: Path) -> Counter[str]:
    timeline = build_timeline(sorted(run_directory.rglob(METRICS_FILE_NAME)))
    assert timeline is not None
    return timeline.sum_counters()


def measure_simulation(arguments: argparse.Namespace, codec: str, directory: Path) -> dict[str, Any]:
    overrides = {
        "model.name": arguments.model,
        "codec.name": codec,
        "training.epochs": arguments.epochs,
        "samples.pack": arguments.pack,
    }
    with tempfile.TemporaryDirectory() as run_directory:
        summary = simulate(
            directory / "training.jsonl",
            Path(run_directory),
            load_settings(arguments.config, overrides),
            evaluation_data=directory / "held_out.jsonl",
        )
        counters = sum_shard_counters(Path(run_directory))
    return {
        "tokens_per_second": round(summary.tokens_per_second),
        "shard_cpu_seconds": counters["cpu_seconds_total"],
        "shard_model_thread_seconds": counters["model_cpu_seconds_total"],
        "phone_thread_seconds": round(summary.phone_compute_seconds),
        "phone_codec_thread_seconds": round(summary.phone_codec_seconds),
        "latency_seconds": [
            round(summary.step_latency_p50_seconds, 2),
            round(summary.step_latency_p99_seconds, 2),
        ],
        "perplexity": round(summary.perplexity, 2),
    }


def measure_peft(arguments: argparse.Namespace, mode: str, directory: Path) -> dict[str, Any]:
    command = [
        sys.executable,
        Path(__file__).with_name("centralized.py"),
        "train",
        "--mode",
        mode,
        "--epochs",
        1,
    ]
    command += ["--data", directory / "training.jsonl", "--eval-data", directory / "held_out.jsonl"]
    command += ["--model", arguments.model, "--threads", count_usable_cores(), *["--pack"] * arguments.pack]
    output = subprocess.check_output(list(map(str, command)), text=True, stderr=subprocess.DEVNULL)
    return {"tokens_per_second": round(json.loads(output.splitlines()[-1])["tokens_per_second"])}


def main() -> None:
    arguments = parse_arguments()
    training, held_out = split_users(arguments.corpus, "test")
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_messages(directory / "training.jsonl", training)
        write_messages(directory / "held_out.jsonl", dict(list(held_out.items())[:HELD_OUT_USER_COUNT]))
        for _ in range(arguments.repeats):
            for candidate in arguments.candidates:
                measure = measure_peft if candidate in PEFT_MODES else measure_simulation
                print(
                    json.dumps({"candidate": candidate} | measure(arguments, candidate, directory)),
                    flush=True,
                )


if __name__ == "__main__":
    main()
