"""A phone's own records may not show which of its messages were sent (journal/phone-restores.md)."""

import math
import shutil
import threading

import pytest

import splittune
from splittune import Message
from splittune.errors import RefusalCode, RefusalError
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.data.dataset import compute_sort_key, encode_message_id
from splittune.phone.hooks import PhoneHooks
from splittune.phone.state.files import DATABASE_FILE_NAME
from splittune.phone.step.window import StepWindow
from splittune.protocol.messages import StepStage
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


@pytest.mark.parametrize("withdraws", [False, True])
def test_partial_list_after_restore_repeats_no_message_and_skips_no_new_one(phone, tmp_path, withdraws):
    phone.train(MESSAGES[:2])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(MESSAGES)
    shutil.rmtree(phone.directory)
    shutil.copytree(tmp_path / "backup", phone.directory)
    if withdraws:
        assert splittune.withdraw_phone(phone.harness.runtime, phone.directory)

    assert phone.list_trained_texts([*MESSAGES[:3], Message(10, "new")]) == {"new"}
    assert phone.list_trained_texts([*MESSAGES, Message(11, "newer")]) == {"newer"}


@pytest.mark.parametrize("stage", [StepStage.FORWARD_DONE, StepStage.BEFORE_COMMIT, StepStage.COMMITTED])
def test_backup_from_the_middle_of_a_session_repeats_no_message(phone, tmp_path, monkeypatch, stage):
    """One admission offers both batches, and the backup is from before the second one is sent."""
    messages = [Message(index, letter * 100) for index, letter in enumerate("ab")]
    monkeypatch.setattr(StepWindow, "count_startable_steps", lambda _, load: 2 * (not load.step_count))
    monkeypatch.setattr(
        "splittune.phone.data.dataset.group_samples", lambda samples, _: [[item] for item in samples]
    )

    def copy_state(reached):
        if reached is stage and not (tmp_path / "backup").exists():
            shutil.copytree(phone.directory, tmp_path / "backup")

    phone.train(messages, hooks=PhoneHooks(observe_stage=copy_state))
    phone.directory = tmp_path / "backup"
    assert splittune.withdraw_phone(phone.harness.runtime, phone.directory)

    assert phone.list_trained_texts([*messages, Message(2, "new")]) == {"new"}


def test_backup_from_before_a_withdrawal_repeats_no_message_of_either_phone(phone, tmp_path):
    phone.train(MESSAGES[:1])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(MESSAGES[:2])
    splittune.withdraw_phone(phone.harness.runtime, phone.directory)
    phone.train(MESSAGES[:3])
    phone.directory = tmp_path / "backup"
    splittune.withdraw_phone(phone.harness.runtime, phone.directory)

    assert phone.list_trained_texts(MESSAGES[:4]) == {MESSAGES[3].text}


@pytest.mark.parametrize("refusal_count", [0, 1])
def test_session_confirms_the_withdrawal_of_a_restored_phone_before_its_first_step(
    phone, tmp_path, monkeypatch, refusal_count
):
    send_request, refusals = ShardClient.send_request, [RefusalError(RefusalCode.OVERLOADED)] * refusal_count

    async def refuse_withdrawal(client, url, path, *arguments, **options):
        if path == "withdraw" and refusals:
            raise refusals.pop()
        return await send_request(client, url, path, *arguments, **options)

    monkeypatch.setattr(ShardClient, "send_request", refuse_withdrawal)
    phone.train(MESSAGES[:1])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(MESSAGES[:2])
    phone.directory = tmp_path / "backup"
    with pytest.raises(splittune.SplittuneError):
        splittune.withdraw_phone(tmp_path / "missing-enrolment.json", phone.directory)

    assert phone.list_trained_texts(MESSAGES[:3]) == {MESSAGES[2].text}
    assert not list(phone.directory.glob("*.pending"))


def test_lost_database_repeats_no_message_that_its_first_list_lacks(phone):
    phone.train(MESSAGES[:3])
    (phone.directory / DATABASE_FILE_NAME).unlink()
    phone.train(MESSAGES[:1])

    assert phone.list_trained_texts(MESSAGES[:4]) == {MESSAGES[3].text}


def test_restore_skips_no_more_random_ids_than_it_has_lost(phone, tmp_path):
    messages = [Message(key, f"text {key}") for key in "mzxdcb"]
    phone.train(messages[:1])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(messages[:3])
    phone.directory = tmp_path / "backup"

    assert not any(phone.list_trained_texts(messages[:count]) for count in (1, 2, 3))
    assert phone.list_trained_texts(messages) == {"text d", "text c", "text b"}


@pytest.mark.parametrize("has_lost_message", [False, True])
def test_restore_skips_no_later_id_with_a_long_common_prefix(phone, tmp_path, has_lost_message):
    messages = [Message(f"content://messages/{1_800_000_000 + index}", f"text {index}") for index in range(4)]
    phone.train(messages[:1])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(messages[:2])
    phone.directory = tmp_path / "backup"
    listed = messages if has_lost_message else [messages[0], *messages[2:]]

    assert phone.list_trained_texts(listed) == {"text 2", "text 3"}


def test_duplicate_id_of_any_size_is_refused(phone):
    with pytest.raises(splittune.SplittuneError, match="two messages have the ID of message 1"):
        phone.train([Message(10**5000, "one"), Message(10**5000, "two")])


def test_message_that_was_deleted_since_the_backup_hides_no_lost_one(phone, tmp_path):
    phone.train(MESSAGES[:1], max_epochs=0)
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(MESSAGES[1:2])
    phone.directory = tmp_path / "backup"
    phone.train(MESSAGES[:1])

    assert not phone.list_trained_texts(MESSAGES[1:2])


@pytest.mark.parametrize("ids", [[-(2**80), -1.5, -1, 0, 0.25, 9, 16, 2**70, math.inf], ["", "a", "ab", "b"]])
def test_sort_keys_have_the_order_of_the_ids(ids):
    keys = [compute_sort_key(encode_message_id(message_id)) for message_id in ids]

    assert keys == sorted(set(keys))


def test_chmod_skips_no_new_message(phone):
    phone.train(MESSAGES[:2])
    for path in list_files(phone.directory):
        path.chmod(0o600)
    splittune.withdraw_phone(phone.harness.runtime, phone.directory)

    assert count_trained_samples(phone, MESSAGES) == EPOCH_COUNT * len(MESSAGES[2:])


def test_edit_of_equal_length_repeats_no_sent_token(phone):
    text = " ".join(create_messages(80))
    observer = StoppingObserver()
    phone.train([Message(0, text)], {"pipeline_depth": 1}, stop_event=observer.stop_event, observer=observer)
    splittune.withdraw_phone(phone.harness.runtime, phone.directory)
    middle_index = len(text) // 2

    assert count_trained_samples(phone, [Message(0, text[middle_index:] + text[:middle_index])]) == 0
