"""Every saved step gets its phone update, however its session ended."""

import threading
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from splittune.errors import ShardUnreachableError
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.history import CommitEvent, JoinEvent, RefusalEvent
from splittune.phone.hooks import PhoneHooks
from splittune.phone.state.directory import PROGRESS_FILE_NAME, PhoneState
from splittune.phone.step.updates import UpdateOutbox
from splittune.protocol.messages import StepReply, StepStage, UpdateReply
from splittune.shard.reference_collector import MIN_POLL_SECONDS
from splittune.shard.run_tracker import MAX_VIEW_AGE_SECONDS
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import (
    EPOCH_COUNT,
    HarnessPhone,
    SimulatedCrashError,
    assert_run_verifies,
    create_crash_hooks,
)
from tests.polling import wait_until


def crash_session(phone, messages, stage=StepStage.REFERENCE_STORED, count=1):
    with pytest.raises(SimulatedCrashError):
        phone.train(messages, {"pipeline_depth": 1}, hooks=create_crash_hooks(stage, count))


def corrupt_updates(monkeypatch, update_count):
    """Return the invalid frames that the next updates have yet to get."""
    create_update = UpdateOutbox._create_update
    frames = [b"malformed"] * update_count
    monkeypatch.setattr(
        UpdateOutbox,
        "_create_update",
        lambda outbox, total, frame: create_update(outbox, total, frames.pop() if frames else frame),
    )
    return frames


def assert_all_steps_covered(phone):
    step_indexes = [step.step_index for step in phone.list_saved_steps()]
    assert step_indexes and phone.list_covered_step_indexes() == step_indexes


@pytest.mark.parametrize("stage", [StepStage.COMMITTED, StepStage.REFERENCE_STORED])
@pytest.mark.parametrize("count", [2, EPOCH_COUNT])
@pytest.mark.parametrize("loses_progress", [False, True])
def test_steps_of_a_crashed_session_are_replayed(phone, stage, count, loses_progress):
    crash_session(phone, ["hello there"], stage, count)
    if loses_progress:
        (phone.directory / PROGRESS_FILE_NAME).unlink()
    assert not phone.train(None, max_bytes=0).is_finished
    result = phone.train(None)
    assert result.is_finished and result.acknowledged_step_count == EPOCH_COUNT
    assert_all_steps_covered(phone)


def test_step_whose_reply_is_lost_is_replayed_in_the_same_session(phone, monkeypatch):
    send_request = ShardClient.send_request
    errors = [ShardUnreachableError("the reply was lost") for _ in range(3)]

    async def lose_receipts(*arguments, **options):
        reply = await send_request(*arguments, **options)
        if isinstance(reply, StepReply) and reply.receipt and errors:
            raise errors.pop()
        return reply

    monkeypatch.setattr(ShardClient, "send_request", lose_receipts)
    assert phone.train(create_messages(60)).is_finished
    assert_all_steps_covered(phone)
    assert_run_verifies(phone.harness)


def test_replay_that_a_delayed_update_overtakes_is_a_conflict(phone, monkeypatch):
    send_request = ShardClient.send_request
    delayed_updates = []

    async def crash_during_update(client, url, path, message, *arguments, **options):
        if update := getattr(message, "update", None):
            delayed_updates.append(update)
            raise SimulatedCrashError
        return await send_request(client, url, path, message, *arguments, **options)

    async def deliver_update_after_join(client, url, path, *arguments, **options):
        if path == "admit" and delayed_updates:
            update = delayed_updates.pop()
            reply = await send_request(client, url, "update", update, UpdateReply, token=options["token"])
            assert reply.receipt and len(update.step_indexes) > 1
        return await send_request(client, url, path, *arguments, **options)

    monkeypatch.setattr(ShardClient, "send_request", crash_during_update)
    with pytest.raises(SimulatedCrashError):
        phone.train(["hello there"], {"pipeline_depth": 1})
    monkeypatch.setattr(ShardClient, "send_request", deliver_update_after_join)
    assert phone.train(None).is_finished
    codes = {event.code for event in phone.read_events(RefusalEvent) if event.request == "update"}
    assert codes == {"step_conflict"}
    assert_all_steps_covered(phone)
    assert_run_verifies(phone.harness)


