"""Write a version as a PEFT adapter, or merged into the base model."""

import argparse
from pathlib import Path

from splittune.cli import options
from splittune.cli.output import print_warnings
from splittune.errors import ConfigurationError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_run_directory_argument(parser)
    parser.add_argument("--output-dir", type=Path, required=True, metavar="DIRECTORY", help="where to write")
    parser.add_argument("--merged", action="store_true", help="write a whole transformers checkpoint")
    parser.add_argument(
        "--llama-cpp",
        action="store_true",
        help="write the tokenizer for llama.cpp's converter, not transformers",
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

    import torch

    from splittune.model.export import check_export_directory, export_adapter, export_merged_model
    from splittune.model.export_metadata import HubModel, restore_base_tokenizer
    from splittune.report.comparison import read_reported_warnings
    from splittune.report.version_selection import PENDING_EVALUATION_WARNING, select_version
    from splittune.run.directory import RunDirectory
    from splittune.run.privacy_guarantee import export_privacy_guarantee, read_privacy_guarantee

    run = RunDirectory(arguments.run_directory)
    with run.open_ledger() as ledger:
        selection = select_version(ledger, run.bundle.manifest.settings.evaluation, arguments.version)
    selection.require_final_evaluation("pass --version latest to export it unevaluated")
    spec = run.bundle.inspect_model(arguments.model)
    if arguments.output_dir.resolve() == spec.directory.resolve():
        raise ConfigurationError(
            f"--output-dir {arguments.output_dir} is the base model; choose another directory"
        )
    check_export_directory(arguments.output_dir)
    export = export_merged_model if arguments.merged else export_adapter
    manifest = run.bundle.manifest
    origin = (
        HubModel(manifest.settings.model.name, manifest.model_revision) if manifest.model_revision else None
    )
    guarantee = read_privacy_guarantee(run)

    def write_other_files() -> None:
        export_privacy_guarantee(guarantee, arguments.output_dir)
        if arguments.llama_cpp:
            restore_base_tokenizer(spec, arguments.output_dir)

    export(spec, torch.tensor(selection.adapters.weights), arguments.output_dir, origin, write_other_files)
    print(f"Exported {selection.describe_version()} to {arguments.output_dir}")
    if guarantee:
        print(f"Differential privacy: {guarantee}")
    reported = read_reported_warnings(run.path, selection.adapters.shard_version_number)
    print_warnings(
        selection.list_warnings() or [text for text in reported if text != PENDING_EVALUATION_WARNING]
    )
