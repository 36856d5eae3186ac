"""Acknowledged tokens per second of a GPU shard, with TLS, the codec and durable commits.

    python -m benchmarks.speed.gpu_shard --output-dir gpu-run --compare
    python -m benchmarks.speed.gpu_shard --output-dir gpu-run --device cpu --timer 220000

Without `--model`, the model has the shape of pythia-1b and random weights. Phones replay the recorded
frames of one packed batch (replayed_phone.py). Each repeat brings new phones to the same shard, is timed from
the first phone's start to the last one's exit, and prints a JSON object.
"""

import argparse
import json
import multiprocessing
import os
import random
import resource
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

import psutil
import torch

from benchmarks.speed.random_model import VOCABULARY_SIZE, write_random_model
from benchmarks.speed.replayed_phone import RecordedVisit, ReplayedFleet, record_visits, replace_computation
from splittune import example
from splittune.codec.calibrated import calibration
from splittune.config.loading import Settings, build_settings, format_settings
from splittune.config.model import ComputeSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.backend import use_threads
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.monitoring import METRICS_FILE_NAME
from splittune.phone.data.batches import build_samples, encode_messages, split_stream
from splittune.phone.data.reader import read_messages
from splittune.phone.runtime import PhoneRuntime
from splittune.processes import SINGLE_THREAD_ENVIRONMENT, count_usable_cores
from splittune.run.directory import RunDirectory
from splittune.run.initialization import initialize_run
from splittune.simulation.local_cluster import LOOPBACK_HOST, LocalCluster, reserve_shard_urls
from splittune.simulation.population import Population

BATCH_TOKEN_COUNT = 1024
METRICS_DELAY_SECONDS = 3
CALIBRATION_LINE_COUNT = 800


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--model")
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--codec", choices=["none", "calibrated"], default="calibrated")
    parser.add_argument("--timer", type=float, help="tokens/s of a timer that replaces the device")
    parser.add_argument(
        "--products", choices=["host", "device"], default="device", help="of the codec, with --timer"
    )
    parser.add_argument("--shard-cores", help="such as 0-15; by default, the phones share the shard's cores")
    parser.add_argument("--phones", type=int, default=64, help="of each repeat")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--batches", type=int, default=4, help="of each phone")
    parser.add_argument("--epochs", type=int, default=5)
    parser.add_argument(
        "--compare", action="store_true", help="also compare one step with the CPU in float32"
    )
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any other setting")
    return parser.parse_args()


def create_random_model(directory: Path, texts: list[str]) -> None:
    from benchmarks.scale.load_test_model import train_tokenizer

    write_random_model(directory)
    train_tokenizer(texts, VOCABULARY_SIZE).save(str(directory / "tokenizer.json"))


def measure_model(
    phone: PhoneModel, shard: ShardModel, samples: list[list[int]], compares: bool
) -> dict[str, float]:
    """Time the shard's model alone on one step, and compare its results with float32 on the CPU."""
    spec = shard.spec
    batch = build_token_batch(samples)
    weights = initialize_adapters(spec, 0) + 0.002 * torch.randn(spec.full_layout.value_count)
    phone_adapters, shard_adapters = weights.tensor_split([spec.phone_layout.value_count])
    activation = phone.compute_output(batch, phone_adapters)
    hidden = shard.compute_output(activation, batch.layout, shard_adapters)
    head_gradient = phone.head.compute_loss_gradient(hidden, batch)[1]

    def run_step(model: ShardModel) -> list[torch.Tensor]:
        shard_pass = model.forward(activation, batch.layout, shard_adapters)
        return [
            shard_pass.output,
            model.head.compute_expected_rows(shard_pass.output),
            *shard_pass.backward(head_gradient),
        ]

    outputs = run_step(shard)
    step_count = 0
    start_time = time.perf_counter()
    while time.perf_counter() < start_time + 1:
        run_step(shard)
        step_count += 1
    result = {
        "model_only_tokens_per_second": step_count * BATCH_TOKEN_COUNT / (time.perf_counter() - start_time)
    }
    if compares:
        with use_threads(count_usable_cores()):
            expected_outputs = run_step(ShardModel(spec, ComputeSettings(precision="float32")))
        names = ("final_hidden", "expected_rows", "cut_gradient", "adapter_gradient")
        for name, actual, expected in zip(names, outputs, expected_outputs, strict=True):
            result[f"{name}_error"] = float((actual - expected).norm() / expected.norm())
    return result