@pytest.mark.parametrize(
    "max_step_count", [1, EPOCH_COUNT], ids=["refused in training", "refused at the end"]
)
def test_update_of_a_step_that_a_delayed_attempt_saved_with_more_text_is_a_conflict(
    phone, monkeypatch, max_step_count
):
    monkeypatch.setattr("splittune.phone.step.updates.MAX_LIST_LENGTH", max_step_count)
    crash_session(phone, ["keep this", "delete that one"], StepStage.COMMITTED)
    send_request = ShardClient.send_request
    hidden_steps = []

    async def join_before_commit(client, url, path, *arguments, **options):
        reply = await send_request(client, url, path, *arguments, **options)
        if path == "join" and not hidden_steps:
            hidden_steps.extend(reply.saved_steps)
            return replace(reply, saved_steps=())
        return reply

    monkeypatch.setattr(ShardClient, "send_request", join_before_commit)
    assert phone.train(["keep this"]).is_finished
    codes = {event.code for event in phone.read_events(RefusalEvent) if event.request == "update"}
    assert codes == {"step_conflict"}
    assert_all_steps_covered(phone)
    assert_run_verifies(phone.harness)


def test_refused_update_of_a_new_step_does_not_lose_a_later_replay(phone, monkeypatch):
    crash_session(phone, ["hello there"], count=EPOCH_COUNT)
    state = PhoneState(phone.directory, phone.harness.runtime)
    state.progress.defers_replays = True
    state.write_progress()
    corrupt_updates(monkeypatch, 1)
    assert phone.train(["hello there", "a new message"], {"pipeline_depth": 1}).is_finished
    assert_all_steps_covered(phone)


def test_step_of_a_refused_update_is_replayed_before_further_steps(phone, monkeypatch):
    """The run can close before the session's last step."""
    monkeypatch.setattr("splittune.phone.step.updates.MAX_LIST_LENGTH", 1)
    corrupt_updates(monkeypatch, 1)
    assert phone.train(create_messages(60), {"pipeline_depth": 1}).is_finished
    step_indexes = [event.step_index for event in phone.read_events(CommitEvent)]
    assert step_indexes.index(0, 1) < len(step_indexes) // 2
    assert_all_steps_covered(phone)


def test_sessions_that_are_stopped_after_one_step_finish(phone):
    for _ in range(100):
        stop_event = threading.Event()
        hooks = PhoneHooks(
            observe_stage=lambda stage, event=stop_event: stage is StepStage.COMMITTED and event.set()
        )
        if phone.train(create_messages(40), stop_event=stop_event, hooks=hooks).is_finished:
            break
    assert phone.train(None, max_bytes=0).is_finished
    assert_all_steps_covered(phone)


@pytest.mark.parametrize("stage", [StepStage.COMMITTED, StepStage.REFERENCE_STORED])
def test_replay_leaves_out_a_deleted_message(phone, stage):
    crash_session(phone, ["keep this", "delete that one"], stage)
    samples = []
    assert phone.train(["keep this"], hooks=PhoneHooks(observe_samples=samples.extend)).is_finished
    assert [sample[1:-1] for sample in samples] == [phone.encode_text("keep this")] * EPOCH_COUNT
    assert_all_steps_covered(phone)


def test_only_replays_are_admitted_after_the_cool_down(tmp_path):
    with start_harness(tmp_path, {"training.epochs": EPOCH_COUNT}, has_aggregator=False) as harness:
        phone, last_phone = HarnessPhone(harness), HarnessPhone(harness)
        crash_session(phone, ["hello there"])
        harness.ledger.finish_run()
        crash_session(last_phone, ["hello there"])
        # After this time, a shard that serves has read the end of the cool-down.
        time.sleep(MAX_VIEW_AGE_SECONDS)
        wait_until(lambda: phone.train(None, {"max_wait_seconds": 1}) and phone.list_covered_step_indexes())
        assert [step.step_index for step in phone.list_saved_steps()] == [0]


def test_deleted_batch_is_not_replayed(phone):
    crash_session(phone, ["delete that one"])
    assert phone.train([]).is_finished
    assert len(phone.read_events(CommitEvent)) == 1


@pytest.mark.parametrize("refusal_count", [1, 1000])
def test_steps_of_a_refused_update_are_replayed_once(phone, monkeypatch, refusal_count):
    frames = corrupt_updates(monkeypatch, refusal_count)
    assert phone.train(["hello there"]).is_finished
    assert EPOCH_COUNT < len(phone.read_events(CommitEvent)) <= 2 * EPOCH_COUNT
    assert len(phone.list_covered_step_indexes()) == (0 if frames else EPOCH_COUNT)


def test_phone_at_its_privacy_limit_replays_and_awaits_the_end_of_the_run(tmp_path):
    values = {
        "training.planned_token_count": 1,
        "training.differential_privacy.epsilon": 4,
        "training.differential_privacy.max_phone_token_count": 400,
        "training.round_timeout_seconds": 0.5,
    }
    with start_harness(tmp_path, values) as harness:
        phone = HarnessPhone(harness)
        crash_session(phone, create_messages(100))
        assert 2 * phone.list_saved_steps()[0].token_count > 400
        for _ in range(2):
            result = phone.train(None)
            assert result.is_finished and not result.is_run_closed
        assert_all_steps_covered(phone)
        harness.seal_run()
        assert phone.train(None).is_run_closed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replay needs its batch")
