"""Draw a fleet of 12 to 100 users from one of several data files, and write it as a corpus.

    python -m benchmarks.accuracy.random_fleet --data forum.jsonl chat.jsonl --seed 3 --output corpora/fleet-3

By the seed, a third of the fleets have a dominant phone, and a third a repetitive one. The held-out text is
that of other users. `benchmarks.speed.main_job` trains on the result.
"""

import argparse
import json
import random
from pathlib import Path

from benchmarks.accuracy.corpora import truncate_users, write_messages
from splittune.config.data import DataFileSettings
from splittune.phone.data.reader import Messages, read_messages

FLEET_KINDS = ("ordinary", "dominant", "repetitive")
MAX_MESSAGE_COUNT = 1500
"""Of the ordinary phones together."""
DOMINANT_SHARE = 0.45
REPETITIVE_SHARE = 0.25
REPEATED_MESSAGE_COUNT = 5
HELD_OUT_USER_COUNT = 100
HELD_OUT_MESSAGES_PER_USER = 6


def draw_fleet(messages: Messages, kind: str, random_generator: random.Random) -> tuple[Messages, Messages]:
    """Return the training users and the held-out users."""
    users = random_generator.sample(sorted(messages), len(messages))
    largest_user = max(users[: len(users) // 2], key=lambda user: len(messages[user]))
    users.remove(largest_user)
    user_count = random_generator.randint(12, 100)
    fleet = {user: messages[user] for user in users[:user_count]}
    kept_fraction = min(MAX_MESSAGE_COUNT / sum(map(len, fleet.values())), 1)
    fleet = {user: texts[: max(round(kept_fraction * len(texts)), 1)] for user, texts in fleet.items()}
    message_count = sum(map(len, fleet.values()))
    texts = messages[largest_user]
    if kind == "dominant":
        fleet[users[0]] = texts[: round(message_count * DOMINANT_SHARE / (1 - DOMINANT_SHARE))]
    elif kind == "repetitive":
        copy_count = round(message_count * REPETITIVE_SHARE / (1 - REPETITIVE_SHARE))
        fleet[users[0]] = random_generator.choices(texts[:REPEATED_MESSAGE_COUNT], k=copy_count)
    held_out = {user: messages[user] for user in users[user_count:][:HELD_OUT_USER_COUNT]}
    return fleet, truncate_users(held_out, HELD_OUT_MESSAGES_PER_USER)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, nargs="+", required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    random_generator = random.Random(arguments.seed)
    data_path = random_generator.choice(arguments.data)
    kind = FLEET_KINDS[arguments.seed % len(FLEET_KINDS)]
    fleet, held_out = draw_fleet(read_messages(data_path, DataFileSettings()), kind, random_generator)
    arguments.output.mkdir(parents=True, exist_ok=True)
    write_messages(arguments.output / "train.jsonl", fleet)
    write_messages(arguments.output / "held_out.jsonl", held_out)
    largest_share = max(map(len, fleet.values())) / sum(map(len, fleet.values()))
    print(json.dumps({"data": str(data_path), "kind": kind, "users": len(fleet), "share": largest_share}))


if __name__ == "__main__":
    main()
