"""One app directory in a deployment whose runs come and go."""

import dataclasses
import errno
import functools
import http.server
import math
import shutil
import threading
import time
import unittest.mock
from collections import Counter
from pathlib import Path

import msgspec
import pytest

import splittune
from splittune import Message
from splittune.codec.weights.package import PackageTensors
from splittune.config.audience import Audience
from splittune.errors import ConfigurationError, FrameError, ModelError, PhoneStorageError
from splittune.ledger.records import RunState
from splittune.ledger.rotations import SecretKind
from splittune.phone.client.transport import Link
from splittune.phone.deployment_client import DeploymentClient
from splittune.phone.hooks import PhoneHooks
from splittune.phone.runtime import PhoneRuntime
from splittune.protocol.enrolment_file import read_enrolment_file
from splittune.protocol.messages import StepStage
from splittune.run.directory import RunDirectory
from splittune.run.rotation import require_tokens, rotate_secret
from tests.cluster_harness import create_messages, list_files
from tests.end_to_end.test_successive_runs import run_successfully, wait_until_served
from tests.phone.harness_phone import create_crash_hooks
from tests.phone.test_keyboard_app import ALL_EPOCHS, AppPhone, start_own_harness
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

EPOCH_COUNT = 2
ENGLISH, PORTUGUESE, BRAZILIAN = MESSAGES = [
    Message(1, "see you", "en-US"),
    Message(2, "obrigado", "pt_PT"),
    Message(3, "valeu", "pt-BR"),
]


def add_run(harness, name, values=None, audience=None):
    run = harness.add_run(name, values, audience)
    wait_until_served(run)
    return run


def count_samples(run, phone_id=None):
    """Return the saved samples of each epoch."""
    counts = Counter()
    with run.open_ledger() as ledger:
        for step in ledger.iterate_updates():
            counts[step.epoch_index] += step.sample_count * (phone_id in (None, step.phone_id))
    return [counts[index] for index in range(EPOCH_COUNT)]


def call_app(phone, messages, settings=ALL_EPOCHS, **options):
    app = phone.app
    return splittune.run_phone_session(app.first_enrolment_path, messages, app.directory, settings, **options)


def read_file_times(phone):
    return {path.name: path.stat().st_mtime_ns for path in list_files(phone.package_directory / "files")}


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """A run for all locales, and one for Portuguese."""
    with start_own_harness(tmp_path_factory.mktemp("run")) as harness:
        yield harness, add_run(harness, "pt", audience=Audience(("pt",)))


@pytest.fixture
def phone(deployment, tmp_path):
    return AppPhone(deployment[0], tmp_path / "app")


def test_each_message_is_trained_in_the_run_of_its_locale_only(deployment, phone):
    harness, portuguese_run = deployment
    assert len(call_app(phone, [*MESSAGES, Message(4, "no locale", "\ud800")]).runs) == 2
    assert not phone.run_app([message._replace(locale="en") for message in MESSAGES])
    assert (
        count_samples(harness.run, phone.phone_id) == count_samples(portuguese_run, phone.phone_id) == [2, 2]
    )
    for run in (harness.run, portuguese_run):
        run_successfully("verify", run.path, "--histories", phone.directory)


def test_train_phone_takes_only_the_locales_of_its_run_and_keeps_the_other_run(deployment, phone):
    portuguese_run = deployment[1]
    runtime = splittune.load_phone_runtime(portuguese_run.phone_path)
    assert splittune.train_phone(
        runtime, MESSAGES, phone.directory, max_epochs=1
    ).untrained_message_indexes == (0,)
    assert phone.list_trained_texts(MESSAGES) == {ENGLISH.text}
    assert splittune.train_phone(runtime, MESSAGES, phone.directory).is_finished
    assert count_samples(portuguese_run, phone.phone_id) == [2, 2]


