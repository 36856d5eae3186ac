"""Cases in which a phone cannot tell which of its messages were sent (journal/phone-database-check.md)."""

import shutil
import threading

import pytest

import splittune
from splittune import Message
from tests.cluster_harness import create_messages, list_files
from tests.phone.harness_phone import EPOCH_COUNT

MESSAGES = [Message(index, text) for index, text in enumerate(create_messages(6))]


class StoppingObserver(splittune.ProgressObserver):
    """Sets `stop_event` at the first acknowledged step."""

    def __init__(self):
        self.stop_event = threading.Event()

    def report_task(self, task, fraction):
        self.stop_event.set()


def count_ledger_samples(harness):
    return sum(update.sample_count for update in harness.ledger.iterate_updates())


def count_trained_samples(phone, messages):
    """Run a session, and return the samples that it added to the ledger, over all epochs."""
    initial_count = count_ledger_samples(phone.harness)
    phone.train(messages)
    return count_ledger_samples(phone.harness) - initial_count


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the skip ends with the first list that is not empty"
)
def test_partial_list_after_restore_repeats_no_message(phone, tmp_path):
    phone.train(MESSAGES[:2])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(MESSAGES)
    shutil.rmtree(phone.directory)
    shutil.copytree(tmp_path / "backup", phone.directory)
    phone.train(MESSAGES[:2])

    assert count_trained_samples(phone, MESSAGES) == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="chmod changes the stamp's ctime, as a copy does"
)
def test_chmod_skips_no_new_message(phone):
    phone.train(MESSAGES[:2])
    for path in list_files(phone.directory):
        path.chmod(0o600)
    splittune.withdraw_phone(phone.harness.runtime, phone.directory)

    assert count_trained_samples(phone, MESSAGES) == EPOCH_COUNT * len(MESSAGES[2:])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the length of a partly sent text is compared"
)
def test_edit_of_equal_length_repeats_no_sent_token(phone):
    text = " ".join(create_messages(80))
    observer = StoppingObserver()
    phone.train([Message(0, text)], {"pipeline_depth": 1}, stop_event=observer.stop_event, observer=observer)
    splittune.withdraw_phone(phone.harness.runtime, phone.directory)
    middle_index = len(text) // 2

    assert count_trained_samples(phone, [Message(0, text[middle_index:] + text[:middle_index])]) == 0
