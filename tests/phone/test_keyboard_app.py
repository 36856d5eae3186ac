"""The example app with a wrong clock and with failing storage."""

import contextlib
import dataclasses
import errno
import functools
import json
import os
import shutil
import sqlite3
import threading
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

import splittune
from examples.keyboard_app import RETRY_DELAY_SECONDS, KeyboardApp, Message
from splittune.errors import ShardUnreachableError
from splittune.files import get_partial_path
from splittune.phone.client.byte_budget import ByteBudget
from splittune.phone.client.transport import Connection, HandshakeError
from splittune.phone.data.batches import build_samples
from splittune.phone.history import HISTORY_FILE_NAME
from splittune.phone.hooks import PhoneHooks
from splittune.phone.state.directory import PhoneState
from splittune.phone.state.ownership import (
    PROGRESS_FILE_NAME,
    RECORD_FILE_NAMES,
    REDO_FILE_NAME,
    SENT_BATCHES_FILE_NAME,
    has_phone_state,
)
from splittune.protocol.messages import StepStage
from splittune.run.certificates import create_authority
from splittune.store.records import RunState
from tests.cluster_harness import create_messages, list_files, start_harness
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import HarnessPhone, SimulatedCrashError, create_crash_hooks


@pytest.fixture
def app(harness, tmp_path):
    return KeyboardApp(directory=tmp_path, first_enrolment_path=harness.run.enrolment_path)


def list_offered_texts(app, messages, *, is_run_closed=False):
    """Return what the app passes to a session that has acknowledged steps."""
    offered_texts = []

    def record_session(runtime, texts, directory, **options):
        offered_texts.extend(texts)
        return SimpleNamespace(
            untrained_message_indexes=range(len(texts)) if is_run_closed else (),
            is_run_closed=is_run_closed,
            next_run_url=None,
            retry_after_seconds=None,
        )

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(splittune, "train_phone", record_session)
        app.train_when_idle(messages, threading.Event())
    return offered_texts


def test_next_run_gets_exactly_the_new_messages_whatever_their_times(app):
    messages = [Message(100, "old"), Message(4e9, "from a clock that was ahead")]
    list_offered_texts(app, messages)
    list_offered_texts(app, messages, is_run_closed=True)
    messages += [Message(200, "new"), Message(1, "from a clock that was behind")]
    assert list_offered_texts(app, messages) == ["new", "from a clock that was behind"]


def test_cutoff_files_are_migrated(app):
    (app.directory / "cutoff-time").write_text("100\n")
    (app.directory / "next-cutoff-time").write_text("200\n")
    messages = [Message(100, "previous run"), Message(200, "current run"), Message(300, "new")]
    assert list_offered_texts(app, messages, is_run_closed=True) == ["current run", "new"]
    assert list_offered_texts(app, messages) == ["new"]


def test_withdrawal_before_the_migration_of_cutoff_files_keeps_the_trained_times(app):
    app.train_when_idle([], threading.Event())
    (app.directory / "next-cutoff-time").write_text("200\n")
    assert app.withdraw_user()
    assert list_offered_texts(app, [Message(200, "trained"), Message(300, "new")]) == ["new"]


def test_user_who_opts_in_again_is_not_trained_on_twice(app):
    app.train_when_idle([Message(1, "hello")], threading.Event())
    assert app.withdraw_user()
    assert list_offered_texts(app, [Message(1, "hello"), Message(2, "new")]) == ["new"]


@pytest.mark.parametrize("file_name", ["authority.pem", "enrolment.secret", "shards.txt"])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_damaged_run_file_is_restored(app, file_name, is_truncated):
    list_offered_texts(app, [])
    path = app.directory / "package" / file_name
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2] if is_truncated else bytes(len(content)))
    assert list_offered_texts(app, [Message(1, "hello")]) == ["hello"]
    assert path.read_bytes() == content


def test_added_authority_is_kept_and_restored(app):
    list_offered_texts(app, [])
    path = app.directory / "package" / "authority.pem"
    content = path.read_text() + create_authority()[0]
    path.write_text(content)
    for _ in range(2):
        list_offered_texts(app, [])
        assert path.read_text() == content
        path.unlink()


@pytest.mark.parametrize("is_next_run", [False, True])
def test_shorter_shard_list_is_not_taken_for_a_truncated_file(app, is_next_run):
    list_offered_texts(app, [])
    path = app.directory / "current-enrolment.json"
    expected = json.loads(path.read_text())
    (url,) = expected["shard_urls"]
    previous = {"shard_urls": [url, f"{url}/removed"]}
    if is_next_run:
        previous = {"shard_urls": [f"{url}/removed"], "manifest": f" {expected['manifest']}"}
    path.write_text(json.dumps(expected | previous))
    list_offered_texts(app, [])
    assert json.loads(path.read_text()) == expected


def test_withdrawal_before_the_first_session_is_complete(app):
    assert app.withdraw_user()