@pytest.mark.parametrize("command", ["phone", "fleet"])
def test_command_trains_only_on_the_rows_of_its_runs_locale(deployment, tmp_path, command):
    run, path = deployment[1], tmp_path / "messages.csv"
    path.write_text("user,text,locale\nana,see you,en-US\nana,valeu,pt_BR\nana,no locale,\n")
    initial_count = count_samples(run)[0]
    run_successfully(
        command, run.phone_path, "--data", path, "--state-dir", tmp_path / "state", "--link", "none"
    )
    assert count_samples(run)[0] == initial_count + 2


def test_unsent_message_moves_to_a_later_run_of_its_locale(deployment, phone):
    messages = [Message(1, "hej", "sv"), Message(2, "tack", "sv")]
    phone.run_app(messages[:1])
    phone.run_app(messages, create_crash_hooks(StepStage.ADMITTED))
    run = add_run(deployment[0], "sv", audience=Audience(("sv",)))
    assert phone.run_app(messages) == {"tack"}
    assert count_samples(run) == count_samples(deployment[0].run, phone.phone_id) == [1, 1]


def test_restored_phone_repeats_no_message_after_those_of_a_lost_request_were_deleted(
    deployment, phone, tmp_path
):
    old, lost, new = (
        Message(index, text, "nl") for index, text in enumerate(["hoi", "dank je", "tot ziens"])
    )
    first_run = add_run(deployment[0], "first-nl", audience=Audience(("nl",)))
    phone.run_app([old])
    phone.run_app([old, lost], create_crash_hooks(StepStage.BEFORE_COMMIT))
    shutil.copytree(phone.directory, tmp_path / "backup")
    with first_run.open_ledger() as ledger:
        ledger.set_run_state(RunState.DRAINING)
    runtime = PhoneRuntime(first_run.bundle)
    wait_until(lambda: splittune.train_phone(runtime, [old, lost], phone.directory).is_run_closed)
    add_run(deployment[0], "next-nl", audience=Audience(("nl",)))
    assert phone.run_app([old, new]) == {new.text}
    shutil.rmtree(phone.directory)
    shutil.move(tmp_path / "backup", phone.directory)
    assert not phone.run_app([old, new])


def test_train_phone_gives_no_message_to_a_run_whose_share_excludes_the_phone(deployment, phone):
    run = add_run(deployment[0], "tiny-share", audience=Audience(share=(0.0, 1e-12)))
    result = splittune.train_phone(PhoneRuntime(run.bundle), ["see you"], phone.directory)
    assert (result.is_finished, result.untrained_message_indexes) == (True, (0,))
    # The first run has left no phrase filter.
    assert phone.list_trained_texts(["see you"]) == {"see you"}


def test_deletion_and_withdrawal_span_all_runs(deployment, phone):
    phone.run_app(MESSAGES)
    phone_id = phone.phone_id
    with pytest.raises(ConfigurationError, match="max_bytes=0"):
        splittune.erase_deleted_messages(phone.app.first_enrolment_path, [BRAZILIAN], phone.app.directory)
    phone.run_app([BRAZILIAN], max_bytes=0)
    assert [phone.has_text_on_disk(message.text) for message in MESSAGES] == [False, False, True]
    assert phone.app.withdraw_user() and not phone.has_text_on_disk(BRAZILIAN.text)
    assert deployment[0].ledger.is_phone_revoked(phone_id) and not list(phone.directory.rglob("*.jsonl"))
    assert not phone.run_app(MESSAGES)


def test_phrase_of_one_open_run_is_marked_in_another(phone):
    text = "the code of my new locker is 739184"
    phone.run_app([Message(1, text, "en")])
    phone.run_app([Message(1, text, "en"), Message(2, text, "pt")])
    with phone.edit_state() as state:
        repeated_counts = [run.repeated_token_count for run in state.runs.values()]
    assert sorted(repeated_counts) == [0, len(phone.encode_text(text))]


def test_dropped_copies_count_as_trained_also_after_a_withdrawal(phone):
    messages = [Message(index, "I am driving now and will reply to you later") for index in range(60)]
    assert not call_app(phone, messages).training.untrained_message_indexes
    assert sum(step.sample_count for step in phone.list_saved_steps()) < len(messages)
    assert phone.app.withdraw_user() and not call_app(phone, messages).runs


