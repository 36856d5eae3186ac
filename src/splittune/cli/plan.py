"""Estimate what a run costs its phones and servers, from a short measurement on this machine."""

import argparse
import contextlib
import dataclasses
import logging
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli import options
from splittune.cli.output import print_json, print_rows
from splittune.cli.overall_progress import SIMULATION_TASK_WEIGHTS
from splittune.config.loading import build_settings
from splittune.report.units import format_bytes, format_duration

if TYPE_CHECKING:
    from splittune.planning.estimate import Estimate, ServerOptions

MAX_COUNT = 10**9

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--data", type=Path, required=True, metavar="FILE", help="JSON Lines or CSV of text like the users'"
    )
    limit = parser.add_mutually_exclusive_group()
    for group, flag, default, text in (
        (parser, "--phones", None, "phones of the fleet (default: the data's users)"),
        (parser, "--messages-per-phone", None, "their mean number of messages (default: that of the users)"),
        (limit, "--shards", None, "find the nights that this many shards need"),
        (limit, "--nights", None, "find the shards for this many nights (default: one for each epoch)"),
        (parser, "--shard-cores", 8, "cores of a shard, each as fast as this machine's (default: 8)"),
        (parser, "--measured-tokens", 16_384, "tokens of an epoch to train on here (default: 16384)"),
    ):
        group.add_argument(flag, type=_parse_count, default=default, metavar="N", help=text)
    parser.add_argument(
        "--night-hours",
        type=_parse_hours,
        default=6,
        metavar="N",
        help="hours of a day in which phones keep the shards busy (default: 6)",
    )
    options.add_json_option(parser)
    run_flags = (flag for flag in options.RUN_OPTIONS if flag not in ("--epsilon", "--store"))
    options.add_setting_options(parser, *run_flags, "--rank", *options.COLUMN_OPTIONS)


def run_command(arguments: argparse.Namespace) -> None:
    fleet = {"fleet.phones": arguments.phones, "fleet.mean_messages_per_phone": arguments.messages_per_phone}
    settings = build_settings(
        {name: count for name, count in fleet.items() if count}, options.read_settings(arguments)
    )

    from splittune.cli.progress import open_progress_display
    from splittune.planning.estimate import ServerOptions
    from splittune.planning.plan import plan_run

    servers = ServerOptions(
        shard_core_count=arguments.shard_cores,
        night_hours=arguments.night_hours,
        shard_count=arguments.shards,
        night_count=arguments.nights,
    )
    logger.info("Training a small sample of the fleet on this machine, to measure it")
    with open_progress_display(SIMULATION_TASK_WEIGHTS) as observer:
        estimate = plan_run(arguments.data, settings, servers, arguments.measured_tokens, observer)
    if arguments.json:
        print_json(dataclasses.asdict(estimate))
    else:
        print_rows(describe_estimate(estimate, servers))


def describe_estimate(estimate: "Estimate", servers: "ServerOptions") -> dict[str, str]:
    from splittune.planning.estimate import SHARD_UTILIZATION

    download_bytes, training_bytes = estimate.phone_download_bytes, estimate.phone_training_bytes
    return {
        "Phones": f"{estimate.phone_count:,}",
        "Tokens": f"{_format_rounded(estimate.token_count)} over all epochs; "
        f"every figure is extrapolated from {estimate.measured_token_count:,} that were trained here",
        "Phone traffic": f"{format_bytes(download_bytes + training_bytes)} on average: "
        f"{format_bytes(download_bytes)} of download and {format_bytes(training_bytes)} of training",
        "Phone processor": f"{format_duration(60 * estimate.phone_cpu_minutes)} on average, "
        "on a core of this machine",
        "Shard processor": f"{_format_rounded(estimate.shard_core_hours)} core-hours",
        "Shards": f"{estimate.shard_count:,}, each with --shard-cores {servers.shard_core_count}, "
        f"at up to {SHARD_UTILIZATION:.0%} load; add a spare, two aggregators and a store",
        "Nights": f"{estimate.night_count:,}, each with --night-hours {servers.night_hours:g}",
        "Storage": f"{format_bytes(estimate.reference_bytes)} of references at their peak, "
        f"and {format_bytes(estimate.store_bytes)} for each copy of the ledger",
    }


def _format_rounded(amount: float) -> str:
    """Keep two significant digits."""
    return f"{float(f'{amount:.2g}'):,.15g}"


def _parse_count(text: str) -> int:
    if not text.isdecimal() or not 1 <= int(text) <= MAX_COUNT:
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number from 1 to {MAX_COUNT}")
    return int(text)


def _parse_hours(text: str) -> float:
    with contextlib.suppress(ValueError):
        if 0.1 <= float(text) <= 24:
            return float(text)
    raise argparse.ArgumentTypeError(f"{text!r} is not a number of hours from 0.1 to 24")
