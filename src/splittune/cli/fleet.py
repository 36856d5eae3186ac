"""Run many simulated phones."""

import argparse
import dataclasses
import logging
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli import options
from splittune.cli.phone import PACKAGE_DIRECTORY_NAME
from splittune.config.loading import Settings
from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError, DataError, NoMessagesError, SplittuneError
from splittune.processes import configure_allocator, raise_open_file_limit

if TYPE_CHECKING:
    from splittune.simulation.corpus import Corpus

logger = logging.getLogger(__name__)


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
    from splittune.simulation.corpus import read_corpus

    try:
        corpus = read_corpus(arguments.data, settings.data, LogObserver().report_task)
    except NoMessagesError:
        _erase_before_refusal(arguments, {})
        raise
    try:
        _run_fleet(arguments, settings, corpus)
    except (ConfigurationError, DataError):
        _erase_before_refusal(arguments, corpus)
        raise


def _erase_before_refusal(arguments: argparse.Namespace, corpus: "Corpus") -> None:
    """A refused fleet runs no session, which would erase the text that `corpus` lacks."""
    from splittune.phone.runtime import TextRuntime
    from splittune.protocol.manifest import read_phone_bundle
    from splittune.simulation.assignment import has_assignment
    from splittune.simulation.fleet import erase_unlisted_text

    try:
        if has_assignment(arguments.state_dir):
            runtime = TextRuntime(read_phone_bundle(_get_package_directory(arguments)), arguments.model)
            erase_unlisted_text(arguments.state_dir, runtime, corpus)
    except (SplittuneError, OSError) as error:
        logger.warning("cannot erase deleted text in %s: %s", arguments.state_dir, error)


def _get_package_directory(arguments: argparse.Namespace) -> Path:
    source: Path = arguments.bundle_directory
    return Path(arguments.state_dir, PACKAGE_DIRECTORY_NAME) if source.is_file() else source


def _run_fleet(arguments: argparse.Namespace, settings: Settings, corpus: "Corpus") -> None:
    from splittune.cli.progress import LogObserver
    from splittune.phone.download import download_phone_package
    from splittune.phone.runtime import load_phone_runtime
    from splittune.simulation.assignment import lock_assignment
    from splittune.simulation.corpus import read_corpus
    from splittune.simulation.fleet import Fleet
    from splittune.simulation.population import Population
    from splittune.simulation.simulated_phone import SessionEnd

    population = Population(corpus, settings.fleet)
    evaluating_corpus = (
        read_corpus(arguments.eval_data, settings.data, LogObserver().report_task)
        if arguments.eval_data
        else {}
    )
    evaluating = Population(evaluating_corpus, FleetSettings())
    # Phones are forked, and a forked process cannot use its parent's CUDA context.
    compute = dataclasses.replace(settings.compute, device="cpu")
    bundle_directory = _get_package_directory(arguments)
    enrolment_path = arguments.bundle_directory if arguments.bundle_directory.is_file() else None
    if enrolment_path:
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
