"""Run many simulated phones."""

import argparse
import contextlib
import dataclasses
import functools
from collections.abc import Sequence
from pathlib import Path

from splittune.cli import options
from splittune.cli.phone import PACKAGE_DIRECTORY_NAME
from splittune.errors import NoMessagesError, SplittuneError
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
        help="run one of COUNT parts of the phones, to divide a fleet among machines",
    )
    parser.add_argument(
        "--replace-users",
        action="store_true",
        help="accept a file with no known user, no rows or another text column, and erase the old text",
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
    from splittune.phone.runtime import PhoneRuntime, load_phone_runtime, read_bundle
    from splittune.simulation.assignment import assign_phones, lock_assignment
    from splittune.simulation.corpus import Corpus, read_corpus
    from splittune.simulation.fleet import Fleet
    from splittune.simulation.simulated_phone import PhoneKey, SessionEnd, erase_phone_text

    bundle = read_bundle(arguments.bundle_directory)
    accepts_locale = functools.cache(bundle.manifest.audience.accepts_locale)

    def read_users(path: Path) -> Corpus:
        try:
            return read_corpus(path, settings.data, LogObserver().report_task, accepts_locale)
        except NoMessagesError as error:
            if not arguments.replace_users:
                raise NoMessagesError(f"{error}; to erase its former users, pass --replace-users") from None
            return {}

    corpus = read_users(arguments.data)
    evaluating_corpus = read_users(arguments.eval_data) if arguments.eval_data else None
    enrolment_path = arguments.bundle_directory if arguments.bundle_directory.is_file() else None

    @functools.cache
    def load_runtime() -> PhoneRuntime:
        directory = arguments.bundle_directory
        if enrolment_path:
            directory = arguments.state_dir / PACKAGE_DIRECTORY_NAME
            with lock_assignment(directory):
                download_phone_package(
                    enrolment_path, directory, timeout_seconds=settings.phone.offline_timeout_seconds
                )
        # Phones are forked, and a forked process cannot use its parent's CUDA context.
        compute = dataclasses.replace(settings.compute, device="cpu")
        return load_phone_runtime(directory, compute, arguments.model, expands_weights=True)

    def erase_text(key: PhoneKey, kept_messages: Sequence[str] = ()) -> None:
        erase_phone_text(key.get_directory(arguments.state_dir), kept_messages, bundle, load_runtime)

    training, evaluating = assign_phones(
        arguments.state_dir,
        bundle,
        settings.fleet,
        corpus,
        evaluating_corpus,
        text_column=settings.data.text_column,
        may_replace_users=arguments.replace_users,
        erase_moved_phone=erase_text,
    )
    part = arguments.part
    removed_keys = training.list_removed_keys(part) + evaluating.list_removed_keys(part)
    try:
        for key in removed_keys:
            erase_text(key)
        fleet = Fleet(
            load_runtime(),
            training.population,
            arguments.state_dir,
            settings.fleet,
            settings.phone,
            evaluating.population,
            enrolment_path,
        )
        outcomes = fleet.run_phones(
            training.list_phone_indexes(part), evaluating.list_phone_indexes(part), removed_keys
        )
    except SplittuneError:
        # A phone erases its deleted rows in its session, which it may not have had.
        for is_evaluating, assignment in ((False, training), (True, evaluating)):
            for index in assignment.list_phone_indexes(part):
                with contextlib.suppress(SplittuneError):
                    erase_text(PhoneKey(index, is_evaluating), assignment.population.get_messages(index))
        raise
    print(
        f"{outcomes[SessionEnd.FINISHED]} phones finished, {outcomes[SessionEnd.ABANDONED]} abandoned the run"
    )
