"""A phone that changes shards, and its withdrawal."""

import signal

import pytest

from splittune import Message, run_phone_session, withdraw_phone
from splittune.errors import RefusalCode, RefusalError
from splittune.phone.context import SessionContext
from splittune.phone.history import CommitEvent, FailureEvent, GrantEvent, JoinEvent
from splittune.phone.hooks import PhoneHooks
from splittune.phone.session import training
from splittune.protocol.messages import StepStage
from tests.cluster_harness import list_files, read_events, start_harness
from tests.pausing import pause_process
from tests.phone.harness_phone import EPOCH_COUNT
from tests.polling import wait_until


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    with start_harness(directory, {"training.epochs": EPOCH_COUNT}, shard_count=2) as harness:
        yield harness


def get_shard_index(phone):
    return int(phone.read_events(GrantEvent)[-1].shard_id.removeprefix("shard-"))


def test_phone_leaves_a_paused_shard_and_keeps_its_references(phone):
    phone.train(["hello"], max_epochs=1)
    first_index = get_shard_index(phone)
    wait_until(phone.list_shard_references)
    process = phone.harness.cluster.processes[f"shard-{first_index}"]

    def pause_shard(stage):
        if stage is StepStage.ADMITTED:
            pause_process(process.pid)

    try:
        result = phone.train(None, max_epochs=1, hooks=PhoneHooks(observe_stage=pause_shard))
    finally:
        process.send_signal(signal.SIGCONT)
    assert result.acknowledged_step_count == 2
    assert get_shard_index(phone) != first_index
    assert all(event.reference_version for event in phone.read_events(CommitEvent) if event.epoch_index)


@pytest.mark.parametrize("event", ["shard_failure", "end_of_run"])
def test_phone_that_sleeps_on_a_long_hint_wakes_early(tmp_path, monkeypatch, event):
    call_shard = SessionContext.call_shard
    has_refused = False

    async def refuse_first_admission(context, path, *arguments, **options):
        nonlocal has_refused
        if path != "admit" or has_refused:
            return await call_shard(context, path, *arguments, **options)
        has_refused = True
        if event == "end_of_run":
            harness.seal_run()
        else:
            harness.cluster.processes[context.run.progress.shards[0].shard_id].kill()
        raise RefusalError(RefusalCode.AHEAD_OF_RUN, retry_after_seconds=3600)

    monkeypatch.setattr(SessionContext, "call_shard", refuse_first_admission)
    monkeypatch.setattr(training, "MAX_CHECK_INTERVAL_SECONDS", training.FAILOVER_SECONDS)
    with start_harness(tmp_path, shard_count=2) as harness:
        result = harness.train_phone(0, ["hello"])
    assert result.is_finished
    assert result.acknowledged_step_count == (0 if event == "end_of_run" else result.planned_step_count)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_app_call_falls_back_to_a_shard_that_was_down_at_its_start(tmp_path, fault):
    def replace_shard(stage):
        if stage is StepStage.ADMITTED and harness.cluster.processes["shard-1"] is stopped_process:
            harness.start_shard(1)
            harness.wait_for_shards(2)
            process.kill() if fault == "kill" else pause_process(process.pid)

    values = {"training.epochs": 2, "phone.epoch_interval_seconds": 0, "phone.pipeline_depth": 1}
    with start_harness(tmp_path, values, shard_count=2) as harness:
        process, stopped_process = (harness.cluster.processes[f"shard-{index}"] for index in range(2))
        harness.stop_shard(1)
        harness.wait_for_shards(1)
        try:
            result = run_phone_session(
                harness.run.enrolment_path,
                [Message(1, "hello")],
                tmp_path / "app",
                harness.settings,
                hooks=PhoneHooks(observe_stage=replace_shard),
            )
        finally:
            process.kill()
    assert result.training.is_finished and result.training.acknowledged_step_count == 2
    shard_ids = [event.shard_id for event in read_events(tmp_path / "app", GrantEvent)]
    assert (shard_ids[0], shard_ids[-1]) == ("shard-0", "shard-1")


def test_phone_joins_again_if_check_is_unauthorized_during_a_step_delay(phone, monkeypatch):
    call_shard = SessionContext.call_shard
    run_scheduler = training.TrainingSession._run_scheduler
    step_delays = [10.0]

    async def delay_first_step(session):
        return step_delays.pop() if step_delays else await run_scheduler(session)

    async def refuse_first_credential(context, *arguments, **options):
        if len(phone.read_events(JoinEvent)) < 2:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the signing key was rotated")
        return await call_shard(context, *arguments, **options)

    monkeypatch.setattr(training.TrainingSession, "_run_scheduler", delay_first_step)
    monkeypatch.setattr(SessionContext, "call_shard", refuse_first_credential)
    monkeypatch.setattr(training, "MAX_CHECK_INTERVAL_SECONDS", training.FAILOVER_SECONDS)
    result = phone.train(["hello"])
    assert result.acknowledged_step_count == result.planned_step_count > 0


def test_shard_that_was_silent_for_an_update_gets_no_further_request(phone, monkeypatch):
    call_shard = SessionContext.call_shard
    silent_process = None

    async def pause_shard_after_first_step(context, path, *arguments, **options):
        nonlocal silent_process
        if path != "admit" or silent_process or not context.run.saved_step_count:
            return await call_shard(context, path, *arguments, **options)
        silent_process = phone.harness.cluster.processes[context.run.progress.shards[0].shard_id]
        pause_process(silent_process.pid)
        raise RefusalError(RefusalCode.AHEAD_OF_RUN, retry_after_seconds=6)

    monkeypatch.setattr(SessionContext, "call_shard", pause_shard_after_first_step)
    try:
        assert phone.train(["hello"]).is_finished
    finally:
        silent_process.send_signal(signal.SIGCONT)
    assert sorted(event.request for event in phone.read_events(FailureEvent)) == ["ping", "update"]


def test_withdrawal_erases_the_state_and_the_references(phone):
    phone.train(["hello"], max_epochs=1)
    phone_id = phone.phone_id
    wait_until(phone.list_shard_references)
    (phone.directory / "unrelated.txt").touch()
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert {path.name for path in list_files(phone.directory)} == {
        "unrelated.txt",
        "splittune-phone.db",
        "splittune-phone.db-journal",
        "splittune-stamp",
        "splittune-withdrawn",
    }
    assert not phone.list_shard_references(phone_id)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert phone.train(["opted in again"]).is_finished
