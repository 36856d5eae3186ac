"""The example app, and so `run_phone_session`, with damaged files, failed sessions and later runs."""

import contextlib
import dataclasses
import functools
import json
import shutil
import sqlite3
import threading
import unittest.mock
from pathlib import Path

import pytest

import splittune
from examples import keyboard_app
from examples.keyboard_app import RETRY_DELAY_SECONDS, KeyboardApp, Message
from splittune.errors import RefusalCode, RefusalError, ShardUnreachableError
from splittune.files import get_partial_path
from splittune.ledger.records import RunState
from splittune.phone.client.byte_budget import ByteBudget
from splittune.phone.client.transport import Connection, HandshakeError
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import StepStage
from splittune.run.certificates import create_authority
from tests.cluster_harness import list_files, start_harness
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import HarnessPhone, SimulatedCrashError, create_crash_hooks

FIRST, SECOND, THIRD = MESSAGES = [Message(1, "the first"), Message(2, "the second"), Message(3, "the third")]
ALL_EPOCHS = splittune.build_settings({"phone.epoch_interval_seconds": 0})


class AppPhone(HarnessPhone):
    """A phone that the example app runs."""

    def __init__(self, harness, directory):
        super().__init__(harness)
        self.app = KeyboardApp(
            directory=directory, first_enrolment_path=harness.run.enrolment_path, settings=ALL_EPOCHS
        )
        self.directory = directory / "state"
        self.package_directory = directory / "package"

    def run_app(self, messages, hooks=None, stop_event=None, **app_fields):
        """Return the texts that the call has attempted, also if `hooks` end it."""
        samples = []
        hooks = dataclasses.replace(hooks or PhoneHooks(), observe_samples=samples.extend)
        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(SimulatedCrashError):
            patch.setattr(
                "splittune.run_phone_session", functools.partial(splittune.run_phone_session, hooks=hooks)
            )
            app = dataclasses.replace(self.app, **app_fields)
            self.delay_seconds = app.train_when_idle(messages, stop_event or threading.Event())
        return {self.harness.runtime.tokenizer.decode(sample[1:]) for sample in samples}

    def prevent_last_request(self, messages, inject_fault, **options):
        with pytest.MonkeyPatch.context() as patch:
            hooks = PhoneHooks(
                observe_stage=lambda stage: stage is StepStage.BEFORE_COMMIT and inject_fault(patch)
            )
            self.run_app(messages, hooks, **options)

    def ship_enrolment(self, **fields):
        path = self.app.directory.with_suffix(".json")
        path.write_text(json.dumps(json.loads(self.harness.run.enrolment_path.read_text()) | fields))
        self.app = dataclasses.replace(self.app, first_enrolment_path=path)

    def ship_unserved_run(self):
        manifest = json.loads(self.harness.run.bundle.manifest_json)
        manifest |= {"run_id": manifest["run_id"][::-1]}
        manifest["files"]["model.json"]["digest"] = "0" * 64
        self.ship_enrolment(manifest=json.dumps(manifest))


def get_texts(*messages):
    return {message.text for message in messages}


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with start_own_harness(tmp_path_factory.mktemp("run")) as harness:
        yield harness


@contextlib.contextmanager
def start_own_harness(directory):
    values = {"codec.name": "none", "training.epochs": 2, "training.pace_phones": False}
    with start_harness(directory, values | {"evaluation.phone_fraction": 0}) as harness:
        try:
            yield harness
        finally:
            harness.ledger.close()


@pytest.fixture
def phone(harness, tmp_path):
    return AppPhone(harness, tmp_path / "app")


def test_example_has_at_most_80_lines():
    assert len(Path(keyboard_app.__file__).read_text().splitlines()) <= 80


def test_long_hint_for_the_list_of_runs_ends_the_call_and_delays_the_next(phone, monkeypatch):
    post = unittest.mock.Mock(side_effect=RefusalError(RefusalCode.OVERLOADED, retry_after_seconds=45))
    monkeypatch.setattr(Connection, "post", post)
    assert not phone.run_app(MESSAGES)
    assert (post.call_count, phone.delay_seconds) == (1, 45)