def test_withdrawal_after_a_kill_during_the_first_write_is_complete(app, monkeypatch):
    def write_partial_file(path, content):
        get_partial_path(path).write_bytes(content)
        raise SimulatedCrashError

    with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
        patch.setattr("splittune.phone.state.directory.replace_file", write_partial_file)
        app.train_when_idle([Message(1, "hello")], threading.Event())
    assert app.withdraw_user() and not list_files(app.directory / "state")


def test_user_who_withdraws_after_a_killed_session_is_not_trained_on_twice(app, monkeypatch):
    train = functools.partial(splittune.train_phone, hooks=create_crash_hooks(StepStage.COMMITTED))
    with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
        patch.setattr(splittune, "train_phone", train)
        app.train_when_idle([Message(1, "hello")], threading.Event())
    assert app.withdraw_user()
    assert app.withdraw_user()
    assert list_offered_texts(app, [Message(1, "hello"), Message(2, "new")]) == ["new"]


def test_failed_write_of_the_app_is_retried(app, monkeypatch):
    fsync = os.fsync

    def fail_for_app_file(file):
        if not isinstance(file, int):
            raise OSError(errno.ENOSPC, "No space left on device")
        fsync(file)

    monkeypatch.setattr(os, "fsync", fail_for_app_file)
    assert app.train_when_idle([Message(1, "hello")], threading.Event()) == RETRY_DELAY_SECONDS


def test_withdrawal_needs_no_package_files(app):
    app.train_when_idle([Message(1, "hello")], threading.Event())
    for path in (app.directory / "package" / "files").iterdir():
        path.unlink()
    assert app.withdraw_user()


def test_withdrawal_during_the_first_download_is_not_confirmed(app, monkeypatch):
    download = splittune.download_phone_package
    results = []

    def withdraw_and_download(*arguments, **options):
        results.append(app.withdraw_user())
        return download(*arguments, **options)

    monkeypatch.setattr(splittune, "download_phone_package", withdraw_and_download)
    app.train_when_idle([Message(1, "hello")], threading.Event())
    assert [*results, app.withdraw_user()] == [False, True]
    assert not list_files(app.directory / "state")


@contextlib.contextmanager
def start_app(tmp_path):
    """Yield the app of a new run, and its phone."""
    with start_harness(tmp_path, {"codec.name": "none"}) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        app = KeyboardApp(directory=tmp_path / "app", first_enrolment_path=harness.run.enrolment_path)
        phone = HarnessPhone(harness)
        phone.directory = app.directory / "state"
        yield app, phone


def test_lost_package_of_a_later_run_is_downloaded_again(tmp_path):
    damages = {
        "a missing file": lambda path: next((path / "files").iterdir()).unlink(),
        "an empty manifest": lambda path: (path / "manifest.json").write_bytes(b""),
        "a missing directory": shutil.rmtree,
    }
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle([Message(0, "first run")], threading.Event())
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle([Message(1, "second run")], threading.Event())
        for index, (text, damage_package) in enumerate(damages.items(), start=2):
            shutil.rmtree(app.directory / "package" / "decoded", ignore_errors=True)
            damage_package(app.directory / "package")
            app.train_when_idle([Message(index, text)], threading.Event())
            assert len({step.batch_id for step in phone.list_saved_steps()}) == index, text


