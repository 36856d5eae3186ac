"""A call may be suspended at any wait, so it holds no lock there, and a later call takes over."""

import fcntl
import functools
import os
import sqlite3
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import splittune
from splittune import Message
from splittune.errors import ConcurrentCallError
from splittune.phone.client.transport import HttpConnection
from splittune.phone.hooks import PhoneHooks
from splittune.phone.state.database import Database
from splittune.phone.state.files import DATABASE_FILE_NAME
from splittune.protocol.messages import StepStage
from tests.cluster_harness import create_messages
from tests.phone.harness_phone import EPOCH_COUNT

MESSAGES = [Message(index, text) for index, text in enumerate(create_messages(60))]
STAGES = [StepStage.ADMITTED, StepStage.BEFORE_COMMIT, StepStage.COMMITTED]


def count_epoch_samples(phone):
    counts = Counter()
    for step in phone.list_saved_steps():
        counts[step.epoch_index] += step.sample_count
    return counts


def interrupt_session(phone, messages, stage, call):
    """Run `call` on another thread while a session is suspended at `stage`, which then ends that session."""

    def suspend(reached):
        if reached is stage:
            with ThreadPoolExecutor(1) as executor:
                executor.submit(call).result()

    with pytest.raises(ConcurrentCallError) as error:
        phone.train(messages, {"pipeline_depth": 1}, hooks=PhoneHooks(observe_stage=suspend))
    assert error.value.is_retryable


def test_call_holds_no_lock_at_a_request_or_at_a_stage_of_a_step(harness, tmp_path, monkeypatch):
    format_head, checked_points, check_lock = HttpConnection._format_head, set(), threading.Lock()

    def acquire_all_locks(point):
        """A lock that spans the wait for this request or stage would never be released."""
        with check_lock:
            for path in (tmp_path, *tmp_path.glob("*"), *tmp_path.glob("package/*")):
                descriptor = os.open(path, os.O_RDONLY)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                if path.name == "state":
                    connection = sqlite3.connect(path / DATABASE_FILE_NAME, timeout=0)
                    connection.executescript("PRAGMA journal_mode=PERSIST; BEGIN EXCLUSIVE")
                    connection.close()
                os.close(descriptor)
        checked_points.add(point)

    def check_request(connection, method, *arguments):
        acquire_all_locks(method)
        return format_head(connection, method, *arguments)

    monkeypatch.setattr(HttpConnection, "_format_head", check_request)
    hooks = PhoneHooks(observe_stage=acquire_all_locks)
    splittune.run_phone_session(harness.run.enrolment_path, MESSAGES, tmp_path, hooks=hooks)
    assert splittune.withdraw_user(harness.run.enrolment_path, tmp_path)
    assert {"GET", "POST", *STAGES} <= checked_points


@pytest.mark.parametrize("stage", STAGES)
def test_later_session_takes_over_and_no_sample_is_trained_twice(phone, stage):
    interrupt_session(phone, MESSAGES[:40], stage, lambda: phone.train(MESSAGES, max_epochs=1))
    assert phone.train(MESSAGES).is_finished
    assert count_epoch_samples(phone) == dict.fromkeys(range(EPOCH_COUNT), len(MESSAGES))


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("withdraws", [False, True])
def test_suspended_session_neither_sends_nor_stores_what_another_call_has_erased(phone, stage, withdraws):
    def erase_text():
        if withdraws:
            assert splittune.withdraw_phone(phone.harness.runtime, phone.directory)
        else:
            phone.train([], max_bytes=0)

    initial_count = len(list(phone.harness.ledger.iterate_updates()))
    interrupt_session(phone, MESSAGES[:1], stage, erase_text)
    assert len(list(phone.harness.ledger.iterate_updates())) - initial_count == (stage is StepStage.COMMITTED)
    assert not phone.has_text_on_disk(MESSAGES[0].text) and not phone.list_own_references()


@pytest.mark.parametrize("withdraws", [False, True])
@pytest.mark.parametrize("frozen_method", ["interrupt_other_calls", "_write_staged_records"])
def test_erasure_that_times_out_on_a_frozen_commit_stops_training_until_its_retry(
    phone, monkeypatch, frozen_method, withdraws
):
    def erase_text():
        if withdraws:
            assert splittune.withdraw_phone(phone.harness.runtime, phone.directory)
        else:
            phone.train([], max_bytes=0)

    def freeze_call(database, *arguments):
        monkeypatch.setattr(Database, frozen_method, method)
        with ThreadPoolExecutor(1) as executor:
            errors.append(executor.submit(erase_text).exception())
        method(database, *arguments)

    phone.train(MESSAGES[:1])
    method, errors, step_count = getattr(Database, frozen_method), [], len(phone.list_saved_steps())
    monkeypatch.setattr("splittune.phone.storage.LOCK_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(Database, frozen_method, freeze_call)
    with pytest.raises(ConcurrentCallError, match="failed to erase"):
        phone.train(MESSAGES[:2])
    assert isinstance(errors[0], ConcurrentCallError) and errors[0].is_retryable
    with pytest.raises(splittune.SplittuneError, match="failed to erase"):
        phone.train(None)
    assert len(phone.list_saved_steps()) == step_count
    erase_text()
    assert not any(phone.has_text_on_disk(message.text) for message in MESSAGES[:2])
    assert phone.list_trained_texts(MESSAGES[2:3]) == {MESSAGES[2].text}


def test_message_that_is_deleted_before_an_older_call_has_stored_it_is_not_trained(phone, tmp_path):
    call = functools.partial(
        splittune.run_phone_session, phone.harness.run.enrolment_path, directory=tmp_path
    )
    phone.directory = tmp_path / "state"

    def delete_message():
        call(MESSAGES[:1], max_bytes=0)

    with pytest.raises(ConcurrentCallError):
        call(MESSAGES[:2], fetch_enrolment_token=delete_message)
    assert not phone.has_text_on_disk(MESSAGES[1].text)


def test_racing_sessions_train_each_sample_once_in_each_epoch(phone):
    def train_growing_lists(first_count):
        for count in range(first_count, len(MESSAGES), 12):
            try:
                phone.train(MESSAGES[:count], max_epochs=1)
            except ConcurrentCallError:
                continue

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(train_growing_lists, [12, 12]))
    phone.train(MESSAGES)
    steps = phone.list_saved_steps()
    assert len({(step.batch_id, step.epoch_index) for step in steps}) == len(steps)
    assert count_epoch_samples(phone)[0] == len(MESSAGES)
