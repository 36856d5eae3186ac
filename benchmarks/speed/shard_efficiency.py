"""One shard's tokens per core-second, its CPU share outside the model, and step latency against its load.

    python -m benchmarks.speed.shard_efficiency --corpus messages.jsonl --workers 4 --phones 4

Every step computes on one thread, so that the model's thread time is complete. The phones are equally large
and have one step in flight each. `load` is the shard's CPU time over its workers' time: raise it with
`--phones`. The matrix rate is sampled during the run, on the same cores, and the model's FLOPs are counted as
in roofline.py, with one evaluation of the head in each step. Each line of output is a JSON object.
"""

import argparse
import itertools
import json
import statistics
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.speed.measured_run import UNLIMITED_IN_FLIGHT, build_equal_phones, load_messages, measure_run
from benchmarks.speed.roofline import build_matrix_products, count_step_flops
from benchmarks.traffic.data_sets import Messages
from splittune.config.data import SampleSettings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.backend import select_backend, set_thread_count
from splittune.model.batch import build_token_batch
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import tokenize_messages
from splittune.simulation.link import LINK_NAMES

SAMPLE_INTERVAL_SECONDS = 1.0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--messages", type=int, default=200, help="of each phone")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--pack", action="store_true")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--phones", nargs="+", type=int, default=[4])
    parser.add_argument("--link", choices=LINK_NAMES, default="none")
    parser.add_argument("--config", type=Path, help="TOML file with other settings")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def count_token_flops(phones: Messages, arguments: argparse.Namespace) -> float:
    spec = inspect_model(ModelSettings(name=arguments.model))
    settings = SampleSettings(pack=arguments.pack)
    tokenizer = load_tokenizer(spec)
    samples = [
        sample for texts in phones.values() for sample in tokenize_messages(texts, tokenizer, spec, settings)
    ]
    layout = build_token_batch(samples).layout
    return count_step_flops(spec, layout, "shard") / layout.token_count


def sample_matrix_rates(stop: threading.Event) -> tuple[float, float]:
    """Return the best shape's median, and the fastest single product, in FLOPs per CPU second."""
    set_thread_count(1)
    products = build_matrix_products(select_backend(ComputeSettings()).matrix_dtype)
    rates = defaultdict(list)
    while not stop.wait(SAMPLE_INTERVAL_SECONDS):
        for flops, product in products.items():
            start_seconds = time.thread_time()
            product()
            rates[flops].append(flops / (time.thread_time() - start_seconds))
    return max(map(statistics.median, rates.values())), max(map(max, rates.values()))


def main() -> None:
    arguments = parse_arguments()
    training, held_out = load_messages(arguments.corpus)
    held_out = build_equal_phones(held_out, 1, 2)
    overrides = UNLIMITED_IN_FLIGHT | {
        "model.name": arguments.model,
        "training.epochs": arguments.epochs,
        "samples.pack": arguments.pack,
        "compute.threads_per_step": 1,
        "cluster.shards": 1,
        "shard.worker_count": arguments.workers,
        "phone.pipeline_depth": 1,
        "fleet.link": arguments.link,
    }
    for _, phone_count in itertools.product(range(arguments.repeats), arguments.phones):
        phones = build_equal_phones(training, phone_count, arguments.messages)
        with ThreadPoolExecutor(1) as executor:
            matrix_rates = executor.submit(sample_matrix_rates, stop := threading.Event())
            try:
                run = measure_run(phones, held_out, arguments.config, overrides)
            finally:
                stop.set()
        summary = run.summary
        (median_rate, peak_rate) = matrix_rates.result()
        token_rate = summary.acknowledged_token_count / run.shard_cpu_seconds
        flop_rate = token_rate * count_token_flops(phones, arguments)
        result = {
            "phones": phone_count,
            "steps": summary.acknowledged_step_count,
            "tokens_per_core_second": round(token_rate),
            "peak_matrix_gflops": round(peak_rate / 1e9),
            "fraction": round(flop_rate / median_rate, 3),
            "fraction_of_peak": round(flop_rate / peak_rate, 3),
            "non_model_share": round(1 - run.shard_model_seconds / run.shard_cpu_seconds, 3),
            "phone_codec_share": round(summary.phone_codec_seconds / summary.phone_compute_seconds, 3),
            "load": round(run.shard_cpu_seconds / (arguments.workers * summary.training_seconds), 2),
            "p50_seconds": round(summary.step_latency_p50_seconds, 2),
            "p99_seconds": round(summary.step_latency_p99_seconds, 2),
        }
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
