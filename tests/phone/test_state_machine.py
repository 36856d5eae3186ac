"""Seeded sequences of edits and faults, through the example app, against a model of what may be trained.

The model reads only the wire and the ledger. Every sample has a length of its own, so the row counts in an
offer identify its text. Each call of the app runs in a child process, which a fault ends without cleanup.
"""

import contextlib
import dataclasses
import gc
import itertools
import json
import os
import random
import shutil
import string
import sys
import threading
import traceback
from collections import Counter

import msgspec
import pytest

import splittune
from examples.keyboard_app import KeyboardApp, Message
from splittune.config.audience import Audience
from splittune.errors import ShardUnreachableError
from splittune.ledger.records import RunState
from splittune.phone.client.transport import Connection
from splittune.protocol.messages import AdmitRequest, StepRequest, decode_message
from tests.cluster_harness import list_files, start_harness
from tests.end_to_end.test_successive_runs import start_next_run, wait_until_served
from tests.phone.small_storage import call_with_private_mounts, fill_storage, mount_small_storage

EPOCH_COUNT = 2
MAX_SAMPLE_TOKENS = 128
SETTINGS = {
    "codec.name": "none",
    "training.epochs": EPOCH_COUNT,
    "training.pace_phones": False,
    "evaluation.phone_fraction": 0,
    "samples.batch_token_count": 100,
}
RUN_COUNT = 2
PHONE_COUNT = 3
ACTIONS_PER_RUN = 8
SEEDS = json.loads(os.environ.get("STATE_MACHINE_SEEDS", "[0, 1, 2, 3]"))
KILLED_STATUS = 10
STORAGE_CALL_NAMES = {"fsync", "replace", "rename", "unlink", "execute", "pwrite"}


@dataclasses.dataclass(frozen=True)
class Fault:
    kind: str = "none"
    index: int = 0
    """Of the request or storage call that fails."""


NO_FAULT = Fault()


def inject_fault(fault, log_descriptor):
    """Call in the child process. It logs each offer, and each request that can save a step."""
    post = Connection.post
    indexes = itertools.count()

    def post_with_fault(connection, path, body, **options):
        name, _, attempt_id = path.split("/", 3)[-1].partition("/")
        admission = decode_message(body, AdmitRequest) if name == "admit" else None
        admission = decode_message(body, StepRequest).admission if attempt_id else admission
        lines = (
            [[offer.attempt_id.hex(), offer.sample_row_counts] for offer in admission.offers]
            if admission
            else []
        )
        lines += [[attempt_id, None]] if name == "backward" else []
        os.write(log_descriptor, "".join(f"{json.dumps(line)}\n" for line in lines).encode())
        kind = fault.kind if fault.kind != "kill at storage call" and next(indexes) == fault.index else None
        if kind == "kill before request":
            os._exit(KILLED_STATUS)
        if kind == "lose request":
            raise ShardUnreachableError("the test lost the request")
        reply = post(connection, path, body, **options)
        if kind == "kill before reply":
            os._exit(KILLED_STATUS)
        if kind == "lose reply":
            raise ShardUnreachableError("the test lost the reply")
        return reply

    def observe_call(frame, event, function):
        if event == "c_return" and function.__name__ in STORAGE_CALL_NAMES and next(indexes) == fault.index:
            os._exit(KILLED_STATUS)

    Connection.post = post_with_fault
    if fault.kind == "kill at storage call":
        threading.setprofile(observe_call)
        sys.setprofile(observe_call)