def prepare_run(
    settings: Settings, run: RunDirectory, shard_urls: list[str], texts: list[str], compares: bool
) -> tuple[list[RecordedVisit], dict[str, float]]:
    """Create the run and record its frames. This initializes CUDA, so it needs a process that never forks."""
    if settings.model.name.endswith("random-model") and not Path(settings.model.name).exists():
        create_random_model(Path(settings.model.name), texts)
    with mock.patch.object(calibration, "ComputeSettings", lambda: settings.compute):
        initialize_run(run.path, settings.get_run_settings(), settings.store, shard_urls=shard_urls)
    spec = inspect_model(settings.model)
    # The recorded samples must be full, as the phones' are.
    messages = encode_messages(texts, load_tokenizer(spec), spec, settings.samples)
    token_ids = [token_id for message in messages for token_id in message][:BATCH_TOKEN_COUNT]
    samples = build_samples(split_stream(token_ids, settings.samples), spec, settings.samples)
    phone = PhoneModel(spec, settings.compute)
    shard = ShardModel(spec, settings.compute, head=phone.head)
    codec = run.bundle.create_codec(spec, settings.compute)
    visits = record_visits(phone, shard, codec, samples, settings.training.epochs)
    return visits, measure_model(phone, shard, samples, compares)


def start_servers(
    cluster: LocalCluster,
    run: RunDirectory,
    settings: Settings,
    shard_url: str,
    arguments: argparse.Namespace,
) -> psutil.Process:
    """Return the shard."""
    settings_path = run.path / "settings.toml"
    settings_path.write_text(format_settings(settings))
    cluster.start_process("aggregator", ["aggregator", run.path])
    command = [
        *(["taskset", "-c", arguments.shard_cores] if arguments.shard_cores else []),
        sys.executable,
        "-m",
    ]
    command += (
        ["benchmarks.speed.timed_device", arguments.timer, arguments.products]
        if arguments.timer
        else ["splittune"]
    )
    command += ["shard", run.path, "--state-dir", run.path / "shards" / "shard", "--url", shard_url]
    command += ["--listen", LOOPBACK_HOST, "--config", settings_path]
    with (run.path / "logs" / "shard.log").open("ab") as log_file:
        cluster.processes["shard"] = subprocess.Popen(
            map(str, command), stderr=log_file, env=os.environ | SINGLE_THREAD_ENVIRONMENT
        )
    return psutil.Process(cluster.processes["shard"].pid)


def wait_for_shards(cluster: LocalCluster, shard_urls: list[str]) -> None:
    for url in shard_urls:
        while True:
            with socket.socket() as connection:
                if connection.connect_ex((LOOPBACK_HOST, urlsplit(url).port)) == 0:
                    break
            cluster.supervise_processes()
            time.sleep(0.2)


def sum_shard_metrics(run: RunDirectory) -> Counter[str]:
    totals = Counter[str]()
    for path in run.path.glob(f"shards/*/{METRICS_FILE_NAME}"):
        totals.update(json.loads(path.read_text().splitlines()[-1]))
    return totals


def count_acknowledged_tokens(run: RunDirectory) -> int:
    with run.open_ledger() as ledger:
        return ledger.read_status().token_count


def measure_parent_seconds(shard: psutil.Process) -> tuple[float, float]:
    """Return the processor time of the shard's event loop, and of all threads that share its GIL."""
    [main_thread] = [thread for thread in shard.threads() if thread.id == shard.pid]
    return main_thread.user_time + main_thread.system_time, sum(shard.cpu_times()[:2])


def measure_phones(
    fleet: ReplayedFleet, run: RunDirectory, shard: psutil.Process, phone_indexes: range
) -> dict[str, float]:
    initial_token_count = count_acknowledged_tokens(run)
    initial_metrics = sum_shard_metrics(run)
    initial_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    initial_loop_seconds, initial_parent_seconds = measure_parent_seconds(shard)
    start_time = time.perf_counter()
    fleet.run_phones(phone_indexes)
    seconds = time.perf_counter() - start_time
    loop_seconds, parent_seconds = measure_parent_seconds(shard)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    token_count = count_acknowledged_tokens(run) - initial_token_count
    time.sleep(METRICS_DELAY_SECONDS)
    metrics = sum_shard_metrics(run) - initial_metrics
    step_count = token_count // BATCH_TOKEN_COUNT
    problem_prefixes = ("refusals", "audits", "audit_violations", "reference_mismatches")
    return {
        "acknowledged_tokens_per_second": token_count / seconds,
        "seconds": seconds,
        "shard_cpu_seconds_per_step": metrics["cpu_seconds_total"] / step_count,
        "parent_cpu_seconds_per_step": (parent_seconds - initial_parent_seconds) / step_count,
        "event_loop_cpu_seconds_per_step": (loop_seconds - initial_loop_seconds) / step_count,
        "steps_per_pass": metrics["pass_steps_total"] / metrics["passes_total"],
        "model_cpu_seconds_per_step": metrics["model_cpu_seconds_total"] / step_count,
        "phone_cpu_seconds_per_step": (sum(usage[:2]) - sum(initial_usage[:2])) / step_count,
        "uplink_bytes_per_step": metrics["uplink_body_bytes_total"] / step_count,
        "downlink_bytes_per_step": metrics["downlink_body_bytes_total"] / step_count,
    } | {name: value for name, value in metrics.items() if name.startswith(problem_prefixes)}