def test_plain_string_is_refused(harness, tmp_path):
    with pytest.raises(splittune.SplittuneError, match="pass Message"):
        splittune.run_phone_session(harness.run.enrolment_path, ["hello"], tmp_path)
    assert not list(tmp_path.iterdir())


def test_state_directory_of_train_phone_is_refused(phone):
    phone.train([FIRST], max_bytes=0)
    path = phone.harness.run.enrolment_path
    with pytest.raises(splittune.SplittuneError, match="move it to `state`"):
        splittune.run_phone_session(path, MESSAGES, phone.directory)
    with pytest.raises(splittune.SplittuneError, match="move it to `state`"):
        splittune.withdraw_user(path, phone.directory)


def test_calls_within_max_bytes_complete_the_download_and_then_train(harness, tmp_path):
    call = functools.partial(
        splittune.run_phone_session, harness.run.enrolment_path, MESSAGES, tmp_path, ALL_EPOCHS
    )
    results = [call(max_bytes=60_000)]
    while len(results) < 50 and not (results[-1].training and results[-1].training.is_finished):
        results.append(call(max_bytes=60_000))
    assert (results[0].training, results[0].next_call_seconds) == (None, 900)
    assert results[-1].training.acknowledged_step_count == 2 and results[-1].next_call_seconds == 86_400


def test_user_who_opts_in_again_is_not_trained_on_twice(phone):
    phone.run_app([FIRST])
    assert phone.app.withdraw_user() and not phone.has_text_on_disk(FIRST.text)
    assert phone.run_app(MESSAGES) == get_texts(SECOND, THIRD)


@pytest.mark.parametrize("name", ["*.run", "files/*"])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_damaged_file_of_the_package_is_restored(phone, name, is_truncated):
    phone.run_app([SECOND])
    path = max(phone.package_directory.glob(name), key=lambda path: path.stat().st_size)
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2] if is_truncated else bytes(len(content)))
    assert phone.run_app([FIRST]) == get_texts(FIRST)
    assert path.read_bytes() == content


def test_changed_shipped_file_replaces_the_current_one(phone):
    phone.ship_enrolment(authority_pem=create_authority()[0])
    assert not phone.run_app([FIRST])
    phone.ship_enrolment()
    assert phone.run_app([FIRST]) == get_texts(FIRST)


def test_withdrawal_before_the_first_session_is_complete(phone):
    assert phone.app.withdraw_user()


def test_withdrawal_after_a_kill_during_the_first_write_is_complete(phone, monkeypatch):
    def write_partial_file(path, content):
        get_partial_path(path).write_bytes(content)
        raise SimulatedCrashError

    monkeypatch.setattr("splittune.phone.state.files.replace_file", write_partial_file)
    assert not phone.run_app([FIRST])
    assert phone.app.withdraw_user() and not list(phone.directory.glob("snapshot*"))


def test_withdrawal_needs_no_package(phone):
    phone.run_app([FIRST])
    shutil.rmtree(phone.package_directory)
    assert phone.app.withdraw_user()


def test_withdrawal_during_the_first_download_ends_that_call(phone, monkeypatch):
    results = []

    def withdraw_and_get_path(path):
        if path.suffix == ".run":
            results.append(phone.app.withdraw_user())
        return get_partial_path(path)

    monkeypatch.setattr("splittune.files.get_partial_path", withdraw_and_get_path)
    assert not phone.run_app([FIRST]) and results == [True]
    assert not phone.has_text_on_disk(FIRST.text)


@pytest.mark.parametrize("file_name", ["history.jsonl", "splittune-user"])
def test_interrupted_withdrawal_is_completed(phone, monkeypatch, file_name):
    unlink = Path.unlink

    def crash_for_file(path, **options):
        if path.name == file_name:
            raise SimulatedCrashError
        unlink(path, **options)

    phone.run_app([FIRST])
    phone_id = phone.phone_id
    with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
        patch.setattr(Path, "unlink", crash_for_file)
        phone.app.withdraw_user()
    assert phone.app.withdraw_user() and phone.harness.ledger.read_phone(phone_id).is_revoked
    assert not phone.has_text_on_disk(FIRST.text)
    assert all(path.name.startswith("splittune-") for path in list_files(phone.directory))


