"""Create a run for separate machines, in a new deployment or in one whose servers are running."""

import argparse
from dataclasses import replace
from operator import attrgetter
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli import options
from splittune.cli.output import print_warnings
from splittune.config.audience import Audience
from splittune.config.loading import Settings, build_settings, reset_settings
from splittune.errors import ConfigurationError

if TYPE_CHECKING:
    from splittune.run.previous_run import PreviousRun

_INPUT_NAMES = ("training.planned_token_count", "package.prior_file", "codec.calibrated.calibration_file")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("run_directory", type=Path, help="new directory for the run")
    source = parser.add_mutually_exclusive_group()
    source.add_argument(
        "--deployment",
        type=Path,
        metavar="RUN",
        help="add the run to that run's servers and phones, with its settings but new adapters",
    )
    source.add_argument(
        "--after",
        type=Path,
        metavar="RUN",
        help="like --deployment, but continue from that run's export and audience, and archive it",
    )
    parser.add_argument(
        "--locale",
        nargs="*",
        metavar="TAG",
        help="train only on messages in these locales, such as pt or en-GB (default: all)",
    )
    parser.add_argument(
        "--share",
        type=_parse_share,
        metavar="[START:]END",
        help="train only on this fraction of the phones, such as 0.1 or 0.1:0.2 (default: all)",
    )
    parser.add_argument(
        "--reset",
        nargs="+",
        action="extend",
        default=[],
        metavar="SETTING",
        help="inherited settings that return to their defaults, such as training.learning_rate",
    )
    parser.add_argument(
        "--shard-url",
        nargs="+",
        metavar="URL",
        help="shards that phones ask first: https://HOST:PORT (required for a new deployment)",
    )
    parser.add_argument("--host", nargs="+", default=[], help="hosts of further shards, for the certificate")
    parser.add_argument(
        "--package-url",
        nargs="+",
        default=[],
        metavar="URL",
        help="static servers that will hold a copy of phone/files (default: only the shards serve it)",
    )
    parser.add_argument(
        "--certificates",
        nargs=3,
        type=Path,
        metavar=("AUTHORITY", "CERTIFICATE", "KEY"),
        help="your own PEM files (default: a new certificate authority)",
    )
    options.add_initial_adapter_option(parser)
    options.add_setting_options(
        parser, *options.RUN_OPTIONS, "--rank", "--planned-tokens", "--active-phone-limit"
    )


def run_command(arguments: argparse.Namespace) -> None:
    previous = None
    if path := arguments.after or arguments.deployment:
        previous = read_previous_run(
            path,
            arguments.initial_adapter,
            is_continued=bool(arguments.after),
            model_name=options.get_model_option(arguments),
        )
    audience = previous.directory.bundle.manifest.audience if previous and arguments.after else Audience()
    locales = audience.locales if arguments.locale is None else tuple(arguments.locale)
    audience = Audience(locales, arguments.share or audience.share)
    if arguments.reset and previous is None:
        raise ConfigurationError("--reset needs --after or --deployment, since only they inherit settings")
    inherited = reset_settings(previous.settings, arguments.reset) if previous else Settings()
    settings = explicit = options.read_settings(arguments, _clear_inputs(inherited))
    if previous is not None:
        _require_explicit_planned_tokens(arguments, inherited, explicit)
        settings = _inherit_inputs(explicit, inherited)
        file_names = (explicit.package.prior_file, explicit.codec.calibrated.calibration_file)
        previous = replace(previous, explicit_file_names=file_names)
        arguments.shard_url = arguments.shard_url or previous.directory.bundle.shard_urls
        arguments.package_url = arguments.package_url or previous.list_package_urls()
    elif not arguments.shard_url:
        raise ConfigurationError("--shard-url is required without --after or --deployment")

    from splittune.cli.overall_progress import CALIBRATION_TASK_WEIGHTS
    from splittune.cli.progress import open_progress_display
    from splittune.files import lock_directory
    from splittune.rpc.commands import has_leader
    from splittune.run.initialization import OperatorCertificates, initialize_run

    with lock_directory(arguments.run_directory), open_progress_display(CALIBRATION_TASK_WEIGHTS) as observer:
        run = initialize_run(
            arguments.run_directory,
            settings.get_run_settings(),
            settings.store,
            shard_urls=arguments.shard_url,
            extra_host_names=arguments.host,
            package_urls=arguments.package_url,
            certificates=arguments.certificates and OperatorCertificates(*arguments.certificates),
            initial_adapter=arguments.initial_adapter,
            previous=previous,
            audience=audience,
            on_progress=observer.report_task,
        )
    print(f"Created run {run.bundle.manifest.run_id} in {run.path}, for {run.bundle.manifest.audience}")
    if previous is None:
        print("Phones need phone/, or enrolment.json to download it.")
        print("Shards and aggregators need phone/ and server/. Keep admin/ to yourself.")
        return
    manifest, old = run.bundle.manifest, previous.directory.bundle.manifest
    if not (old.deployment_id or has_leader(run.ledger_access)):
        # Each run of release 0.4.0 or earlier has its own log, and servers may use that of a later one.
        print(f"No aggregator serves {previous.directory.path}, so start all servers from this directory.")
    elif (manifest.model_digest, settings.model.cut_block) == (
        old.model_digest,
        old.settings.model.cut_block,
    ):
        print(f"The servers and phones of {previous.directory.path} take it up by themselves.")
    else:
        print("It has another base model or cut, so start shards from this directory.")
    store_url = run.server_configuration.store.url
    if store_url != settings.store.url:
        print(f"It shares the store {run.ledger_access.store.url}. Keep that as long as this run.")
    if settings.training.differential_privacy.is_enabled:
        print_warnings(["Epsilon covers this run alone. The other runs' privacy loss adds to it."])