def test_step_of_a_deleted_batch_gets_its_phone_update(phone):
    crash_session(phone, ["delete that one"])
    phone.train([])
    assert_all_steps_covered(phone)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replay needs an open run")
def test_step_of_a_phone_that_returns_to_a_closed_run_gets_its_phone_update(tmp_path):
    with start_harness(tmp_path, {"training.epochs": EPOCH_COUNT}) as harness:
        phone = HarnessPhone(harness)
        crash_session(phone, ["hello there"])
        harness.seal_run()
        phone.train(None)
        assert_all_steps_covered(phone)


@pytest.mark.parametrize("crash_epoch_count", [EPOCH_COUNT - 1, EPOCH_COUNT])
def test_replay_fits_a_byte_limit_that_fits_only_later_visits(tmp_path, crash_epoch_count):
    values = {"codec.name": "svd", "samples.batch_token_count": 2048, "training.epochs": EPOCH_COUNT}
    with start_harness(tmp_path, values) as harness:
        phone = HarnessPhone(harness)
        first_visit = phone.train(create_messages(90), max_epochs=1)
        max_bytes = (first_visit.uplink_bytes + first_visit.downlink_bytes) * 3 // 4
        crash_session(phone, None, count=crash_epoch_count - 1)
        # The shard's collector must keep the reference too.
        time.sleep(3 * MIN_POLL_SECONDS)
        assert any(phone.train(None, max_bytes=max_bytes).is_finished for _ in range(8))
        assert_all_steps_covered(phone)


def test_reference_is_deleted_once_the_last_epoch_has_its_phone_update(phone):
    phone.train(["hello there"], max_epochs=EPOCH_COUNT - 1)
    (complete_id,) = phone.list_own_references()
    assert not phone.train(["hello there", "a new message"], max_epochs=1).is_finished
    assert complete_id not in phone.list_own_references()
    assert not phone.train(None, max_epochs=1).is_finished
    assert phone.list_shard_references() == phone.list_own_references() != set()


def test_replay_of_a_refused_last_update_needs_no_keyframes_under_a_byte_limit(phone, monkeypatch):
    phone.train(["hello there"], max_epochs=EPOCH_COUNT - 1)
    corrupt_updates(monkeypatch, 1)
    assert phone.train(None, max_bytes=10**7).is_finished
    assert phone.read_events(CommitEvent)[EPOCH_COUNT].reference_version == EPOCH_COUNT - 1
    assert_all_steps_covered(phone)
    wait_until(lambda: not phone.list_shard_references())


def test_step_that_needs_no_phone_update_is_not_replayed(tmp_path):
    values = {
        "training.epochs": EPOCH_COUNT,
        "codec.calibrated.assumed_tokens_per_weight": 2400,
        "codec.calibrated.data_rich_phone_fraction": 0.25,
    }
    with start_harness(tmp_path, values) as harness:
        phone = HarnessPhone(harness)
        phone.train(["hello there"], max_epochs=EPOCH_COUNT - 1)
        # After this time, a shard that serves has read the end of the phones' schedule.
        time.sleep(MAX_VIEW_AGE_SECONDS)
        crash_session(phone, None)
        commit_count = len(phone.read_events(CommitEvent))
        assert phone.train(None).is_finished
        assert len(phone.read_events(CommitEvent)) == commit_count


def test_join_does_not_grow_behind_a_deferred_replay(phone):
    crash_session(phone, ["hello there"], count=EPOCH_COUNT)
    state = PhoneState(phone.directory, phone.harness.runtime)
    state.progress.defers_replays = True
    state.write_progress()
    for _ in range(EPOCH_COUNT - 1):
        crash_session(phone, ["hello there", "a new message"], StepStage.ADMITTED)
    assert not phone.read_events(JoinEvent)[-1].saved_steps
    assert phone.train(None).is_finished
    assert_all_steps_covered(phone)


def test_observer_is_not_called_for_a_replay(phone):
    fractions = []
    crash_session(phone, ["hello there"])
    phone.train(None, observer=SimpleNamespace(report_task=lambda task, fraction: fractions.append(fraction)))
    assert fractions == pytest.approx([2 / 3, 1])
    assert len(phone.list_covered_step_indexes()) == EPOCH_COUNT


def test_private_run_admits_the_replay_of_a_step_in_its_open_round(tmp_path):
    values = {
        "training.epochs": 1,
        "training.differential_privacy.epsilon": 4,
        "training.planned_token_count": 1,
    }
    with start_harness(tmp_path, values, has_aggregator=False) as harness:
        phone = HarnessPhone(harness)
        crash_session(phone, ["hello there"])
        assert phone.list_covered_step_indexes() == []
        phone.train(None, {"max_wait_seconds": 0})
        assert_all_steps_covered(phone)