def test_unreachable_token_service_stops_no_session(phone):
    def fetch_token():
        raise ConnectionRefusedError

    assert phone.run_app([FIRST], fetch_enrolment_token=fetch_token) == get_texts(FIRST)


def test_shipped_file_replaces_a_damaged_copy(phone):
    phone.run_app([SECOND])
    shutil.rmtree(phone.package_directory)
    (phone.app.directory / "current-enrolment.json").write_bytes(b"")
    assert phone.run_app([FIRST]) == get_texts(FIRST)


@pytest.mark.parametrize("content", ["{}", "[]", '{"error": "not found"}'])
def test_invalid_shipped_file_stops_no_session_or_withdrawal(phone, content):
    phone.run_app([FIRST])
    phone.ship_enrolment()
    phone.app.first_enrolment_path.write_text(content)
    assert phone.run_app([SECOND]) == get_texts(SECOND)
    assert phone.app.withdraw_user() and not phone.has_text_on_disk(SECOND.text)


@pytest.mark.parametrize("cause", ["lost package", "shipped run", "unwritable enrolment"])
def test_deleted_message_is_erased_before_any_download(phone, cause):
    phone.run_app([FIRST, SECOND])
    if cause == "lost package":
        shutil.rmtree(phone.package_directory)
    else:
        phone.ship_unserved_run()
    if cause == "unwritable enrolment":
        (phone.app.directory / "current-enrolment.json.partial").mkdir()
    phone.run_app([FIRST], max_bytes=0)
    assert phone.has_text_on_disk(FIRST.text) and not phone.has_text_on_disk(SECOND.text)
    assert phone.delay_seconds >= RETRY_DELAY_SECONDS and not phone.run_app([FIRST])


def exhaust_byte_budget(patch):
    patch.setattr(ByteBudget, "step_bytes", 0)


def refuse_connection(patch):
    """The session ends at the `join` that follows."""

    def fail_request(connection, path, *arguments, **options):
        raise SimulatedCrashError if path.endswith("/join") else HandshakeError("connection refused")

    patch.setattr(Connection, "post", fail_request)


@pytest.mark.parametrize("inject_fault", [exhaust_byte_budget, refuse_connection])
def test_withdrawal_after_an_unsent_request_skips_no_untrained_message(phone, inject_fault):
    phone.run_app([FIRST])
    phone.prevent_last_request([FIRST, SECOND], inject_fault)
    assert phone.app.withdraw_user()
    assert phone.run_app([FIRST, SECOND]) == get_texts(SECOND)


@pytest.mark.parametrize(
    ("stage", "is_saved"),
    [(StepStage.FORWARD_DONE, False), (StepStage.BEFORE_COMMIT, False), (StepStage.COMMITTED, True)],
)
def test_batch_counts_as_trained_after_a_withdrawal_only_if_it_was_saved(phone, stage, is_saved):
    """A lost request looks like a lost receipt, until the reply to `withdraw`."""
    for crash_stage in (stage, StepStage.ADMITTED):
        phone.run_app([FIRST], create_crash_hooks(crash_stage))
    assert phone.app.withdraw_user() and phone.app.withdraw_user()
    assert phone.run_app([FIRST, SECOND]) == (get_texts(SECOND) if is_saved else get_texts(FIRST, SECOND))


def test_upload_that_a_stop_cancels_is_repeated_in_the_same_run_and_after_a_withdrawal(phone):
    stop_event, has_returned = threading.Event(), threading.Event()

    def stall_upload(connection, path, body, **options):
        stop_event.set()
        has_returned.wait(timeout=180)
        raise ShardUnreachableError("the upload was aborted")

    for messages in ([FIRST], [FIRST, SECOND]):
        stop_event.clear()
        has_returned.clear()
        phone.prevent_last_request(
            messages, lambda patch: patch.setattr(Connection, "post", stall_upload), stop_event=stop_event
        )
        has_returned.set()
        if messages == [FIRST]:
            assert phone.run_app(messages) == get_texts(FIRST)
    assert phone.app.withdraw_user()
    assert phone.run_app(MESSAGES) == get_texts(SECOND, THIRD)


