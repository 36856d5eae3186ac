"""Options that several commands share."""

import argparse
import typing
from pathlib import Path
from typing import Any

from splittune.config.codec import CODEC_NAMES
from splittune.config.loading import Settings, flatten_settings, load_settings
from splittune.config.simulation import LinkName

_SETTING_PREFIX = "setting:"
SETTING_OPTIONS: dict[str, tuple[str, dict[str, Any]]] = {
    "--model": ("model.name", {"help": "hub name or directory of the base model", "metavar": "NAME"}),
    "--epochs": ("training.epochs", {"type": int, "help": "passes over each phone's samples"}),
    "--learning-rate": (
        "training.learning_rate",
        {"type": float, "help": "peak learning rate (default: derived from the model and the round size)"},
    ),
    "--epsilon": (
        "training.differential_privacy.epsilon",
        {"type": float, "help": "turn on differential privacy, for fleets of 10,000 phones or more"},
    ),
    "--codec": ("codec.name", {"choices": CODEC_NAMES, "help": "compression of the tensors"}),
    "--error-bound": (
        "codec.error_bound",
        {"type": float, "help": "largest relative error of an activation"},
    ),
    "--pack": ("samples.pack", {"action": "store_true", "help": "join several messages into each sample"}),
    "--languages": (
        "package.languages",
        {
            "help": "the keyboard's languages, such as en,es, for a smaller package (default: about 40)",
            "metavar": "CODES",
        },
    ),
    "--prior-file": (
        "package.prior_file",
        {"help": "public text like the users', one message a line, for a smaller package", "metavar": "FILE"},
    ),
    "--seed": ("seed", {"type": int, "help": "seed of the initial adapters and the batch order"}),
    "--store": (
        "store.url",
        {"help": "URL of the store (default: store/ in the run's directory)", "metavar": "URL"},
    ),
    "--phones": (
        "fleet.phones",
        {"type": int, "help": "phones to divide the data among (default: one per user)"},
    ),
    "--active-phones": ("fleet.active_phones", {"type": int, "help": "phones that run at once"}),
    "--link": ("fleet.link", {"choices": typing.get_args(LinkName), "help": "link profile of the phones"}),
    "--shards": ("cluster.shards", {"type": int, "help": "shard processes"}),
    "--user-column": ("data.user_column", {"help": "column that names the author", "metavar": "NAME"}),
    "--text-column": ("data.text_column", {"help": "column that holds the message", "metavar": "NAME"}),
    "--locale-column": ("data.locale_column", {"help": "column that holds the locale", "metavar": "NAME"}),
    "--backslash-escapes": (
        "data.backslash_escapes",
        {
            "action": argparse.BooleanOptionalAction,
            "help": r"whether \n in a table is a line break, as in the text format of PostgreSQL's COPY",
        },
    ),
    "--device": ("compute.device", {"help": "cpu, cuda or cuda:INDEX", "metavar": "DEVICE"}),
    "--workers": (
        "shard.worker_count",
        {"type": int, "help": "steps computed at once (default: one per core)"},
    ),
    "--rank": ("model.lora_rank", {"type": int, "help": "rank of the adapters"}),
    "--planned-tokens": (
        "training.planned_token_count",
        {
            "type": int,
            "help": "hint of the run's length: the tokens of all phones over all epochs",
        },
    ),
    "--active-phone-limit": (
        "training.active_phone_limit",
        {"type": int, "help": "phones that may train at once"},
    ),
}
RUN_OPTIONS = (
    "--model",
    "--epochs",
    "--learning-rate",
    "--epsilon",
    "--codec",
    "--error-bound",
    "--pack",
    "--languages",
    "--prior-file",
    "--seed",
    "--store",
)
FLEET_OPTIONS = ("--phones", "--active-phones", "--link")
COLUMN_OPTIONS = ("--user-column", "--text-column", "--locale-column", "--backslash-escapes")


def add_setting_options(parser: argparse.ArgumentParser, *flags: str) -> None:
    """Add `--config`, and the named options, each of which overrides one setting of that file."""
    group = parser.add_argument_group("settings")
    defaults = flatten_settings(Settings())
    for flag in flags:
        setting_name, keywords = SETTING_OPTIONS[flag]
        keywords = ({"metavar": "N"} if "type" in keywords else {}) | keywords
        if "default" not in keywords["help"] and defaults[setting_name] not in (None, False):
            keywords["help"] += f" (default: {defaults[setting_name]})"
        group.add_argument(flag, dest=_SETTING_PREFIX + setting_name, default=argparse.SUPPRESS, **keywords)
    group.add_argument("--config", type=Path, metavar="FILE", help="TOML file with any other settings")


def read_settings(arguments: argparse.Namespace, base: Settings | None = None) -> Settings:
    overrides = {
        name.removeprefix(_SETTING_PREFIX): value
        for name, value in vars(arguments).items()
        if name.startswith(_SETTING_PREFIX)
    }
    return load_settings(arguments.config, overrides, base)


def add_run_directory_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("run_directory", type=Path, help="directory written by `init` or `simulate`")


def get_model_option(arguments: argparse.Namespace) -> str | None:
    return getattr(arguments, _SETTING_PREFIX + "model.name", None)


def add_local_model_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--model", metavar="NAME", help="where this machine has the run's base model")


def add_initial_adapter_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--initial-adapter", type=Path, metavar="DIRECTORY", help="PEFT adapter to start from"
    )


def add_json_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--json", action="store_true", help="print the result as JSON")


def add_version_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--version",
        type=_parse_version,
        default="best",
        metavar="VERSION",
        help="`best` by the federated evaluation (default), `latest`, or a number that `status` lists",
    )


def add_histories_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--histories",
        nargs="+",
        type=Path,
        metavar="DIRECTORY",
        help="state directories of any of the phones, fleets and shards (default: the run's directory)",
    )


def add_evaluation_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--eval-data", type=Path, metavar="FILE", help="held-out text (default: what `simulate` used)"
    )
    add_local_model_option(parser)
    add_setting_options(parser, "--device", *COLUMN_OPTIONS)


def add_server_options(parser: argparse.ArgumentParser) -> None:
    add_run_directory_argument(parser)
    add_local_model_option(parser)
    add_metrics_option(parser)


def add_metrics_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--metrics",
        type=parse_address,
        metavar="HOST:PORT",
        help="serve /metrics and /health over plain HTTP",
    )


def add_phone_options(
    parser: argparse.ArgumentParser, bundle_help: str = "the `phone` directory written by `init`"
) -> None:
    parser.add_argument("bundle_directory", type=Path, help=bundle_help)
    parser.add_argument(
        "--data", type=Path, required=True, metavar="FILE", help="JSON Lines or CSV of messages"
    )
    parser.add_argument(
        "--state-dir", type=Path, required=True, metavar="DIRECTORY", help="state to resume from"
    )
    add_local_model_option(parser)


def _parse_version(text: str) -> int | str:
    if text in ("best", "latest"):
        return text
    if not text.isdecimal() or int(text) >= 2**31:
        raise argparse.ArgumentTypeError(f"{text!r} is not best, latest or a version number")
    return int(text)


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise argparse.ArgumentTypeError(f"{text!r} is not HOST:PORT")
    return host, int(port)
