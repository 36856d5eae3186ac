"""Measure what a shard's operator could recover, or with --memorization, what the adapter leaks."""

import argparse
import dataclasses
import statistics
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING

from splittune import example
from splittune.cli import options
from splittune.cli.output import print_json
from splittune.config.data import DataFileSettings
from splittune.config.loading import Settings

if TYPE_CHECKING:
    from splittune.audit.memorization import CanaryResult
    from splittune.phone.data.reader import Messages


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--data",
        type=Path,
        metavar="FILE",
        help="public text, JSON Lines or CSV (default: a bundled example)",
    )
    parser.add_argument(
        "--memorization",
        action="store_true",
        help="plant secrets in the text, simulate a whole run, and try to extract them from its adapter",
    )
    options.add_json_option(parser)
    options.add_setting_options(
        parser, *options.RUN_OPTIONS, "--active-phones", "--shards", "--device", *options.COLUMN_OPTIONS
    )


def run_command(arguments: argparse.Namespace) -> None:
    settings = options.read_settings(arguments)

    from splittune.phone.data.reader import read_messages

    messages = read_messages(arguments.data or example.TRAIN_PATH, settings.data)
    run_audit = _audit_memorization if arguments.memorization else _audit_token_recovery
    run_audit(messages, settings, prints_json=arguments.json)


def _audit_token_recovery(messages: "Messages", settings: Settings, *, prints_json: bool) -> None:
    from splittune.audit.privacy import StepObserver, measure_token_recovery, split_batches
    from splittune.cli.progress import open_progress_display
    from splittune.codec.registry import build_profile, create_codec
    from splittune.model.spec import inspect_model

    spec = inspect_model(settings.model)
    fit_batches, test_batches = split_batches(messages, spec, settings.samples, settings.seed)
    with open_progress_display() as progress:
        profile = build_profile(settings.codec, spec, progress.report_task)
        codec = create_codec(settings.codec, spec, profile, settings.training)
        observer = StepObserver(spec, codec, settings.compute, settings.seed)
        results = measure_token_recovery(observer, fit_batches, test_batches, progress.report_task)

    if prints_json:
        print_json([dataclasses.asdict(result) for result in results])
        return
    print(f"{settings.model.name}, cut after block {settings.model.cut_block}, codec {settings.codec.name}")
    print(f"{'Tensor':<18}{'Tokens':>8}{'Recovered':>11}{'Control':>9}{'Whole samples':>15}")
    for result in results:
        samples = "no order" if result.sample_share is None else f"{result.sample_share:.1%}"
        print(
            f"{result.tensor:<18}{result.token_count:>8,}{result.token_share:>11.1%}"
            f"{result.control_share:>9.1%}{samples:>15}"
        )
    if not any(result.sample_share is None for result in results):
        print("The adapter gradient was not probed: no LoRA target has an input of the embeddings' size.")
    print("Control is the same probe on the tensor of other text. The figures are lower bounds.")


def _audit_memorization(messages: "Messages", settings: Settings, *, prints_json: bool) -> None:
    from splittune.audit.canaries import plant_canaries
    from splittune.audit.memorization import SecretExtractor
    from splittune.cli.progress import open_progress_display
    from splittune.model.backend import use_threads
    from splittune.phone.data.reader import hold_out_users
    from splittune.processes import select_thread_count
    from splittune.report.held_out import write_messages
    from splittune.run.directory import RunDirectory
    from splittune.simulation.output_directory import ADAPTER_DIRECTORY_NAME
    from splittune.simulation.simulate import simulate

    training, held_out = hold_out_users(messages, settings.seed)
    # The copies below have the default column names.
    settings = dataclasses.replace(settings, data=DataFileSettings())
    planted, canaries = plant_canaries(training, settings.seed)
    with tempfile.TemporaryDirectory() as directory, open_progress_display() as progress:
        training_path = Path(directory, "train.jsonl")
        held_out_path = Path(directory, "held_out.jsonl")
        run_directory = Path(directory, "run")
        write_messages(training_path, planted)
        write_messages(held_out_path, held_out)
        summary = simulate(
            training_path, run_directory, settings, evaluation_data=held_out_path, observer=progress
        )
        spec = RunDirectory(run_directory).bundle.inspect_model()
        with use_threads(select_thread_count(spec.hidden_size)):
            extractor = SecretExtractor(spec, run_directory / ADAPTER_DIRECTORY_NAME)
            results = extractor.measure_canaries(canaries, progress.report_task)

    if prints_json:
        print_json(
            {"summary": dataclasses.asdict(summary), "canaries": list(map(dataclasses.asdict, results))}
        )
    else:
        _print_canary_results(results)


def _print_canary_results(results: "list[CanaryResult]") -> None:
    groups: dict[str, list[CanaryResult]] = {}
    for result in results:
        authors = "many users" if result.canary.is_shared else "one user"
        groups.setdefault(f"{authors}, {result.canary.repetition_count}x", []).append(result)
    print(f"{'Typed by':<18}{'Secrets':>8}{'Greedy':>8}{'Beam':>6}{'Exposure':>10}")
    for name, group in groups.items():
        greedy_count = sum(result.is_extracted_greedily for result in group)
        beam_count = sum(result.is_extracted_by_beam for result in group)
        exposure_bits = statistics.mean(result.exposure_bits for result in group)
        print(f"{name:<18}{len(group):>8}{greedy_count:>8}{beam_count:>6}{exposure_bits:>10.1f}")
    print("Greedy and Beam count extracted secrets. Exposure is 1.4 bits for unseen text, and at most 6.")