class ModelPhone:
    """An app, and what the contract allows it to have done."""

    def __init__(self, harness, portuguese_ledger, directory, storage_directory, random_source):
        self.app = KeyboardApp(
            directory=storage_directory / "app",
            first_enrolment_path=harness.run.enrolment_path,
            settings=splittune.build_settings({"phone.epoch_interval_seconds": 0}),
        )
        self.harness, self.portuguese_ledger = harness, portuguese_ledger
        self.directory = directory
        self.tokenizer = harness.runtime.tokenizer
        self.random = random_source
        self.log = []
        self.messages = []
        self.unused_row_counts = random_source.sample(range(12, MAX_SAMPLE_TOKENS - 1), 100)
        self.row_counts = {}
        """Those of each message's samples."""
        self.deleted_texts = []
        self.offers = {}
        """The row counts of each attempt."""
        self.sent_row_counts = set()
        self.exempt_row_counts = set()
        """Samples that the contract allows to miss epochs."""
        self.forbidden_row_counts = set()
        """Samples of edited messages, which may hold tokens that were saved at another position."""
        self.saved_steps = {}
        """The epoch of each saved attempt, of all runs."""
        self.is_withdrawing = False
        directory.mkdir()

    def add_messages(self):
        for _ in range(self.random.randint(1, 4)):
            row_counts = [self.unused_row_counts.pop()]
            if len({message.id for message in self.row_counts}) == 5:
                # The only message with two samples, which are in different batches.
                row_counts.insert(0, MAX_SAMPLE_TOKENS - 1)
            length = sum(row_counts) + len(row_counts) - 1
            message = Message(
                len(self.row_counts),
                "".join(self.random.choices(string.ascii_letters, k=length)),
                self.random.choice(["en", "pt"]),
            )
            self.row_counts[message] = row_counts
            self.messages.append(message)

    def delete_message(self):
        if self.messages:
            self.deleted_texts.append(self.messages.pop(self.random.randrange(len(self.messages))).text)

    def call_app(self, method, fault):
        """Return whether the call ended without a kill and with a true result."""
        path = self.directory / "requests.jsonl"
        with path.open("wb") as file:
            # A garbage collection in the child would otherwise copy all of this process's pages.
            gc.freeze()
            process_id = os.fork()
            if not process_id:
                try:
                    inject_fault(fault, file.fileno())
                    os._exit(0 if method() else KILLED_STATUS)
                finally:
                    traceback.print_exc()
                    os._exit(1)
            status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        assert status in (0, KILLED_STATUS), f"the app raised an exception: {self.log}"
        current = {count for message in self.messages for count in self.row_counts[message]}
        for attempt_id, row_counts in map(json.loads, path.read_text().splitlines()):
            if row_counts is None:
                self.sent_row_counts.update(self.offers[attempt_id])
            else:
                assert set(row_counts) <= current, f"a deleted message was offered: {self.log}"
                assert self.forbidden_row_counts.isdisjoint(row_counts), f"an edit was offered: {self.log}"
                self.offers[attempt_id] = row_counts
        if status:
            # The kill may have come between the record of a sent batch and its request.
            self.sent_row_counts.update(*self.offers.values())
        return not status

    def train(self, fault=NO_FAULT):
        if self.is_withdrawing:
            self.withdraw(NO_FAULT)
        if self.call_app(lambda: self.app.train_when_idle(self.messages, threading.Event()), fault):
            self.assert_erased(self.deleted_texts)

    def withdraw(self, fault):
        self.exempt_sent_samples()
        self.is_withdrawing = not self.call_app(self.app.withdraw_user, fault)
        if not self.is_withdrawing:
            self.assert_erased([message.text for message in self.row_counts])
            # A backup would bring back the revoked identity, which never trains in this run.
            shutil.rmtree(self.directory / "backup", ignore_errors=True)

    def exempt_sent_samples(self, locale=None):
        """A sent batch counts as trained, so its epochs end with the run or with a withdrawal."""
        for message, row_counts in self.row_counts.items():
            if locale in (None, message.locale):
                self.exempt_row_counts |= self.sent_row_counts.intersection(row_counts)

    def copy_or_restore_backup(self):
        backup = self.directory / "backup"
        if not backup.exists():
            # A copy from before the first session has no identity, so it equals a lost directory.
            has_identity = self.offers or splittune.read_phone_run_id(self.app.directory / "state")
            if has_identity and not self.is_withdrawing:
                shutil.copytree(self.app.directory, backup)
            return
        shutil.rmtree(self.app.directory)
        shutil.move(backup, self.app.directory)
        # The phone cannot tell which of the messages that the backup has not sent were trained on.
        self.exempt_row_counts.update(*self.row_counts.values())
        # The first list lacks some messages, as while the app is still restoring them.
        messages = self.messages
        self.messages = [message for message in messages if self.random.random() < 0.5]
        self.train()
        self.messages = messages

    def edit_longest_message(self):
        """Keep its ID, its length and the tokens' count, and swap the halves of its text."""
        old = max(self.messages, key=lambda message: len(message.text), default=None)
        if old is not None:
            middle_index = len(old.text) // 2
            new = Message(
                old.id, old.text[middle_index:] + old.text[:middle_index], self.random.choice(["en", "pt"])
            )
            self.row_counts[new] = self.row_counts[old]
            self.messages[self.messages.index(old)] = new
            if self.sent_row_counts.intersection(self.row_counts[new]):
                self.exempt_row_counts.update(self.row_counts[new])
            visits = {count for key in self.saved_steps for count in self.offers[key]}
            if visits.intersection(self.row_counts[new]):
                self.forbidden_row_counts.update(self.row_counts[new])

    def change_permissions(self):
        for path in list_files(self.app.directory):
            path.chmod(path.stat().st_mode)

    def run_action(self):
        kinds = ["kill before request", "kill before reply", "lose request", "lose reply"]
        fault = self.random.choice(
            [
                NO_FAULT,
                *(Fault(kind, self.random.randrange(10)) for kind in kinds),
                *(Fault("kill at storage call", int(2 ** self.random.uniform(0, 7))) for _ in range(2)),
            ]
        )
        weights = {"add": 6, "edit": 2, "delete": 2, "fill storage": 2, "backup": 3, "withdraw": 1}
        weights |= {"chmod": 2, "swap halves": 2}
        (action,) = self.random.choices(list(weights), list(weights.values()))
        self.log.append((action, fault.kind, fault.index, len(self.messages)))
        if action in ("edit", "delete", "fill storage"):
            self.delete_message()
        if action in ("add", "edit", "fill storage"):
            self.add_messages()
        if action == "swap halves":
            self.check_ledgers()
            self.edit_longest_message()
        if action == "chmod":
            self.change_permissions()
            self.withdraw(fault) if self.random.random() < 0.5 else self.train(fault)
        elif action == "backup":
            self.copy_or_restore_backup()
        elif action == "withdraw":
            self.withdraw(fault)
        elif action == "fill storage":
            with fill_storage(self.app.directory.parent):
                self.train(fault)
        else:
            self.train(fault)

    def assert_erased(self, texts):
        paths = [path for path in list_files(self.app.directory) if "package" not in path.parts]
        for path in paths:
            content = path.read_bytes()
            for text in texts:
                token_ids = self.tokenizer.encode(text[:12], add_special_tokens=False).ids
                encodings = (b"".join(map(msgspec.msgpack.encode, token_ids)), text[:12].encode())
                assert not any(item in content for item in encodings), f"{path} holds erased text: {self.log}"

    def check_ledgers(self, *, is_complete=False):
        for step in itertools.chain(
            self.harness.ledger.iterate_updates(), self.portuguese_ledger.iterate_updates()
        ):
            if step.attempt_id.hex() in self.offers:
                self.saved_steps[step.attempt_id.hex()] = step.epoch_index
        visits = Counter(
            (row_count, epoch_index)
            for attempt_id, epoch_index in self.saved_steps.items()
            for row_count in self.offers[attempt_id]
        )
        assert max(visits.values(), default=1) == 1, f"a sample was trained twice in an epoch: {self.log}"
        if is_complete:
            expected = {count for message in self.messages for count in self.row_counts[message]}
            skipped = set(itertools.product(expected - self.exempt_row_counts, range(EPOCH_COUNT))) - set(
                visits
            )
            assert not skipped, f"{skipped} of {list(self.row_counts.values())} were skipped: {self.log}"