@pytest.mark.parametrize("first_list_length", [3, 4])
def test_restored_phone_repeats_no_message_after_a_skip_in_another_run(
    deployment, phone, tmp_path, first_list_length
):
    messages = [
        Message(index, f"text {index}", locale) for index, locale in enumerate(["pt", "en", "en", "pt"])
    ]
    # Only the Portuguese run has sessions before the restore, so the English messages wait.
    runtime = splittune.load_phone_runtime(deployment[1].phone_path)
    splittune.train_phone(runtime, messages[:3], phone.directory)
    shutil.copytree(phone.directory, tmp_path / "backup")
    splittune.train_phone(runtime, messages, phone.directory)
    shutil.rmtree(phone.directory)
    shutil.move(tmp_path / "backup", phone.directory)
    phone.train(messages[:first_list_length])
    assert phone.run_app([*messages, Message(5, "later", "pt")]) == {"later"}


@pytest.mark.parametrize("changes_locale", [False, True])
def test_restore_skips_no_message_that_was_waiting_for_a_run(deployment, phone, tmp_path, changes_locale):
    locales = ["pt", "en", "pt", "fr", "en", "pt"]
    messages = [Message(key, f"text {key}", locale) for key, locale in zip("mzxtur", locales, strict=True)]
    runtime = splittune.load_phone_runtime(deployment[1].phone_path)
    splittune.train_phone(runtime, messages[:2], phone.directory)
    shutil.copytree(phone.directory, tmp_path / "backup")
    splittune.train_phone(runtime, messages, phone.directory)
    shutil.rmtree(phone.directory)
    shutil.move(tmp_path / "backup", phone.directory)
    if changes_locale:
        # This message was trained, and now cannot be told from the waiting ones.
        messages[2] = messages[2]._replace(locale="en")
    assert phone.run_app(messages) == (set() if changes_locale else {"text z", "text t", "text u"})
    assert phone.run_app([*messages, Message("a", "later", "pt")]) == {"later"}


def test_restored_phone_repeats_no_message_that_has_moved_to_the_next_run(deployment, phone, tmp_path):
    """The backup has a partly sent message and an unsent one, in a run that has closed since."""
    messages = [Message(1, " ".join(create_messages(60)), "de"), Message(2, "unsent", "de")]
    first_run = add_run(deployment[0], "first-de", audience=Audience(("de",)))
    phone.run_app(messages[:1], create_crash_hooks(StepStage.COMMITTED))
    phone.run_app(messages, create_crash_hooks(StepStage.ADMITTED))
    shutil.copytree(phone.directory, tmp_path / "backup")
    with first_run.open_ledger() as ledger:
        ledger.set_run_state(RunState.DRAINING)
    add_run(deployment[0], "next-de", audience=Audience(("de",)))
    assert "unsent" in phone.run_app(messages)
    shutil.rmtree(phone.directory)
    shutil.move(tmp_path / "backup", phone.directory)
    assert phone.run_app([*messages, Message(3, "later", "de")]) == {"later"}


def test_restored_phone_keeps_the_messages_that_no_lost_session_has_sent(phone, tmp_path):
    phone.run_app([ENGLISH], create_crash_hooks(StepStage.ADMITTED))
    shutil.copytree(phone.directory, tmp_path / "backup")
    later = [Message(4, "sent", "en")]
    phone.run_app(later)
    shutil.rmtree(phone.directory)
    shutil.move(tmp_path / "backup", phone.directory)
    assert phone.run_app([ENGLISH, *later]) == {ENGLISH.text}


@pytest.mark.parametrize("error_type", [FrameError, ModelError])
def test_error_of_one_run_leaves_the_other_run_its_session(phone, error_type):
    errors = [error_type("a test")]

    def fail_first_run(*arguments, **options):
        if errors:
            raise errors.pop()
        return PhoneRuntime(*arguments, **options)

    with unittest.mock.patch("splittune.phone.app.PhoneRuntime", fail_first_run):
        assert len(call_app(phone, MESSAGES).runs) == 1


