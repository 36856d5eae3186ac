"""Count a phone's bytes at the sockets, in a real run of full-length phones with a large fleet's settings.

    python -m benchmarks.traffic.reference_job --corpus chat.jsonl tweets.jsonl --output-dir job \\
        --locales locales.json --locale en

Phones take the corpora in turn. Each joins whole users, the largest first, until it has `--samples` samples.
With `--typed`, a sample is one message. An interrupted run resumes. The output is a JSON object.
"""

import argparse
import itertools
import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmarks.accuracy.corpora import write_messages
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import encode_message
from splittune.phone.data.reader import Messages, read_messages

FLEET_SETTINGS = {"codec.calibrated.assumed_tokens_per_weight": "2400", "fleet.link": '"none"'}
"""40,000 phones of 500 full samples have 2,400 tokens an epoch for each adapter weight of pythia-1b."""
HELD_OUT_MESSAGE_COUNT = 100


def iterate_users(path: Path, locales: dict[str, str], locale: str | None) -> Iterator[list[str]]:
    """A user whom `locales` does not list is included."""
    users = read_messages(path, DataFileSettings())
    texts = (texts for user, texts in users.items() if locales.get(user, locale) == locale or locale is None)
    return iter(sorted(texts, key=lambda item: -sum(map(len, item))))


def select_messages(arguments: argparse.Namespace) -> tuple[Messages, Messages]:
    """Return the phones' messages, and those of one further user of each corpus."""
    settings = build_settings({"model.name": arguments.model})
    spec = inspect_model(settings.model)
    tokenizer = load_tokenizer(spec)
    locales = json.loads(arguments.locales.read_text()) if arguments.locales else {}
    corpora = [
        iterate_users(
            path,
            locales if arguments.locales and path.parent == arguments.locales.parent else {},
            arguments.locale,
        )
        for path in arguments.corpus
    ]
    limit = arguments.samples * (1 if arguments.typed else settings.samples.max_sample_tokens)
    phones: Messages = {}
    for index, users in zip(range(arguments.phones), itertools.cycle(corpora)):
        texts, size = phones.setdefault(f"phone {index}", []), 0
        for text in itertools.chain.from_iterable(users):
            size += 1 if arguments.typed else len(encode_message(text, tokenizer, spec, settings.samples))
            if size > limit:
                break
            texts.append(text)
        else:
            sys.exit(f"--corpus has too little text for phone {index} of {arguments.samples} samples")
    held_out = {
        f"user {index}": next(users, [])[:HELD_OUT_MESSAGE_COUNT] for index, users in enumerate(corpora)
    }
    return phones, held_out


def summarize_traffic(summary: dict[str, Any], phone_count: int) -> dict[str, Any]:
    payloads = {name: sum(counts) / phone_count for name, counts in summary["payload_bytes_by_epoch"].items()}
    training_bytes = (
        summary["uplink_bytes"] + summary["downlink_bytes"] - summary["evaluation_bytes"]
    ) / phone_count
    return {
        "tokens_per_phone": summary["acknowledged_token_count"] / summary["epoch_count"] / phone_count,
        "bytes_per_phone": payloads | {"overhead": training_bytes - sum(payloads.values())},
        "training_bytes": training_bytes,
        "download_bytes": summary["one_time_download_bytes"],
        "total_bytes": training_bytes + summary["one_time_download_bytes"],
        "compute_seconds_per_phone": summary["phone_compute_seconds"] / phone_count,
        "codec_seconds_per_phone": summary["phone_codec_seconds"] / phone_count,
    } | {name: summary[name] for name in ("max_activation_error", "base_perplexity", "perplexity")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, nargs="+", required=True)
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--locales", type=Path, help="the locale of each user of the corpus in its directory")
    parser.add_argument("--locale", help="of that corpus, take only these users")
    parser.add_argument("--model", default="EleutherAI/pythia-1b")
    parser.add_argument("--phones", type=int, default=4)
    parser.add_argument("--samples", type=int, default=500)
    parser.add_argument("--epochs", type=int, default=5)
    parser.add_argument("--typed", action="store_true")
    parser.add_argument("--python", default=sys.executable, help="of the installation that runs the job")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting, in TOML")
    arguments = parser.parse_args()
    directory = arguments.output_dir
    directory.mkdir(parents=True, exist_ok=True)
    for name, messages in zip(("train.jsonl", "held_out.jsonl"), select_messages(arguments), strict=True):
        write_messages(directory / name, messages)
    values = FLEET_SETTINGS | dict(assignment.split("=", 1) for assignment in arguments.set)
    (directory / "settings.toml").write_text("".join(f"{name} = {value}\n" for name, value in values.items()))
    command = [arguments.python, "-m", "splittune", "simulate", "--model", arguments.model]
    command += ["--data", directory / "train.jsonl", "--eval-data", directory / "held_out.jsonl"]
    command += ["--config", directory / "settings.toml", "--output-dir", directory / "run", "--seed", "301"]
    command += ["--epochs", str(arguments.epochs), "--active-phones", str(arguments.phones), "--shards", "1"]
    subprocess.run(command + ([] if arguments.typed else ["--pack"]), check=True, stdout=sys.stderr)
    print(
        json.dumps(
            summarize_traffic(json.loads((directory / "run/summary.json").read_text()), arguments.phones)
        )
    )


if __name__ == "__main__":
    main()