def run_sequence(directory, seed):
    with start_harness(directory, SETTINGS) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        # This run stays open while those for all other locales follow each other.
        portuguese_run = harness.add_run("pt", audience=Audience(("pt",)))
        portuguese_ledger = stack.enter_context(portuguese_run.open_ledger())
        wait_until_served(portuguese_run)
        phones = [
            ModelPhone(
                harness,
                portuguese_ledger,
                directory / f"model-{index}",
                mount_small_storage(directory / f"storage-{index}"),
                random.Random(f"{seed} {index}"),
            )
            for index in range(PHONE_COUNT)
        ]
        for run_index in range(RUN_COUNT):
            for phone in phones * ACTIONS_PER_RUN:
                phone.run_action()
            is_last_run = run_index == RUN_COUNT - 1
            # One phone ends each run with all epochs. The others may be in any state.
            for phone in phones if is_last_run else phones[:1]:
                for _ in range(2):
                    phone.add_messages()
                    phone.train()
                phone.check_ledgers(is_complete=True)
            harness.seal_run()
            for phone in phones:
                phone.check_ledgers()
                phone.exempt_sent_samples(locale="en")
                phone.log.append("next run")
            if not is_last_run:
                phones[1].train()
                start_next_run(harness, f"run-{run_index + 1}")
        portuguese_ledger.set_run_state(RunState.DRAINING)
        for phone in phones:
            phone.train()
            phone.assert_erased([message.text for message in phone.row_counts])


@pytest.mark.parametrize("seed", SEEDS)
def test_no_sample_is_trained_twice_or_skipped_and_no_erased_text_stays(tmp_path, seed):
    call_with_private_mounts(run_sequence, tmp_path, seed)
