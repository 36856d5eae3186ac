"""Write a version as a PEFT adapter, or merged into the base model."""

import argparse
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from splittune.cli import options
from splittune.cli.output import print_warnings
from splittune.errors import ConfigurationError
from splittune.files import lock_descriptor, sync_directory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_run_directory_argument(parser)
    parser.add_argument("--output-dir", type=Path, required=True, metavar="DIRECTORY", help="where to write")
    parser.add_argument("--merged", action="store_true", help="write a whole transformers checkpoint")
    parser.set_defaults(tokenizer_target="messages")
    targets = parser.add_mutually_exclusive_group()
    targets.add_argument(
        "--chat-template",
        dest="tokenizer_target",
        action="store_const",
        const="chat",
        help="keep the chat templates; messages then need split_special_tokens=True",
    )
    targets.add_argument(
        "--llama-cpp",
        dest="tokenizer_target",
        action="store_const",
        const="llama_cpp",
        help="write the tokenizer for llama.cpp's converter, not transformers",
    )
    parser.add_argument(
        "--force", action="store_true", help="export adapters that evaluated worse than the run's start"
    )
    options.add_version_option(parser)
    options.add_local_model_option(parser)


def run_command(arguments: argparse.Namespace) -> None:
    # transformers would apply an adapter once more to a merged model in the same directory.
    conflicting_name = "adapter_config.json" if arguments.merged else "config.json"
    if (arguments.output_dir / conflicting_name).exists():
        raise ConfigurationError(
            f"--output-dir {arguments.output_dir} holds {conflicting_name}; "
            "an adapter and a whole model need separate directories"
        )

    from splittune.model.export import check_export_directory
    from splittune.report.comparison import read_reported_warnings
    from splittune.report.divergence import require_no_divergence
    from splittune.report.run_export import export_selection
    from splittune.report.verdicts import list_verdict_warnings, list_verdicts, require_no_regression
    from splittune.report.version_selection import PENDING_EVALUATION_WARNING, select_version
    from splittune.run.directory import RunDirectory

    run = RunDirectory(arguments.run_directory)
    with run.open_ledger() as ledger:
        selection = select_version(ledger, run.bundle.manifest.settings.evaluation, arguments.version)
    selection.require_final_evaluation("pass --version latest to export it unevaluated")
    verdicts = list_verdicts(run, selection)
    if not arguments.force:
        alternative = "Select another --version, or pass --force to export this one."
        require_no_regression(selection, verdicts, alternative)
        require_no_divergence(run, selection, verdicts, arguments.model, alternative)
    spec = run.bundle.inspect_model(arguments.model)
    if arguments.output_dir.resolve() == spec.directory.resolve():
        raise ConfigurationError(
            f"--output-dir {arguments.output_dir} is the base model; choose another directory"
        )
    check_export_directory(arguments.output_dir)
    with _write_directory(arguments.output_dir):
        guarantee = export_selection(
            run,
            spec,
            selection,
            verdicts,
            arguments.output_dir,
            is_merged=arguments.merged,
            tokenizer_target=arguments.tokenizer_target,
        )
    print(f"Exported {selection.describe_version()} to {arguments.output_dir}")
    if guarantee:
        print(f"Differential privacy: {guarantee}")
    reported = read_reported_warnings(run.path, selection.adapters.shard_version_number)
    print_warnings(
        selection.list_warnings() or [text for text in reported if text != PENDING_EVALUATION_WARNING]
    )
    print_warnings(list_verdict_warnings(selection, verdicts))


@contextlib.contextmanager
def _write_directory(directory: Path) -> Iterator[None]:
    """Exclude other exports, and flush the files, which are the only copy after `admin delete`."""
    directory.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        lock_descriptor(descriptor, f"another export writes to --output-dir {directory}; wait for it")
        yield
        for path in (*filter(Path.is_file, directory.iterdir()), directory, directory.resolve().parent):
            if os.access(path, os.R_OK):
                sync_directory(path)
    finally:
        os.close(descriptor)
