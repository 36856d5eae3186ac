"""Run many simulated phones."""

import argparse
import dataclasses
from pathlib import Path

from splittune.cli import options
from splittune.cli.phone import PACKAGE_DIRECTORY_NAME
from splittune.config.simulation import FleetSettings
from splittune.processes import configure_allocator, raise_open_file_limit


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_phone_options(
        parser, "the `phone` directory written by `init`, or its `enrolment.json` to make each phone download"
    )
    parser.add_argument(
        "--eval-data",
        type=Path,
        metavar="FILE",
        help="further users, whose phones evaluate until the run is sealed",
    )
    parser.add_argument(
        "--part",
        type=_parse_part,
        default=(0, 1),
        metavar="INDEX/COUNT",
        help="run every COUNT-th phone from INDEX on, to divide a fleet among machines",
    )
    options.add_setting_options(parser, *options.FLEET_OPTIONS, *options.COLUMN_OPTIONS)


def _parse_part(text: str) -> tuple[int, int]:
    index, _, count = text.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise argparse.ArgumentTypeError(f"{text!r} is not INDEX/COUNT with INDEX from 0 to COUNT - 1")
    return int(index), int(count)


def run_command(arguments: argparse.Namespace) -> None:
    settings = options.read_settings(arguments)
    configure_allocator()
    raise_open_file_limit()

    from splittune.cli.progress import LogObserver
    from splittune.phone.download import download_phone_package
    from splittune.phone.runtime import load_phone_runtime
    from splittune.simulation.assignment import lock_assignment
    from splittune.simulation.corpus import read_corpus
    from splittune.simulation.fleet import Fleet
    from splittune.simulation.population import Population
    from splittune.simulation.simulated_phone import SessionEnd

    population = Population(
        read_corpus(arguments.data, settings.data, LogObserver().report_task), settings.fleet
    )
    evaluating_corpus = (
        read_corpus(arguments.eval_data, settings.data, LogObserver().report_task)
        if arguments.eval_data
        else {}
    )
    evaluating = Population(evaluating_corpus, FleetSettings())
    # Phones are forked, and a forked process cannot use its parent's CUDA context.
    compute = dataclasses.replace(settings.compute, device="cpu")
    bundle_directory = arguments.bundle_directory
    enrolment_path = bundle_directory if bundle_directory.is_file() else None
    if enrolment_path:
        bundle_directory = arguments.state_dir / PACKAGE_DIRECTORY_NAME
        with lock_assignment(arguments.state_dir):
            download_phone_package(
                enrolment_path, bundle_directory, timeout_seconds=settings.phone.offline_timeout_seconds
            )
    runtime = load_phone_runtime(bundle_directory, compute, arguments.model, expands_weights=True)
    fleet = Fleet(
        runtime, population, arguments.state_dir, settings.fleet, settings.phone, evaluating, enrolment_path
    )
    part_index, part_count = arguments.part
    outcomes = fleet.run_phones(
        range(part_index, population.phone_count, part_count),
        range(part_index, evaluating.phone_count, part_count),
    )
    print(
        f"{outcomes[SessionEnd.FINISHED]} phones finished, {outcomes[SessionEnd.ABANDONED]} abandoned the run"
    )