def test_both_runs_have_a_session_although_no_file_can_be_replaced(phone):
    """Only a session erases the text of a closed run that a shard still serves."""
    call_app(phone, MESSAGES)
    error = OSError(errno.ENOSPC, "No space left on device")
    with unittest.mock.patch("splittune.phone.state.files.replace_file", side_effect=error):
        assert len(call_app(phone, MESSAGES).runs) == 2


def test_restored_phone_repeats_no_message_that_train_phone_has_moved_from_an_open_run(
    deployment, phone, tmp_path
):
    runs = [add_run(deployment[0], f"it-{index}", audience=Audience(("it",))) for index in range(2)]
    runtimes = [PhoneRuntime(run.bundle) for run in runs]
    messages = [Message(1, "ciao", "it")]
    splittune.train_phone(runtimes[0], messages, phone.directory, max_epochs=0)
    shutil.copytree(phone.directory, tmp_path / "backup")
    splittune.train_phone(runtimes[1], messages, phone.directory)
    splittune.train_phone(runtimes[0], messages, tmp_path / "backup")
    assert list(map(count_samples, runs)) == [[0, 0], [1, 1]]


def test_epochs_are_spread_over_nights_by_default(deployment, phone, monkeypatch):
    counts, start_time = [], time.time()
    for hour, message_count in ((0, 1), (3, 2), (24, 2), (48, 2)):
        monkeypatch.setattr(time, "time", lambda hour=hour: start_time + 3600 * hour)
        result = call_app(phone, MESSAGES[1 : 1 + message_count], None)
        counts.append((count_samples(deployment[1], phone.phone_id), result.next_call_seconds / 3600))
    assert counts == [([1, 0], 12), ([2, 0], 12), ([2, 2], 24), ([2, 2], 24)]


def test_stopped_call_starts_no_session_in_its_other_run(phone):
    stop_event = threading.Event()
    phone.run_app(MESSAGES)
    hooks = PhoneHooks(observe_stage=lambda stage: stop_event.set())
    messages = [*MESSAGES, Message(4, "new", "en"), Message(5, "novo", "pt")]
    assert len(call_app(phone, messages, stop_event=stop_event, hooks=hooks).runs) == 1


def test_phone_erases_a_closed_run_and_then_follows_an_announcement_to_another_deployment(tmp_path):
    with start_own_harness(tmp_path / "old") as old, start_own_harness(tmp_path / "new") as new:
        phone = AppPhone(old, tmp_path / "app")
        phone.run_app(MESSAGES[:1])
        old.seal_run()
        handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=new.run.path)
        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            old.ledger.announce_next_run(f"http://127.0.0.1:{server.server_port}/missing.json")
            assert not phone.run_app(MESSAGES) and not phone.has_text_on_disk(ENGLISH.text)
            old.ledger.announce_next_run(f"http://127.0.0.1:{server.server_port}/enrolment.json")
            assert phone.run_app(MESSAGES, settings=None) == {PORTUGUESE.text, BRAZILIAN.text}
            # After a restore of `state` alone, the phone asks the old deployment first.
            (phone.app.directory / "current-enrolment.json").unlink()
            assert phone.run_app(MESSAGES) == {PORTUGUESE.text, BRAZILIAN.text}
            server.shutdown()
        assert phone.app.withdraw_user() and new.ledger.read_activity().withdrawn_phone_count == 1


def test_read_error_does_not_replace_the_current_enrolment_file(phone):
    phone.run_app([])
    path, read_text = phone.app.directory / "current-enrolment.json", Path.read_text
    path.write_text(content := path.read_text() + " ")

    def fail_for_current_file(other, **options):
        if other == path:
            raise OSError(errno.EMFILE, "Too many open files")
        return read_text(other, **options)

    with (
        unittest.mock.patch.object(Path, "read_text", fail_for_current_file),
        pytest.raises(PhoneStorageError),
    ):
        call_app(phone, [])
    assert path.read_text() == content


