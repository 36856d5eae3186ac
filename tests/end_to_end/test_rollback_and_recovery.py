"""The example app, with the first run's enrolment file, follows an operator whose servers never restart."""

import shutil
import signal

import numpy as np
import pytest

import splittune
from splittune import Message
from splittune.errors import RefusalCode, SplittuneError
from splittune.ledger.records import RunState
from splittune.run.rotation import require_tokens
from tests.end_to_end.test_successive_runs import wait_until_served
from tests.phone.test_keyboard_app import AppPhone, start_own_harness
from tests.polling import wait_until
from tests.run.test_succession import create_next_run, get_store_path, run_cli

MESSAGES = [Message(index, text) for index, text in enumerate(["see you", "on my way", "thanks"])]


@pytest.fixture
def harness(tmp_path):
    with start_own_harness(tmp_path) as started:
        yield started
        assert all(process.poll() is None for process in started.cluster.processes.values())


def finish_run(run):
    run_cli("admin", run.path, "finish")
    with run.open_ledger() as ledger:
        wait_until(lambda: ledger.read_status().state is RunState.SEALED)
        return ledger.read_adapters().weights


def assert_trains_last_message(phone, run, messages, *transient_codes):
    wait_until_served(run, *transient_codes)
    assert phone.run_app(messages) == {messages[-1].text}
    with run.open_ledger() as ledger:
        assert ledger.read_status().sample_count == run.bundle.manifest.settings.training.epochs
    assert run_cli("verify", run.path, "--histories", phone.directory) == 0


def test_phone_follows_a_rollback_to_the_adapter_of_an_archived_run(harness, tmp_path):
    january, phone = harness.run, AppPhone(harness, tmp_path / "app")
    assert_trains_last_message(phone, january, MESSAGES[:1])
    january_weights = finish_run(january)
    february = create_next_run(january, "february")
    assert_trains_last_message(phone, february, MESSAGES[:2])
    assert not np.array_equal(finish_run(february), january_weights)
    run_cli("admin", february.path, "delete")

    march = create_next_run(january, "march")
    assert_trains_last_message(phone, march, MESSAGES)
    with march.open_ledger() as ledger:
        assert np.array_equal(ledger.read_adapters(0).weights, january_weights)
    run_cli("export", january.path, "--output-dir", tmp_path / "adapter")
    run_cli("report", january.path)
    assert run_cli("verify", january.path) == 0


@pytest.mark.parametrize(("has_backup", "is_leader_paused"), [(False, False), (True, False), (True, True)])
def test_phones_follow_the_recovery_from_a_lost_store_but_a_revoked_one(
    harness, tmp_path, has_backup, is_leader_paused
):
    """A paused leader compares its watermark with the store only after the recovery."""
    run = harness.run
    require_tokens(run)
    run_cli("admin", run.path, "backup", tmp_path / "backup")
    phone, revoked = phones = [AppPhone(harness, tmp_path / name) for name in ("app", "revoked")]
    for item in phones:
        token = splittune.issue_enrolment_token(run.token_key_path)
        assert item.run_app(MESSAGES[:1], fetch_enrolment_token=lambda token=token: token)
    run_cli("admin", run.path, "revoke-phone", revoked.phone_id.hex())

    leader = harness.cluster.processes["aggregator"]
    if is_leader_paused:
        leader.send_signal(signal.SIGSTOP)
    if has_backup:
        run_cli("admin", run.path, "restore", tmp_path / "backup", "--store", f"file:{tmp_path / 'restored'}")
    # A deletion that the leader has begun still applies to the renamed directory.
    shutil.rmtree(get_store_path(run).rename(tmp_path / "lost"), ignore_errors=True)
    if has_backup:
        (tmp_path / "restored").rename(get_store_path(run))
    run_cli("admin", run.path, "recover", "--discard-entries")

    recovered = create_next_run(run, "recovered", source="--deployment")
    leader.send_signal(signal.SIGCONT)
    # A shard learns of the recovery at its next renewal.
    assert_trains_last_message(phone, recovered, MESSAGES[:2], RefusalCode.LEDGER_ROLLBACK)
    assert not revoked.run_app(MESSAGES[:2])
    with pytest.raises(SplittuneError, match="enrolment_token"):
        splittune.run_phone_session(run.enrolment_path, MESSAGES, tmp_path / "new")
