"""Seeded sequences that damage each file of an app's directory, alone and in pairs, between other events.

After each, the app must train again within three calls, keep no erased text, train no text twice, stay within
`max_bytes`, and raise only SplittuneError. `test_state_machine.py` has the kills and the full storage.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import string
from collections import Counter

import pytest

import splittune
from splittune import Message
from splittune.phone.client.transport import Link
from splittune.phone.hooks import PhoneHooks
from tests.cluster_harness import start_harness
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.test_keyboard_app import ALL_EPOCHS, AppPhone

SETTINGS = {
    "codec.name": "none",
    "training.epochs": 1,
    "training.pace_phones": False,
    "evaluation.phone_fraction": 0,
}
PATTERNS = (
    "current-enrolment.json",
    "shipped-enrolment-digest",
    "package/*.run",
    "package/files/[0-9a-f]*",
    "state/splittune-phone.db",
    "state/splittune-phone.db-journal",
    "state/snapshot.msgpack",
    "state/splittune-stamp",
    "state/**/history.jsonl",
)
DAMAGED_SETS = [*itertools.combinations(PATTERNS, 1), *itertools.combinations(PATTERNS, 2)]
SEEDS = json.loads(os.environ.get("DAMAGE_MACHINE_SEEDS", "[0, 1, 2]"))
SEED_COUNT = 3
"""Consecutive seeds that together damage every set."""
MAX_CALL_COUNT = 3


def damage_file(path, kind, random_source):
    content = bytearray(path.read_bytes())
    if kind == "delete":
        path.unlink()
    elif kind == "chmod":
        path.chmod(0o700)
    elif kind == "truncate":
        path.write_bytes(content[: len(content) // 2])
    elif kind == "zero":
        path.write_bytes(bytes(len(content[:512])) + content[512:])
    elif content:
        content[random_source.randrange(len(content))] ^= 1 << random_source.randrange(8)
        path.write_bytes(content)


class DamagedApp:
    def __init__(self, harness, directory, random_source, links):
        self.phone = AppPhone(harness, directory)
        # A shard of the shipped file has been removed.
        self.phone.ship_enrolment(shard_urls=[*harness.shard_urls, "https://127.0.0.1:1"])
        self.random, self.links = random_source, links
        self.messages, self.erased_texts, self.log = [], [], []
        self.ids = itertools.count()
        self.trained_counts = Counter()

    def add_message(self, message_id=None):
        text = "".join(self.random.choices(string.ascii_letters, k=30))
        self.messages.append(Message(next(self.ids) if message_id is None else message_id, text))
        return text

    def delete_message(self):
        message = self.messages.pop(self.random.randrange(len(self.messages)))
        self.erased_texts.append(message.text)
        return message.id

    def call_session(self, max_bytes=None):
        """Return None after a documented error."""
        samples, result, app = [], None, self.phone.app
        self.links.clear()
        try:
            result = splittune.run_phone_session(
                app.first_enrolment_path,
                self.messages,
                app.directory,
                ALL_EPOCHS,
                max_bytes=max_bytes,
                hooks=PhoneHooks(observe_samples=samples.extend),
            )
        except splittune.SplittuneError as error:
            assert error.is_retryable, f"{error!r} after {self.log}"
        if max_bytes is None:
            decode = self.phone.harness.runtime.tokenizer.decode
            self.trained_counts.update({decode(sample[1:]) for sample in samples})
            assert max(self.trained_counts.values(), default=1) == 1, f"trained twice after {self.log}"
        else:
            assert sum(link.uplink_bytes + link.downlink_bytes for link in self.links) <= max_bytes, self.log
        if result is not None:
            self.assert_erased(self.erased_texts)
        return result

    def assert_erased(self, texts):
        assert not any(map(self.phone.has_text_on_disk, texts)), f"erased text stays after {self.log}"

    def assert_trains_again(self):
        for _ in range(MAX_CALL_COUNT):
            text = self.add_message()
            if (result := self.call_session()) and self.trained_counts[text]:
                assert len(self.messages) - 1 not in result.training.untrained_message_indexes, self.log
                return
        pytest.fail(f"no training in {MAX_CALL_COUNT} calls after {self.log}")

    def damage_files(self, patterns):
        for pattern in patterns:
            kind = self.random.choice(["delete", "chmod", "truncate", "zero", "flip"])
            for path in self.random.sample(
                paths := sorted(self.phone.app.directory.glob(pattern)), bool(paths)
            ):
                self.log.append((pattern, kind))
                damage_file(path, kind, self.random)

    def run_event(self):
        event = self.random.choice(["erase offline", "erase without package", "limit", "withdraw", "none"])
        self.log.append(event)
        self.delete_message()
        if event == "erase without package":
            shutil.rmtree(self.phone.package_directory)
        if event == "withdraw":
            self.phone.app.withdraw_user()
            self.assert_erased([*self.erased_texts, *(message.text for message in self.messages)])
        elif event != "none":
            self.call_session(self.random.randrange(1, 8000) if event == "limit" else 0)

    def reuse_id(self):
        text = self.add_message()
        self.call_session()
        message_id = self.messages.pop().id
        self.erased_texts.append(text)
        self.call_session(0)
        text = self.add_message(message_id)
        self.call_session()
        assert self.trained_counts[text], f"a reused ID was skipped after {self.log}"


@pytest.mark.parametrize("seed", SEEDS)
def test_app_recovers_from_damage_to_any_two_files(tmp_path, monkeypatch, seed):
    links, add_bytes = set(), Link.add_bytes
    monkeypatch.setattr(Link, "add_bytes", lambda link, *counts: links.add(link) or add_bytes(link, *counts))
    random_source = random.Random(seed)
    damaged_sets = DAMAGED_SETS[seed % SEED_COUNT :: SEED_COUNT]
    with start_harness(tmp_path, SETTINGS) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        app = DamagedApp(harness, tmp_path / "app", random_source, links)
        app.add_message()
        app.assert_trains_again()
        for index, patterns in enumerate(random_source.sample(damaged_sets, len(damaged_sets))):
            # The phone misses the first of these two runs.
            for name in ("second", "third") if index == len(damaged_sets) // 2 else ():
                harness.seal_run()
                start_next_run(harness, name)
            app.damage_files(patterns)
            app.run_event()
            app.assert_trains_again()
        app.reuse_id()
