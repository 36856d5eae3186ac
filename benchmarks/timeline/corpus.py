"""Join users into as many full-length phones as the corpora can fill, and hold out other users.

python -m benchmarks.timeline.corpus --corpus chat.jsonl forum.jsonl --output-dir corpus
"""

import argparse
import itertools
import random
from pathlib import Path

from benchmarks.accuracy.corpora import SPLIT_SEED, truncate_users, write_messages
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import encode_message
from splittune.phone.data.reader import Messages, read_messages

HELD_OUT_MESSAGE_COUNTS = range(20, 61)
"""Small users are held out, so that little training text is lost."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, nargs="+", required=True)
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--model", default="EleutherAI/pythia-1b")
    parser.add_argument("--samples", type=int, default=500)
    parser.add_argument("--held-out-users", type=int, default=20, help="of each corpus")
    arguments = parser.parse_args()
    settings = build_settings({"model.name": arguments.model})
    spec = inspect_model(settings.model)
    tokenizer = load_tokenizer(spec)
    max_token_count = arguments.samples * settings.samples.max_sample_tokens
    phones: list[list[str]] = []
    held_out: Messages = {}
    for corpus_index, path in enumerate(arguments.corpus):
        users = read_messages(path, DataFileSettings())
        small_users = [user for user, texts in users.items() if len(texts) in HELD_OUT_MESSAGE_COUNTS]
        for user in random.Random(SPLIT_SEED).sample(small_users, arguments.held_out_users):
            held_out[f"{corpus_index} {user}"] = users.pop(user)
        texts, token_count = [], 0
        for text in itertools.chain.from_iterable(sorted(users.values(), key=len, reverse=True)):
            length = len(encode_message(text, tokenizer, spec, settings.samples))
            if token_count + length > max_token_count:
                phones.append(texts)
                texts, token_count = [], 0
            texts.append(text)
            token_count += length
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    for index, texts in enumerate(phones):
        write_messages(arguments.output_dir / f"phone-{index}.jsonl", {f"phone {index}": texts})
    write_messages(arguments.output_dir / "held_out.jsonl", truncate_users(held_out))


if __name__ == "__main__":
    main()