def print_result(result: dict[str, float]) -> None:
    print(json.dumps({name: round(value, 4) for name, value in result.items()}), flush=True)


def build_run_settings(arguments: argparse.Namespace, calibration_path: Path) -> Settings:
    step_count = arguments.repeats * arguments.phones * arguments.batches * arguments.epochs
    return build_settings(
        {
            "model.name": arguments.model or str(arguments.output_dir.resolve() / "random-model"),
            "compute.device": arguments.device,
            "codec.name": arguments.codec,
            "codec.calibrated.calibration_file": str(calibration_path),
            "samples.pack": True,
            # The phones repeat one message, which they would otherwise leave out.
            "samples.max_phrase_repetitions": 0,
            "fleet.phones": arguments.repeats * arguments.phones,
            "fleet.active_phones": arguments.phones,
            "shard.keyframe_bytes_per_second": 10**10,
            "training.epochs": arguments.epochs,
            "training.planned_token_count": step_count * BATCH_TOKEN_COUNT,
            # Rounds and admission as in a large fleet, where neither limits a single machine.
            "training.round_token_count": 256 * BATCH_TOKEN_COUNT,
            "training.pace_phones": False,
            "phone.role": "train",
            "training.computing_token_count": 64 * BATCH_TOKEN_COUNT,
            "training.in_flight_token_count": 2 * arguments.phones * BATCH_TOKEN_COUNT,
        }
        | dict(assignment.split("=", 1) for assignment in arguments.set)
    )


def run_benchmark(arguments: argparse.Namespace, shard_urls: list[str]) -> None:
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    messages = read_messages(Path(example.__file__).with_name("train.jsonl"), Settings().data)
    texts = [text for user_texts in messages.values() for text in user_texts]
    calibration_path = arguments.output_dir.resolve() / "calibration.txt"
    words = " ".join(texts).split()
    random_generator = random.Random(0)
    lines = [" ".join(random_generator.sample(words, 11)) for _ in range(CALIBRATION_LINE_COUNT)]
    calibration_path.write_text("\n".join(lines), encoding="utf-8")
    settings = build_run_settings(arguments, calibration_path)
    run = RunDirectory(Path(tempfile.mkdtemp(prefix="run-", dir=arguments.output_dir)))
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        visits, result = pool.submit(
            prepare_run, settings, run, shard_urls, texts, arguments.compare
        ).result()
    print_result(result)

    with LocalCluster(run.path / "logs") as cluster:
        shard = start_servers(cluster, run, settings, shard_urls[0], arguments)
        runtime = PhoneRuntime(run.bundle)
        replace_computation(runtime, visits)
        # With its EOS, this message has two tokens, so every packed batch is full.
        phone_messages = ["a"] * (arguments.batches * BATCH_TOKEN_COUNT // 2)
        users = {str(index): phone_messages for index in range(settings.fleet.phones)}
        fleet = ReplayedFleet(
            runtime, Population(users, settings.fleet), run.path / "phones", settings.fleet, settings.phone
        )
        wait_for_shards(cluster, shard_urls)
        time.sleep(METRICS_DELAY_SECONDS)
        for start in range(0, settings.fleet.phones, arguments.phones):
            print_result(measure_phones(fleet, run, shard, range(start, start + arguments.phones)))
    token_count = count_acknowledged_tokens(run)
    assert token_count == settings.training.planned_token_count, f"the ledger holds {token_count} tokens"


def main() -> None:
    arguments = parse_arguments()
    torch.set_num_threads(1)
    with reserve_shard_urls(1) as shard_urls:
        run_benchmark(arguments, shard_urls)


if __name__ == "__main__":
    main()