def _parse_share(text: str) -> tuple[float, float]:
    start, _, end = text.rpartition(":")
    try:
        return float(start or 0), float(end)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a fraction such as 0.1, or 0.1:0.2") from None


def _clear_inputs(settings: Settings) -> Settings:
    """Return `settings` without `_INPUT_NAMES`, to find out which of them the command sets."""
    return replace(
        settings,
        training=replace(settings.training, planned_token_count=None),
        package=replace(settings.package, prior_file=None),
        codec=replace(settings.codec, calibrated=replace(settings.codec.calibrated, calibration_file=None)),
    )


def _inherit_inputs(explicit: Settings, inherited: Settings) -> Settings:
    values = {
        name: attrgetter(name)(inherited) for name in _INPUT_NAMES if attrgetter(name)(explicit) is None
    }
    return build_settings({name: value for name, value in values.items() if value is not None}, explicit)


def _require_explicit_planned_tokens(
    arguments: argparse.Namespace, inherited: Settings, explicit: Settings
) -> None:
    """A private run's rounds are sized from `planned_token_count`, which describes the previous text."""
    token_count = inherited.training.planned_token_count
    training = explicit.training
    has_round_size = training.planned_token_count or training.round_token_count
    if token_count and training.differential_privacy.is_enabled and not has_round_size:
        raise ConfigurationError(
            f"{arguments.after or arguments.deployment} has a planned_token_count of {token_count}, which "
            "would size this private run's rounds; pass this run's own count as --planned-tokens"
        )


def read_previous_run(
    path: Path,
    initial_adapter: Path | None = None,
    *,
    is_continued: bool = True,
    model_name: str | None = None,
) -> "PreviousRun":
    from splittune.ledger.records import RunState
    from splittune.report.divergence import require_no_divergence
    from splittune.report.verdicts import list_verdict_warnings, list_verdicts, require_no_regression
    from splittune.report.version_selection import select_surviving_version, select_version
    from splittune.run.directory import RunDirectory
    from splittune.run.phone_files import synchronize_authority
    from splittune.run.previous_run import PreviousRun

    run = RunDirectory(path)
    weights = None
    with run.open_ledger() as ledger:
        if reason := ledger.read_deployment_view().halt_reason:
            raise ConfigurationError(
                f"the deployment of {path} is halted ({reason}); use `splittune admin {path} recover` first"
            )
        if is_continued and (state := ledger.read_status().state) not in (RunState.SEALED, RunState.HALTED):
            raise ConfigurationError(
                f"--after {path} is {state}; use `admin finish`, and wait until it is sealed. To start a run "
                "beside it, use --deployment"
            )
        if is_continued and initial_adapter is None:
            select = select_surviving_version if state is RunState.HALTED else select_version
            selection = select(ledger, run.bundle.manifest.settings.evaluation)
            selection.require_final_evaluation(
                "pass the result of `export --version latest` as --initial-adapter"
            )
            verdicts = list_verdicts(run, selection)
            alternative = (
                "To continue from another version, pass the result of `export --version N` as "
                "--initial-adapter. `--reset training.learning_rate` restores the default rate."
            )
            require_no_regression(selection, verdicts, alternative)
            require_no_divergence(run, selection, verdicts, model_name, alternative)
            print_warnings(selection.list_warnings() + list_verdict_warnings(selection, verdicts))
            weights = selection.adapters.weights
    # The next run keeps the authority, and its own files show no trace of a leaked key.
    print_warnings(synchronize_authority(run))
    return PreviousRun(directory=run, weights=weights, is_continued=is_continued)
