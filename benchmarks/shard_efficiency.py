"""One shard's tokens per core-second, its CPU share outside the model, and step latency against its load.

    python -m benchmarks.shard_efficiency --corpus messages.jsonl --workers 4 --phones 4

Every step computes on one thread, so that the model's thread time is complete. The phones are equally large
and have one step in flight each. `load` is the shard's CPU time over its workers' time: raise it with
`--phones`. Each line of output is a JSON object.
"""

import argparse
import itertools
import json
from pathlib import Path

from benchmarks.measured_run import UNLIMITED_IN_FLIGHT, build_equal_phones, load_messages, measure_run
from splittune.simulation.link import LINK_NAMES


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--messages", type=int, default=200, help="of each phone")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--phones", nargs="+", type=int, default=[4])
    parser.add_argument("--link", choices=LINK_NAMES, default="none")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    training, held_out = load_messages(arguments.corpus)
    overrides = UNLIMITED_IN_FLIGHT | {
        "model.name": arguments.model,
        "training.epochs": arguments.epochs,
        "compute.threads_per_step": 1,
        "cluster.shards": 1,
        "shard.worker_count": arguments.workers,
        "phone.pipeline_depth": 1,
        "fleet.link": arguments.link,
    }
    for _, phone_count in itertools.product(range(arguments.repeats), arguments.phones):
        phones = build_equal_phones(training, phone_count, arguments.messages)
        run = measure_run(phones, held_out, None, overrides)
        summary = run.summary
        result = {
            "phones": phone_count,
            "steps": summary.acknowledged_step_count,
            "tokens_per_core_second": round(summary.acknowledged_token_count / run.shard_cpu_seconds),
            "non_model_share": round(1 - run.shard_model_seconds / run.shard_cpu_seconds, 3),
            "phone_codec_share": round(summary.phone_codec_seconds / summary.phone_compute_seconds, 3),
            "load": round(run.shard_cpu_seconds / (arguments.workers * summary.training_seconds), 2),
            "p50_seconds": round(summary.step_latency_p50_seconds, 2),
            "p99_seconds": round(summary.step_latency_p99_seconds, 2),
        }
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