@pytest.mark.parametrize("was_pending", [False, True])
def test_former_deployment_confirms_a_withdrawal(deployment, phone, tmp_path, monkeypatch, was_pending):
    old = deployment[0]
    phone.run_app(MESSAGES[:1])
    initial_count = old.ledger.read_activity().withdrawn_phone_count
    if was_pending:
        with monkeypatch.context() as patch:
            patch.setattr("splittune.phone.client.hedged_request.TIMEOUT_SECONDS", -math.inf)
            assert not phone.app.withdraw_user()
    with start_own_harness(tmp_path / "new") as new:
        phone.app = dataclasses.replace(phone.app, first_enrolment_path=new.run.enrolment_path)
        if was_pending:
            assert phone.run_app(MESSAGES[:2]) == {PORTUGUESE.text}
        assert phone.app.withdraw_user()
    assert old.ledger.read_activity().withdrawn_phone_count == initial_count + 1


def test_experiment_takes_the_new_messages_of_its_share_only(tmp_path):
    with start_own_harness(tmp_path) as harness:
        phones = [AppPhone(harness, tmp_path / f"app-{index}") for index in range(4)]
        for phone in phones:
            phone.run_app([ENGLISH])
        ends = (end / 1024 for end in range(1, 1025))
        audiences = (Audience(share=(0.0, end)) for end in ends)
        phone_ids = [phone.phone_id for phone in phones]
        audience = next(item for item in audiences if any(map(item.includes_phone, phone_ids)))
        experiment = add_run(harness, "experiment", audience=audience)
        for phone, phone_id in zip(phones, phone_ids, strict=True):
            phone.run_app(MESSAGES)
            counts = [count_samples(run, phone_id) for run in (harness.run, experiment)]
            assert counts == ([[1, 1], [2, 2]] if audience.includes_phone(phone_id) else [[3, 3], [0, 0]])

        # A halted run without a replacement keeps its text, and leaves the other one alone.
        phone = next(phone for phone in phones if not audience.includes_phone(phone.phone_id))
        french_run = add_run(harness, "fr", audience=Audience(("fr",)))
        harness.ledger.halt_run("a test")
        assert phone.run_app([*MESSAGES, Message(4, "merci", "fr")]) == {"merci"}
        assert count_samples(french_run) == [1, 1] and phone.has_text_on_disk(ENGLISH.text)


def test_phone_follows_runs_with_one_enrolment_and_downloads_only_what_has_changed(tmp_path):
    with start_own_harness(tmp_path) as harness:
        require_tokens(harness.run)
        phone = AppPhone(harness, tmp_path / "app")
        phone.ship_enrolment()
        token = splittune.issue_enrolment_token(harness.run.token_key_path)
        assert phone.run_app(MESSAGES[:1], fetch_enrolment_token=lambda: token)
        file_times = read_file_times(phone)
        rotate_secret(harness.run, SecretKind.ENROLMENT_SECRET)
        harness.run = RunDirectory(harness.run.path)

        # The first run is never finished, and the second one halts with an unsent message.
        other_rank = add_run(harness, "other-rank", {"model.lora_rank": 2})
        # A copy of release 0.4.0's example app follows only such a run.
        assert harness.run.bundle.manifest.run_id in other_rank.bundle.manifest.previous_runs
        assert phone.run_app(MESSAGES[:2]) == {PORTUGUESE.text}
        phone.run_app(MESSAGES, create_crash_hooks(StepStage.ADMITTED))
        with other_rank.open_ledger() as ledger:
            ledger.halt_run("a test")
        assert phone.run_app(MESSAGES) == {BRAZILIAN.text}
        assert [count_samples(run) for run in (harness.run, other_rank)] == [[2, 2], [1, 1]]
        assert read_file_times(phone).items() >= {
            item
            for item in file_times.items()
            if item[0] in {entry.digest for entry in other_rank.bundle.manifest.files.values()}
        }

        # Another model needs its own shard.
        model_directory = create_tiny_model("llama", tmp_path / "other-model")
        other_model = harness.add_run("other-model", {"model.name": str(model_directory)})
        harness.ledger.set_run_state(RunState.DRAINING)
        messages = [*MESSAGES, Message(4, "a new one")]
        wait_until(lambda: call_app(phone, messages).next_call_seconds == 900)
        harness.stop_shard(0)
        harness.run = other_model
        harness.start_shard(0)
        wait_until_served(other_model)
        assert call_app(phone, messages).training.is_finished and count_samples(other_model) == [1, 1]
        digests = {entry.digest for entry in other_model.bundle.manifest.files.values()}
        assert read_file_times(phone).keys() - {"splittune-download.json"} == digests