def test_step_is_not_sent_if_record_sent_messages_fails(phone):
    def fail_to_record(indexes):
        raise sqlite3.OperationalError("database or disk is full")

    with pytest.raises(sqlite3.OperationalError):
        phone.train(["hello"], record_sent_messages=fail_to_record)
    assert not phone.list_saved_steps()


def test_record_sent_messages_gets_the_strings_of_sent_batches(phone):
    reports = []
    phone.train(["earliest"], record_sent_messages=reports.append)
    with pytest.raises(SimulatedCrashError):
        hooks = create_crash_hooks(StepStage.COMMITTED)
        phone.train(["second", "earliest"], record_sent_messages=reports.append, hooks=hooks)
    phone.train(["third", "second", "earliest"], max_bytes=0)
    splittune.erase_deleted_messages(
        phone.harness.run.enrolment_path,
        ["third", "second"],
        phone.directory,
        record_sent_messages=reports.append,
    )
    assert reports == [[0], [0], [0, 1], [0, 1], [1]]
    assert not phone.has_text_on_disk("earliest")


def test_next_run_gets_exactly_the_messages_that_were_not_saved(tmp_path):
    names = ["finished", "unsent", "saved", "lost", "disproved", "refused", "paused", "closed"]
    with start_own_harness(tmp_path) as harness:
        phones = {name: AppPhone(harness, tmp_path / name) for name in names}
        for phone in phones.values():
            phone.run_app([FIRST])
        for name in ("finished", "closed"):
            phones[name].run_app([FIRST, SECOND])
        phones["unsent"].prevent_last_request([FIRST, SECOND], exhaust_byte_budget)
        phones["saved"].run_app([FIRST, SECOND], create_crash_hooks(StepStage.COMMITTED))
        # The history is never synced.
        (phones["saved"].directory / "history.jsonl").write_bytes(b"")
        for name in ("lost", "disproved"):
            phones[name].run_app([FIRST, SECOND], create_crash_hooks(StepStage.BEFORE_COMMIT))
        pause_run = functools.partial(harness.ledger.set_run_state, RunState.PAUSED)
        phones["refused"].prevent_last_request([FIRST, SECOND], lambda _: pause_run())
        phones["paused"].run_app([FIRST, SECOND])
        harness.seal_run()
        for name in ("disproved", "closed"):
            phones[name].run_app(MESSAGES)
            assert not phones[name].has_text_on_disk(FIRST.text)
        start_next_run(harness, "second")
        for name in ("saved", "refused"):
            phones[name].ship_enrolment()
        repeated_names = [
            name for name, phone in phones.items() if phone.run_app(MESSAGES) != get_texts(THIRD)
        ]
        assert repeated_names == ["unsent", "lost", "disproved", "refused", "paused"]
        for name in repeated_names:
            steps = phones[name].list_saved_steps()
            assert sorted(step.epoch_index for step in steps for _ in range(step.sample_count)) == [
                0,
                0,
                1,
                1,
            ]


def test_app_reaches_the_current_run_whatever_it_has_lost_or_ships(tmp_path, monkeypatch):
    def crash_at_manifest(path):
        if path.suffix == ".run":
            raise SimulatedCrashError
        return get_partial_path(path)

    with start_own_harness(tmp_path) as harness:
        first_run = harness.run
        phones = {
            name: AppPhone(harness, tmp_path / name) for name in ("lost", "unserved", "killed", "restored")
        }
        for phone in phones.values():
            phone.run_app([FIRST])
        shutil.copytree(tmp_path / "restored", tmp_path / "backup")
        phones["restored"].run_app([FIRST, SECOND])
        shutil.rmtree(tmp_path / "restored")
        shutil.move(tmp_path / "backup", tmp_path / "restored")
        harness.seal_run()
        start_next_run(harness, "second")
        phones["unserved"].ship_unserved_run()
        phones["killed"].ship_enrolment()
        with monkeypatch.context() as patch:
            patch.setattr("splittune.files.get_partial_path", crash_at_manifest)
            assert not phones["killed"].run_app([FIRST, SECOND])
        for name, phone in phones.items():
            assert phone.run_app([FIRST, SECOND]) == (set() if name == "restored" else get_texts(SECOND)), (
                name
            )
        shutil.rmtree(phones["lost"].package_directory)
        (tmp_path / "lost" / "current-enrolment.json").unlink()
        for name, phone in phones.items():
            assert phone.run_app(MESSAGES, first_enrolment_path=first_run.enrolment_path) == get_texts(
                THIRD
            ), name
            assert splittune.read_phone_run_id(phone.directory) == harness.run.bundle.manifest.run_id


