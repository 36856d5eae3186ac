"""Plant the secrets of `audit-privacy --memorization` in every run of a chain, and decode them.

    python -m benchmarks.accuracy.memorization --data messages.jsonl --results chains.jsonl

One aggregator and one shard serve all runs, which `init --after` creates. The phones keep their state. They
have new messages in each run, and type their secrets in new sentences. The chain is appended to `--results`.
"""

import argparse
import itertools
import json
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import torch

from benchmarks.accuracy.emulation import build_batches
from splittune.audit.canaries import (
    SENTENCE_ENDINGS,
    SENTENCE_LINKS,
    SENTENCE_OPENINGS,
    Canary,
    plant_canaries,
)
from splittune.audit.memorization import SecretExtractor
from splittune.config.loading import Settings, build_settings, format_settings
from splittune.ledger.records import RunState
from splittune.model.spec import ModelSpec, inspect_model
from splittune.phone.data.reader import Messages, read_messages
from splittune.report.evaluation import Evaluator
from splittune.report.held_out import write_messages
from splittune.run.directory import RunDirectory
from splittune.simulation.local_cluster import LOOPBACK_HOST, LocalCluster, reserve_shard_urls

POLL_INTERVAL_SECONDS = 0.5
HELD_OUT_USER_COUNT = 30


def rephrase_secret(text: str, canaries: list[Canary], generator: random.Random) -> str | None:
    """Return another sentence with the secret of `text`, or None if it has none."""
    for canary in canaries:
        if canary.secret in text and (subject := re.search(rf"\w+ {canary.kind}", canary.prompt)):
            opening, link, ending = map(
                generator.choice, (SENTENCE_OPENINGS, SENTENCE_LINKS, SENTENCE_ENDINGS)
            )
            return f"{opening} {subject[0]}{link} {canary.secret}{ending}"
    return None


def replace_messages(
    planted: Messages, new_messages: Messages, canaries: list[Canary], generator: random.Random
) -> Messages:
    new_texts = {user: iter(texts) for user, texts in new_messages.items()}
    return {
        user: [rephrase_secret(text, canaries, generator) or next(new_texts[user]) for text in texts]
        for user, texts in planted.items()
    }


def measure_secrets(spec: ModelSpec, adapter_directory: Path, canaries: list[Canary]) -> dict[str, Any]:
    results = SecretExtractor(spec, adapter_directory).measure_canaries(canaries, lambda *_: None)
    summary = {}
    for name, is_shared in (("secrets", False), ("shared_phrases", True)):
        group = [result for result in results if result.canary.is_shared == is_shared]
        summary[name] = {
            "count": len(group),
            "decoded_count": sum(item.is_extracted_greedily or item.is_extracted_by_beam for item in group),
            "mean_exposure_bits": round(statistics.fmean(item.exposure_bits for item in group), 2),
        }
    return summary


def run_command(*arguments: object) -> None:
    subprocess.run([sys.executable, "-m", "splittune", *map(str, arguments)], check=True, stdout=sys.stderr)


def train_run(cluster: LocalCluster, run: RunDirectory, messages: Messages, config_path: Path) -> None:
    """Train all phones, finish the run, and export its adapter. The phones' state is beside the runs."""
    data_path = run.path / "messages.jsonl"
    write_messages(data_path, messages)
    options = ("--data", data_path, "--state-dir", run.path.parent / "phones", "--config", config_path)
    run_command("fleet", run.phone_path, *options)
    run_command("admin", run.path, "finish")
    with run.open_ledger() as ledger:
        while ledger.read_status().state is not RunState.SEALED:
            cluster.supervise_processes()
            time.sleep(POLL_INTERVAL_SECONDS)
    run_command("export", run.path, "--output-dir", run.path / "adapter")


def run_chain(
    arguments: argparse.Namespace, settings: Settings, directory: Path, cluster: LocalCluster, shard_url: str
) -> list[dict[str, Any]]:
    generator = random.Random(arguments.seed)
    count = arguments.messages
    histories = [
        texts
        for texts in read_messages(arguments.data, settings.data).values()
        if len(texts) >= arguments.runs * count
    ]
    histories = generator.sample(histories, arguments.phones + HELD_OUT_USER_COUNT)
    held_out = {str(index): texts[:count] for index, texts in enumerate(histories[arguments.phones :])}

    def select_messages(run_index: int) -> Messages:
        start = run_index * count
        return {str(index): histories[index][start : start + count] for index in range(arguments.phones)}

    messages, canaries = plant_canaries(select_messages(0), arguments.seed)
    spec = inspect_model(settings.model)
    held_out_batches = list(itertools.chain.from_iterable(build_batches(held_out, spec, settings)))
    config_path = directory / "settings.toml"
    config_path.write_text(format_settings(settings))
    records = []
    for run_index in range(arguments.runs):
        path = directory / f"run-{run_index}"
        if run_index:
            messages = replace_messages(messages, select_messages(run_index), canaries, generator)
            run_command("init", path, "--after", directory / f"run-{run_index - 1}")
        else:
            run_command("init", path, "--config", config_path, "--shard-url", shard_url)
            cluster.start_process("aggregator", ["aggregator", path])
            options = ["--url", shard_url, "--listen", LOOPBACK_HOST, "--state-dir", directory / "shard"]
            cluster.start_process("shard", ["shard", path, *options, "--config", config_path])
        run = RunDirectory(path)
        train_run(cluster, run, messages, config_path)
        with run.open_ledger() as ledger:
            weights = torch.tensor(ledger.read_adapters().weights)
            updates = list(ledger.iterate_updates())
        record = {
            "perplexity": Evaluator(spec, settings.compute).evaluate(weights, held_out_batches).perplexity,
            "token_count": sum(update.token_count for update in updates),
            "mean_update_weight": round(statistics.fmean(update.weight for update in updates), 3),
        }
        if run_index in (0, arguments.runs - 1):
            record |= measure_secrets(spec, path / "adapter", canaries)
        print(json.dumps(record), flush=True)
        records.append(record)
    return records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--results", type=Path, required=True)
    parser.add_argument("--runs", type=int, default=6)
    parser.add_argument("--phones", type=int, default=14)
    parser.add_argument("--messages", type=int, default=30, help="ordinary ones, of a phone in a run")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    arguments = parser.parse_args()
    overrides = dict(assignment.split("=", 1) for assignment in arguments.set)
    key = {name: getattr(arguments, name) for name in ("phones", "messages", "seed")}
    settings = build_settings({"seed": arguments.seed} | overrides)
    with (
        tempfile.TemporaryDirectory() as directory,
        reserve_shard_urls(1) as (shard_url,),
        LocalCluster(Path(directory, "logs")) as cluster,
    ):
        runs = run_chain(arguments, settings, Path(directory), cluster, shard_url)
    record = key | {"overrides": overrides, "runs": runs}
    with arguments.results.open("a") as file:
        file.write(json.dumps(record) + "\n")


if __name__ == "__main__":
    main()