@pytest.mark.parametrize(
    ("name", "next_name"), [("read_tokenizer", "NumpyPhoneModel"), ("NumpyPhoneModel", "create_codec")]
)
def test_stop_ends_the_load_of_a_runtime_after_its_current_stage(phone, monkeypatch, name, next_name):
    stop_event, run_stage = threading.Event(), getattr(splittune.phone.runtime, name)
    with monkeypatch.context() as patch:
        patch.setattr(splittune.phone.runtime, name, lambda *items: stop_event.set() or run_stage(*items))
        patch.setattr(splittune.phone.runtime, next_name, lambda *_, **__: pytest.fail("the load continued"))
        assert not call_app(phone, [ENGLISH], stop_event=stop_event).runs
    assert call_app(phone, [ENGLISH]).training.is_finished


def test_stop_ends_the_load_of_a_runtime_after_its_current_tensor(phone, monkeypatch):
    stop_event, open_tensor, names = threading.Event(), PackageTensors.open_tensor, []

    def open_and_stop(tensors, name):
        names.append(name)
        stop_event.set()
        return open_tensor(tensors, name)

    monkeypatch.setattr(PackageTensors, "open_tensor", open_and_stop)
    assert call_app(phone, [ENGLISH], stop_event=stop_event).training is None and len(names) == 1


def test_call_without_a_session_reports_the_stored_progress(tmp_path):
    with start_own_harness(tmp_path) as harness:
        phone = AppPhone(harness, tmp_path / "app")
        result = call_app(phone, []).training
        assert result.is_finished and not result.uplink_bytes
        call_app(phone, MESSAGES)
        result = call_app(phone, [*MESSAGES[1:], Message(4, "new")], max_bytes=0).training
        assert (result.acknowledged_step_count, result.deleted_message_count) == (EPOCH_COUNT, 1)
        assert (result.is_finished, result.untrained_message_indexes, result.uplink_bytes) == (False, (2,), 0)
        harness.seal_run()
        assert all(call_app(phone, MESSAGES[1:]).training.is_run_closed for _ in range(2))


def test_evaluating_phone_keeps_a_closed_run_that_has_no_shard_yet(deployment, phone, monkeypatch):
    list_runs = DeploymentClient.list_runs

    def list_closed_runs(*arguments, **options):
        reply = list_runs(*arguments, **options)
        runs = [msgspec.structs.replace(run, state="closed", shards=()) for run in reply.runs]
        return msgspec.structs.replace(reply, runs=tuple(runs))

    assert call_app(
        phone, [ENGLISH], splittune.build_settings({"phone.role": "evaluate"})
    ).training.is_evaluating
    monkeypatch.setattr(DeploymentClient, "list_runs", list_closed_runs)
    assert call_app(phone, [ENGLISH]).next_call_seconds == 900 and phone.has_text_on_disk(ENGLISH.text)


def test_call_can_fall_back_to_a_shard_that_was_down_at_its_start(deployment, tmp_path):
    enrolment = read_enrolment_file(deployment[0].run.enrolment_path)
    down_url = "https://127.0.0.1:1"
    client = DeploymentClient(
        directory=tmp_path,
        enrolment=msgspec.structs.replace(enrolment, shard_urls=(*enrolment.shard_urls, down_url)),
        link=Link(),
        stop_event=None,
        timeout_seconds=180,
    )
    run = next(run for run in client.list_runs(None).runs if run.shards)
    assert down_url in client.describe_run(run).shard_urls