def test_text_that_a_paused_run_never_trained_on_goes_to_the_next_run(tmp_path):
    messages = [Message(0, "trained"), Message(1, "typed during the pause"), Message(2, "trained")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        phone.harness.ledger.set_run_state(RunState.PAUSED)
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {1}
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {2}


def test_lost_result_of_the_closing_session_repeats_no_message(tmp_path, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    messages = [Message(1, "trained"), Message(2, "untrained")]
    with start_app(tmp_path) as (app, phone):
        with monkeypatch.context() as patch:
            patch.setattr(KeyboardApp, "_record_result", fail_write)
            app.train_when_idle(messages[:1], threading.Event())
            phone.harness.seal_run()
            app.train_when_idle(messages, threading.Event())
        app.train_when_idle(messages, threading.Event())
        assert list_offered_texts(app, messages) == ["untrained"]


def test_unreachable_token_service_stops_no_session(app):
    def fetch_token():
        raise ConnectionRefusedError

    app = dataclasses.replace(app, fetch_enrolment_token=fetch_token)
    assert list_offered_texts(app, [Message(1, "hello")]) == ["hello"]


def test_shipped_file_replaces_a_damaged_copy(app):
    list_offered_texts(app, [])
    shutil.rmtree(app.directory / "package")
    (app.directory / "current-enrolment.json").write_bytes(b"")
    assert list_offered_texts(app, [Message(1, "hello")]) == ["hello"]


def test_shipped_file_with_another_authority_is_installed(app):
    list_offered_texts(app, [])
    assert_shipped_authority_is_installed(app)


def assert_shipped_authority_is_installed(app):
    enrolment = json.loads(app.first_enrolment_path.read_text())
    enrolment["authority_pem"] += create_authority()[0]
    (path := app.directory / "updated.json").write_text(json.dumps(enrolment))
    list_offered_texts(dataclasses.replace(app, first_enrolment_path=path), [])
    assert (app.directory / "package" / "authority.pem").read_text() == enrolment["authority_pem"]


def test_shipped_file_of_a_later_run_is_installed_and_that_of_an_earlier_run_is_not(tmp_path):
    messages = [Message(1, "trained"), Message(2, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        run = phone.harness.run
        for version in (dataclasses.replace(app, first_enrolment_path=run.enrolment_path), app):
            assert list_offered_texts(version, messages) == ["new"]
            assert (app.directory / "package" / "manifest.json").read_bytes() == run.bundle.manifest_json


def test_lost_package_and_damaged_copy_of_a_later_run_are_replaced(tmp_path):
    with start_app(tmp_path) as (app, phone):
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        later_app = dataclasses.replace(app, first_enrolment_path=phone.harness.run.enrolment_path)
        later_app.train_when_idle([Message(1, "first")], threading.Event())
        shutil.rmtree(app.directory / "package")
        (app.directory / "current-enrolment.json").write_bytes(b"")
        for _ in range(2):
            app.train_when_idle([Message(1, "first"), Message(2, "second")], threading.Event())
        assert len({step.batch_id for step in phone.harness.ledger.iterate_updates()}) == 2


def test_recovery_of_a_lost_package_into_the_next_run_repeats_no_message(tmp_path):
    messages = [Message(1, "second run"), Message(2, "third run")]
    with start_app(tmp_path) as (app, phone):
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages[:1], threading.Event())
        shutil.rmtree(app.directory / "package")
        (app.directory / "current-enrolment.json").unlink()
        phone.harness.seal_run()
        start_next_run(phone.harness, "third")
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.harness.ledger.iterate_updates()} == {1}


def test_deleted_message_is_erased_while_the_package_cannot_be_downloaded(app, phone):
    phone.directory = app.directory / "state"
    app.train_when_idle([Message(1, "keep this"), Message(2, "delete that one")], threading.Event())
    shutil.rmtree(app.directory / "package")
    dataclasses.replace(app, max_bytes=0).train_when_idle([Message(1, "keep this")], threading.Event())
    assert not phone.has_text_on_disk("delete that one")
    step_count = len(phone.list_saved_steps())
    app.train_when_idle([Message(1, "keep this")], threading.Event())
    assert phone.has_text_on_disk("keep this") and len(phone.list_saved_steps()) == step_count


def test_package_is_downloaded_although_the_copies_for_an_erasure_are_lost(app):
    app.train_when_idle([Message(1, "hello")], threading.Event())
    for name in ("package", "files"):
        shutil.rmtree(app.directory / name)
    assert list_offered_texts(app, [Message(1, "hello")]) == ["hello"]
    assert len(list_files(app.directory / "files")) == 2


@pytest.mark.parametrize("write_time", [200, 4e9])
def test_migrated_future_cutoff_skips_no_untrained_message(app, write_time):
    for name in ("cutoff-time", "next-cutoff-time"):
        (app.directory / name).write_text("4e9\n")
        os.utime(app.directory / name, (write_time, write_time))
    messages = [Message(100, "old"), Message(4e9, "from a clock that was ahead"), Message(300, "new")]
    assert list_offered_texts(app, messages) == ["new"]


def test_cutoff_that_has_passed_since_it_was_written_skips_no_untrained_message(app):
    (app.directory / "cutoff-time").write_text("400\n")
    os.utime(app.directory / "cutoff-time", (200, 200))
    messages = [Message(100, "old"), Message(400, "ahead"), Message(150, "also old"), Message(300, "new")]
    assert list_offered_texts(app, messages) == ["new"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing records which messages existed")
def test_future_cutoff_of_a_deleted_message_skips_no_untrained_message(app):
    (app.directory / "cutoff-time").write_text("4e9\n")
    os.utime(app.directory / "cutoff-time", (4e9, 4e9))
    assert list_offered_texts(app, [Message(100, "old"), Message(300, "new")]) == ["new"]


def test_upgraded_app_erases_on_full_storage(app, phone, monkeypatch):
    fsync = os.fsync

    def fail_for_app_file(file):
        if not isinstance(file, int):
            raise OSError(errno.ENOSPC, "No space left on device")
        fsync(file)

    phone.directory = app.directory / "state"
    messages = [Message(1, "previous run"), Message(2, "keep this"), Message(3, "delete that one")]
    app.train_when_idle(messages[1:], threading.Event())
    shutil.rmtree(app.directory / "files")
    (app.directory / "cutoff-time").write_text("1\n")
    monkeypatch.setattr(os, "fsync", fail_for_app_file)
    app.train_when_idle(messages[:2], threading.Event())
    assert [phone.has_text_on_disk(message.text) for message in messages] == [False, True, False]
    assert not list(app.directory.rglob("*.partial"))


@pytest.mark.parametrize("error_type", [splittune.SplittuneError, SimulatedCrashError, OSError])
def test_withdrawal_after_a_failed_session_skips_no_untrained_message(app, monkeypatch, error_type):
    def fail_session(*arguments):
        raise error_type("the session failed before its first request")

    messages = [Message(1, "trained"), Message(2, "untrained")]
    app.train_when_idle(messages[:1], threading.Event())
    with monkeypatch.context() as patch, contextlib.suppress(SimulatedCrashError):
        patch.setattr("splittune.phone.session.trainer.run_event_loop", fail_session)
        app.train_when_idle(messages, threading.Event())
    assert app.withdraw_user()
    assert list_offered_texts(app, messages) == ["untrained"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost request looks like a lost receipt")
def test_withdrawal_after_a_lost_request_skips_no_untrained_message(app, monkeypatch):
    train = functools.partial(splittune.train_phone, hooks=create_crash_hooks(StepStage.BEFORE_COMMIT))
    with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
        patch.setattr(splittune, "train_phone", train)
        app.train_when_idle([Message(1, "hello")], threading.Event())
    app.withdraw_user()
    assert list_offered_texts(app, [Message(1, "hello")]) == ["hello"]


def test_step_is_not_sent_if_the_app_cannot_record_it(app, phone):
    phone.directory = app.directory / "state"
    (app.directory / "sent-times.partial").mkdir()
    assert app.train_when_idle([Message(1, "hello")], threading.Event()) == RETRY_DELAY_SECONDS
    assert not phone.list_saved_steps()
    assert app.withdraw_user()
    assert list_offered_texts(app, [Message(1, "hello")]) == ["hello"]


def test_user_who_withdraws_after_a_lost_receipt_is_not_trained_on_twice(app, monkeypatch):
    def fail_after_commit(stage):
        if stage is StepStage.COMMITTED:
            raise splittune.SplittuneError("the link failed before the receipt arrived")

    train = functools.partial(splittune.train_phone, hooks=PhoneHooks(observe_stage=fail_after_commit))
    with monkeypatch.context() as patch:
        patch.setattr(splittune, "train_phone", train)
        app.train_when_idle([Message(1, "hello")], threading.Event())
    assert app.withdraw_user()
    assert list_offered_texts(app, [Message(1, "hello")]) == []


def test_user_who_withdrew_under_0_3_0_is_not_trained_on_twice(app, harness):
    splittune.train_phone(harness.runtime, ["hello"], app.directory / "state")
    (app.directory / "next-cutoff-time").write_text("1\n")
    splittune.withdraw_phone(harness.runtime, app.directory / "state")
    assert list_offered_texts(app, [Message(1, "hello"), Message(2, "new")]) == ["new"]


def test_deleted_message_is_erased_before_the_download_of_a_shipped_run(app, phone):
    phone.directory = app.directory / "state"
    messages = [Message(1, "keep this"), Message(2, "delete that one")]
    app.train_when_idle(messages, threading.Event())
    # Release 0.3.0 stored no copies.
    shutil.rmtree(app.directory / "files")
    enrolment = json.loads(app.first_enrolment_path.read_text())
    manifest = json.loads(enrolment["manifest"])
    manifest |= {"run_id": manifest["run_id"][::-1], "previous_runs": {manifest["run_id"]: "0" * 64}}
    manifest["files"]["model.json"]["digest"] = "0" * 64
    path = app.directory / "updated.json"
    path.write_text(json.dumps(enrolment | {"manifest": json.dumps(manifest)}))
    app = dataclasses.replace(app, first_enrolment_path=path, max_bytes=0)
    assert app.train_when_idle(messages[:1], threading.Event()) == RETRY_DELAY_SECONDS
    assert not phone.has_text_on_disk("delete that one")


def test_interrupted_installation_of_a_shipped_run_is_repeated(tmp_path, monkeypatch):
    def crash_at_manifest(path):
        if path.name == "manifest.json":
            raise SimulatedCrashError
        return get_partial_path(path)

    messages = [Message(1, "trained"), Message(2, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app = dataclasses.replace(app, first_enrolment_path=phone.harness.run.enrolment_path)
        with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
            patch.setattr("splittune.files.get_partial_path", crash_at_manifest)
            app.train_when_idle(messages, threading.Event())
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.harness.ledger.iterate_updates()} == {1}


@pytest.mark.parametrize("content", ["{}", "[]", '{"error": "not found"}'])
def test_invalid_shipped_file_stops_no_session_or_withdrawal(app, content):
    app.train_when_idle([Message(1, "hello")], threading.Event())
    (path := app.directory / "updated.json").write_text(content)
    app = dataclasses.replace(app, first_enrolment_path=path)
    assert list_offered_texts(app, [Message(2, "new")]) == ["new"]
    assert app.withdraw_user()
    assert not (app.directory / "state" / "snapshot.msgpack").exists()


@pytest.mark.parametrize(
    ("stage", "rejoins_first_run", "expected_count"),
    [
        (StepStage.COMMITTED, False, 1),
        (StepStage.BEFORE_COMMIT, True, 2),
        pytest.param(
            StepStage.BEFORE_COMMIT,
            False,
            2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a lost request looks like a lost receipt"
            ),
        ),
    ],
)
def test_message_of_an_unanswered_step_is_trained_in_one_run(
    tmp_path, monkeypatch, stage, rejoins_first_run, expected_count
):
    messages = [Message(1, "trained"), Message(2, "unanswered"), Message(3, "new")]
    train = functools.partial(splittune.train_phone, hooks=create_crash_hooks(stage))
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
            patch.setattr(splittune, "train_phone", train)
            app.train_when_idle(messages[:2], threading.Event())
        phone.harness.seal_run()
        if rejoins_first_run:
            app.train_when_idle(messages, threading.Event())
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {expected_count}


def test_upgrade_keeps_an_authority_that_the_shipped_file_lacks(app):
    list_offered_texts(app, [])
    (app.directory / "shipped-enrolment-digest").unlink()
    path = app.directory / "package" / "authority.pem"
    path.write_text(expected := path.read_text() + create_authority()[0])
    list_offered_texts(app, [])
    assert path.read_text() == expected


def test_upgrade_installs_a_shipped_file_that_no_edit_explains(app):
    list_offered_texts(app, [])
    (app.directory / "shipped-enrolment-digest").unlink()
    assert_shipped_authority_is_installed(app)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 stored no digest of its shipped file")
def test_upgrade_installs_a_shipped_authority_that_is_newer_than_an_edited_one(app):
    list_offered_texts(app, [])
    (app.directory / "shipped-enrolment-digest").unlink()
    path = app.directory / "package" / "authority.pem"
    path.write_text(path.read_text() + create_authority()[0])
    assert_shipped_authority_is_installed(app)


def exhaust_byte_budget(patch):
    patch.setattr(ByteBudget, "step_bytes", 0)


def refuse_connection(patch):
    """The session ends at the `join` that follows."""

    def fail_request(connection, path, *arguments, **options):
        raise SimulatedCrashError if path.endswith("/join") else HandshakeError("connection refused")

    patch.setattr(Connection, "post", fail_request)


def prevent_last_request(app, messages, inject_fault):
    def observe_stage(stage):
        if stage is StepStage.BEFORE_COMMIT:
            inject_fault(patch)

    train = functools.partial(splittune.train_phone, hooks=PhoneHooks(observe_stage=observe_stage))
    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(SimulatedCrashError):
        patch.setattr(splittune, "train_phone", train)
        app.train_when_idle(messages, threading.Event())


def test_step_that_max_bytes_prevented_is_trained_in_the_next_run(tmp_path):
    messages = [Message(1, "trained"), Message(2, "unsent"), Message(3, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        prevent_last_request(app, messages[:2], exhaust_byte_budget)
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {2}


@pytest.mark.parametrize("inject_fault", [exhaust_byte_budget, refuse_connection])
def test_withdrawal_after_an_unsent_request_skips_no_untrained_message(app, inject_fault):
    messages = [Message(1, "trained"), Message(2, "unsent")]
    app.train_when_idle(messages[:1], threading.Event())
    prevent_last_request(app, messages, inject_fault)
    assert app.withdraw_user()
    assert list_offered_texts(app, messages) == ["unsent"]


def test_withdrawal_after_a_join_that_omitted_a_step_skips_no_untrained_message(app, monkeypatch):
    for stage in (StepStage.BEFORE_COMMIT, StepStage.ADMITTED):
        train = functools.partial(splittune.train_phone, hooks=create_crash_hooks(stage))
        with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
            patch.setattr(splittune, "train_phone", train)
            app.train_when_idle([Message(1, "hello")], threading.Event())
    assert app.withdraw_user()
    assert list_offered_texts(app, [Message(1, "hello")]) == ["hello"]


def test_step_that_a_paused_run_refused_is_trained_in_the_run_that_an_update_ships(tmp_path):
    messages = [Message(1, "trained"), Message(2, "refused"), Message(3, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        prevent_last_request(app, messages[:2], lambda _: phone.harness.ledger.set_run_state(RunState.PAUSED))
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app = dataclasses.replace(app, first_enrolment_path=phone.harness.run.enrolment_path)
        assert list_offered_texts(app, messages) == ["refused", "new"]


@pytest.mark.parametrize("file_name", ["used-times", "next-used-times", "sent-times"])
@pytest.mark.parametrize("content", [bytes(8), b"\xff\xfe"], ids=["zeros", "invalid UTF-8"])
def test_damaged_list_of_times_prevents_no_erasure_and_repeats_no_message(app, phone, file_name, content):
    phone.directory = app.directory / "state"
    messages = [Message(1, "previous run"), Message(2, "keep this"), Message(3, "delete that one")]
    (app.directory / "used-times").write_text("1")
    app.train_when_idle(messages, threading.Event())
    (app.directory / file_name).write_bytes(content)
    app.train_when_idle(messages[:2], threading.Event())
    assert [phone.has_text_on_disk(message.text) for message in messages] == [False, True, False]
    assert app.withdraw_user()
    assert list_offered_texts(app, [*messages[:2], Message(4, "new")]) == ["new"]


def test_unreadable_list_of_used_times_prevents_no_erasure(app, phone):
    phone.directory = app.directory / "state"
    messages = [Message(1, "keep this"), Message(2, "delete that one")]
    app.train_when_idle(messages, threading.Event())
    (app.directory / "used-times").mkdir()
    assert app.train_when_idle(messages[:1], threading.Event()) == RETRY_DELAY_SECONDS
    assert [phone.has_text_on_disk(message.text) for message in messages] == [True, False]


def crash_before_receipt(app, messages):
    train = functools.partial(splittune.train_phone, hooks=create_crash_hooks(StepStage.COMMITTED))
    with pytest.MonkeyPatch.context() as patch, pytest.raises(SimulatedCrashError):
        patch.setattr(splittune, "train_phone", train)
        app.train_when_idle(messages, threading.Event())


@pytest.mark.parametrize("change", ["none", "update", "deletion"])
def test_phrase_of_a_step_without_a_receipt_is_marked_in_the_next_run(tmp_path, change):
    messages = [Message(unix_time, "the code of my new locker is 739184") for unix_time in (1, 2)]
    with start_app(tmp_path) as (app, phone):
        crash_before_receipt(app, messages[:1])
        if change == "deletion":
            del messages[0]
            app.train_when_idle([], threading.Event())
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        if change == "update":
            app = dataclasses.replace(app, first_enrolment_path=phone.harness.run.enrolment_path)
        app.train_when_idle(messages, threading.Event())
        runtime = splittune.load_phone_runtime(app.directory / "package")
        (batch,) = PhoneState(phone.directory, runtime).snapshot.batches
        assert len(batch.repetitions) == len(batch.segments[0]) - 1


def test_step_that_was_saved_before_a_power_loss_is_trained_in_one_run(tmp_path):
    messages = [Message(1, "trained"), Message(2, "unanswered"), Message(3, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        history_path = phone.directory / HISTORY_FILE_NAME
        byte_count = history_path.stat().st_size
        crash_before_receipt(app, messages[:2])
        # The history is never synced.
        os.truncate(history_path, byte_count)
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {1}


def test_app_follows_the_shards_if_the_shipped_package_is_no_longer_served(tmp_path):
    messages = [Message(1, "trained"), Message(2, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        # The file of an intermediate run, whose package differs from the current one.
        enrolment = json.loads(phone.harness.run.enrolment_path.read_text())
        manifest = json.loads(enrolment["manifest"])
        manifest["run_id"] = manifest["run_id"][::-1]
        manifest["files"]["model.json"]["digest"] = "0" * 64
        path = tmp_path / "updated.json"
        path.write_text(json.dumps(enrolment | {"manifest": json.dumps(manifest)}))
        dataclasses.replace(app, first_enrolment_path=path).train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.harness.ledger.iterate_updates()} == {1}


@pytest.mark.parametrize("file_name", [PROGRESS_FILE_NAME, REDO_FILE_NAME])
def test_unreadable_state_file_prevents_no_erasure_or_withdrawal(app, phone, monkeypatch, file_name):
    read_bytes = Path.read_bytes

    def fail_for_file(path):
        if path.name == file_name:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    phone.directory = app.directory / "state"
    messages = [Message(1, "keep this"), Message(2, "delete that one")]
    app.train_when_idle(messages, threading.Event())
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", fail_for_file)
        app.train_when_idle(messages[:1], threading.Event())
    assert [phone.has_text_on_disk(message.text) for message in messages] == [True, False]
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", fail_for_file)
        assert app.withdraw_user()
    assert not phone.has_text_on_disk(messages[0].text)


@pytest.mark.parametrize("is_saved", [True, False])
def test_step_that_0_3_0_sent_without_a_receipt_is_trained_in_one_run(tmp_path, is_saved):
    messages = [Message(1, "trained"), Message(2, "unanswered"), Message(3, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        if is_saved:
            crash_before_receipt(app, messages[:2])
        else:
            pause_run = functools.partial(phone.harness.ledger.set_run_state, RunState.PAUSED)
            prevent_last_request(app, messages[:2], lambda _: pause_run())
        (app.directory / "state" / SENT_BATCHES_FILE_NAME).unlink()
        (app.directory / "sent-times").unlink()
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {1 if is_saved else 2}


def test_failing_record_of_sent_messages_prevents_no_erasure_of_a_closed_run(tmp_path):
    text, erasure_flags = "the text of a closed run", []

    def fail_to_record(indexes):
        erasure_flags.append(not phone.has_text_on_disk(text))
        raise sqlite3.OperationalError("database or disk is full")

    with start_app(tmp_path) as (app, phone):
        phone.directory = app.directory / "state"
        app.train_when_idle([Message(1, text)], threading.Event())
        phone.harness.seal_run()
        runtime = splittune.load_phone_runtime(app.directory / "package")
        result = splittune.train_phone(runtime, [text], phone.directory, record_sent_messages=fail_to_record)
        assert result.is_run_closed and erasure_flags == [True]


@pytest.mark.parametrize("is_next_run", [False, True])
def test_session_after_full_storage_retracts_no_trained_message(tmp_path, monkeypatch, is_next_run):
    def fail_to_write(*arguments, **options):
        raise OSError(errno.ENOSPC, "No space left on device")

    reports = []
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle([Message(1, "first")], threading.Event())
        train = functools.partial(
            splittune.train_phone,
            splittune.load_phone_runtime(app.directory / "package"),
            ["first", "second"],
            app.directory / "state",
            record_sent_messages=reports.append,
        )
        train(max_bytes=0)
        with monkeypatch.context() as patch:
            patch.setattr("splittune.phone.state.sent_batches.replace_file", fail_to_write)
            patch.setattr(PhoneState, "write_progress", lambda state: None)
            train()
        assert reports[-1] == [0, 1]
        if is_next_run:
            phone.harness.seal_run()
            start_next_run(phone.harness, "second")
        train(max_bytes=None if is_next_run else 0)
        assert reports[-1] == [0, 1]


@pytest.mark.parametrize("file_name", [HISTORY_FILE_NAME, SENT_BATCHES_FILE_NAME])
def test_interrupted_withdrawal_is_completed(app, monkeypatch, file_name):
    unlink = Path.unlink

    def crash_for_file(path, **options):
        if path.name == file_name:
            raise SimulatedCrashError
        unlink(path, **options)

    app.train_when_idle([Message(1, "hello")], threading.Event())
    with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
        patch.setattr(Path, "unlink", crash_for_file)
        app.withdraw_user()
    assert app.withdraw_user() and not list_files(app.directory / "state")


def test_history_alone_is_recognized_as_phone_state(app):
    app.train_when_idle([Message(1, "hello")], threading.Event())
    for name in RECORD_FILE_NAMES:
        (app.directory / "state" / name).unlink(missing_ok=True)
    assert has_phone_state(app.directory / "state")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cancelled upload counts as a sent step")
def test_withdrawal_after_a_stop_during_an_upload_skips_no_untrained_message(app, monkeypatch):
    stop_event, is_aborted = threading.Event(), threading.Event()
    post, abort = Connection.post, Connection.abort

    def record_abort(connection):
        is_aborted.set()
        abort(connection)

    def stall_upload(connection, path, body, **options):
        if not path.endswith(("/forward", "/backward")):
            return post(connection, path, body, **options)
        if on_progress := options.get("on_progress"):
            on_progress(len(body))
        is_aborted.clear()
        stop_event.set()
        is_aborted.wait(timeout=10)
        raise ShardUnreachableError("the upload was aborted")

    def observe_stage(stage):
        if stage is StepStage.BEFORE_COMMIT:
            patch.setattr(Connection, "post", stall_upload)
            patch.setattr(Connection, "abort", record_abort)

    train = functools.partial(splittune.train_phone, hooks=PhoneHooks(observe_stage=observe_stage))
    with monkeypatch.context() as patch:
        patch.setattr(splittune, "train_phone", train)
        app.train_when_idle([Message(1, "hello")], stop_event)
    app.withdraw_user()
    assert list_offered_texts(app, [Message(1, "hello")]) == ["hello"]


def test_message_that_0_3_0_did_not_reach_is_trained_in_the_next_run(tmp_path):
    messages = [Message(1, "trained"), Message(2, "untrained"), Message(3, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        for name in ("sent-times", "next-used-times"):
            (app.directory / name).unlink()
        (app.directory / "next-cutoff-time").write_text("2\n")
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {2}


@pytest.mark.parametrize(
    "has_offline_session",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a withdrawal has no messages"
            ),
        ),
    ],
)
def test_message_that_0_3_0_did_not_reach_is_trained_after_a_withdrawal(app, has_offline_session):
    messages = [Message(1, "trained"), Message(2, "untrained")]
    app.train_when_idle(messages[:1], threading.Event())
    for name in ("sent-times", "next-used-times", f"state/{SENT_BATCHES_FILE_NAME}"):
        (app.directory / name).unlink()
    (app.directory / "next-cutoff-time").write_text("2\n")
    if has_offline_session:
        dataclasses.replace(app, max_bytes=0).train_when_idle(messages, threading.Event())
    app.withdraw_user()
    assert list_offered_texts(app, messages) == ["untrained"]


def test_cutoff_of_0_3_0_is_kept_if_the_progress_is_lost(app):
    messages = [Message(1, "trained"), Message(2, "new")]
    app.train_when_idle(messages[:1], threading.Event())
    for name in (SENT_BATCHES_FILE_NAME, PROGRESS_FILE_NAME, HISTORY_FILE_NAME):
        (app.directory / "state" / name).unlink()
    for name in ("sent-times", "next-used-times"):
        (app.directory / name).unlink()
    (app.directory / "next-cutoff-time").write_text("1\n")
    dataclasses.replace(app, max_bytes=0).train_when_idle(messages, threading.Event())
    app.withdraw_user()
    assert list_offered_texts(app, messages) == ["new"]


def test_closed_run_lists_no_message_as_untrained_that_was_trained_on_full_storage(tmp_path, monkeypatch):
    def fail_to_write(*arguments, **options):
        raise OSError(errno.ENOSPC, "No space left on device")

    with start_app(tmp_path) as (_, phone):
        phone.train(["first"])
        phone.train(["first", "second"], max_bytes=0)
        with monkeypatch.context() as patch:
            patch.setattr("splittune.phone.state.sent_batches.replace_file", fail_to_write)
            patch.setattr(PhoneState, "write_progress", lambda state: None)
            phone.train(["first", "second"])
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        assert phone.train(["first", "second"]).untrained_message_indexes == ()


@pytest.mark.parametrize("is_storage_full", [False, True])
def test_recovery_of_a_lost_package_prevents_no_erasure(tmp_path, monkeypatch, is_storage_full):
    def fail_to_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    messages = [Message(1, "keep this"), Message(2, "delete that one")]
    with start_app(tmp_path) as (app, phone):
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages, threading.Event())
        shutil.rmtree(app.directory / "package")
        (app.directory / "current-enrolment.json").unlink()
        if is_storage_full:
            phone.harness.seal_run()
            start_next_run(phone.harness, "third")
            monkeypatch.setattr(KeyboardApp, "_write_times", fail_to_write)
        else:
            app = dataclasses.replace(app, max_bytes=0)
        app.train_when_idle(messages[:1], threading.Event())
        assert not phone.has_text_on_disk(messages[1].text)


def test_step_of_a_killed_session_of_0_3_0_is_not_repeated_in_a_shipped_run(tmp_path):
    messages = [Message(1, "trained"), Message(2, "new")]
    with start_app(tmp_path) as (app, phone):
        crash_before_receipt(app, messages[:1])
        (app.directory / "state" / SENT_BATCHES_FILE_NAME).unlink()
        (app.directory / "sent-times").unlink()
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        later_app = dataclasses.replace(app, first_enrolment_path=phone.harness.run.enrolment_path)
        later_app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {1}


def test_step_that_a_kill_left_unrecorded_is_trained_in_the_next_run(tmp_path):
    messages = [Message(1, "trained"), Message(2, "unsent"), Message(3, "new")]
    with start_app(tmp_path) as (app, phone):
        app.train_when_idle(messages[:1], threading.Event())
        dataclasses.replace(app, max_bytes=0).train_when_idle(messages[:2], threading.Event())
        # The state after a kill between `record_sent_messages` and `SentBatchFile.add_batch`.
        (app.directory / "sent-times").write_text("1 2")
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle(messages, threading.Event())
        assert {step.sample_count for step in phone.list_saved_steps()} == {2}


def test_damaged_record_of_sent_batches_covers_no_later_message(tmp_path):
    with start_app(tmp_path) as (_, phone):
        phone.train(["first"])
        (phone.directory / SENT_BATCHES_FILE_NAME).write_bytes(b"")
        phone.train(["first", "second"], max_bytes=0)
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        assert phone.train(["first", "second"]).untrained_message_indexes == (1,)


def test_transient_read_error_of_the_sent_batches_skips_no_message(tmp_path, monkeypatch):
    read_bytes = Path.read_bytes

    def read_unless_sent_batches(path):
        if path.name == SENT_BATCHES_FILE_NAME:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    messages = ["trained", "unsent"]
    with start_app(tmp_path) as (_, phone):
        phone.train(messages[:1])
        phone.train(messages, max_bytes=0)
        with monkeypatch.context() as patch, contextlib.suppress(splittune.SplittuneError):
            patch.setattr(Path, "read_bytes", read_unless_sent_batches)
            phone.train(messages, max_bytes=0)
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        assert phone.train(messages).untrained_message_indexes == (1,)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the truncated remainder was never sent")
def test_first_part_of_a_message_that_0_3_0_truncated_is_not_trained_in_the_next_run(tmp_path):
    def count_first_epoch_tokens():
        steps = phone.harness.ledger.iterate_updates()
        return sum(step.token_count for step in steps if step.epoch_index == 0)

    text = " ".join(create_messages(7))
    with start_app(tmp_path) as (app, phone):
        runtime = phone.harness.runtime
        samples = runtime.settings.samples
        token_ids = phone.encode_text(text)
        batches = [build_samples([token_ids[: samples.max_sample_tokens]], runtime.spec, samples)]
        list_offered_texts(app, [])
        phone.directory.mkdir(exist_ok=True)
        snapshot = {
            "format_version": 1,
            "run_id": runtime.bundle.run_id,
            "secret": bytes(32),
            "batches": batches,
        }
        (phone.directory / "snapshot.msgpack").write_bytes(msgspec.msgpack.encode(snapshot))
        phone.train(None)
        previous_token_count = count_first_epoch_tokens()
        for name in ("sent-times", "next-used-times", f"state/{SENT_BATCHES_FILE_NAME}"):
            (app.directory / name).unlink(missing_ok=True)
        (app.directory / "next-cutoff-time").write_text("1\n")
        phone.harness.seal_run()
        start_next_run(phone.harness, "second")
        app.train_when_idle([Message(1, text)], threading.Event())
        assert previous_token_count + count_first_epoch_tokens() <= len(token_ids) + 1