def test_next_run_repeats_no_id_after_an_edit_an_empty_list_or_a_restore(tmp_path):
    with start_own_harness(tmp_path) as harness:
        phones = {
            name: AppPhone(harness, tmp_path / name) for name in ("edited", "empty", "synced", "withdrawn")
        }
        for phone in phones.values():
            phone.run_app([FIRST])
        assert phones["withdrawn"].app.withdraw_user()
        for name in ("synced", "withdrawn"):
            directory, backup = phones[name].directory, tmp_path / f"{name}-backup"
            shutil.copytree(directory, backup)
            assert phones[name].run_app([FIRST, SECOND]) == get_texts(SECOND)
            # As `rsync --checksum --delete` does.
            for path in list_files(directory):
                if not (source := backup / path.relative_to(directory)).exists():
                    path.unlink()
                elif source.read_bytes() != path.read_bytes():
                    shutil.copy2(source, path)
        harness.seal_run()
        start_next_run(harness, "second")
        phones["edited"].ship_enrolment()
        assert not phones["edited"].run_app([Message(FIRST.id, "edited")])
        assert not phones["empty"].run_app([]) and not phones["empty"].run_app([FIRST])
        for name in ("synced", "withdrawn"):
            assert not phones[name].run_app([FIRST, SECOND])
            assert phones[name].run_app(MESSAGES) == get_texts(THIRD)


def test_phrase_of_a_step_without_a_receipt_is_marked_in_the_next_run(tmp_path):
    messages = [Message(index, "the code of my new locker is 739184") for index in (1, 2)]
    with start_own_harness(tmp_path) as harness:
        kept, deleted = phones = [AppPhone(harness, tmp_path / name) for name in ("kept", "deleted")]
        for phone in phones:
            phone.run_app(messages[:1], create_crash_hooks(StepStage.COMMITTED))
        deleted.run_app([], max_bytes=0)
        harness.seal_run()
        start_next_run(harness, "second")
        kept.run_app(messages)
        deleted.run_app(messages[1:])
        for phone in phones:
            (batch,) = phone.read_marked_batches()
            assert len(batch.layout.repetitions) == batch.layout.row_count - 1


def test_lost_request_is_trained_in_the_next_run_without_new_messages_or_marks(tmp_path):
    messages = [FIRST, Message(2, "the code of my new locker is 739184")]
    with start_own_harness(tmp_path) as harness:
        phone = AppPhone(harness, tmp_path / "app")
        phone.run_app(messages[:1])
        phone.run_app(messages, create_crash_hooks(StepStage.BEFORE_COMMIT))
        harness.seal_run()
        start_next_run(harness, "second")
        assert phone.run_app(messages) == get_texts(messages[1])
        (batch,) = phone.read_marked_batches()
        # The filter's noise marks an eighth of all phrases.
        assert len(batch.layout.repetitions) < 0.7 * batch.layout.row_count


def test_failing_record_of_sent_messages_prevents_no_erasure_of_a_closed_run(tmp_path):
    erasure_flags = []

    def fail_to_record(indexes):
        erasure_flags.append((indexes, not phone.has_text_on_disk(FIRST.text)))
        raise sqlite3.OperationalError("database or disk is full")

    with start_own_harness(tmp_path) as harness:
        phone = HarnessPhone(harness)
        phone.train([FIRST.text])
        harness.seal_run()
        result = phone.train([SECOND.text, FIRST.text], record_sent_messages=fail_to_record)
    assert (
        result.is_run_closed and erasure_flags == [([1], True)] and result.untrained_message_indexes == (0,)
    )
