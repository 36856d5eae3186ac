"""A phone update covers each saved step once. A step whose gradient was lost is replayed."""

import shutil
import threading

import pytest
from msgspec.structs import replace

from splittune.errors import ShardUnreachableError
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.history import CommitEvent, GrantEvent, PhoneReceiptEvent, ReceiptEvent, RefusalEvent
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import StepReply, StepStage, UpdateReply
from tests.cluster_harness import create_messages, list_files, start_harness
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


def assert_each_step_is_sent_once(phone):
    assert len(phone.read_events(CommitEvent)) == len(phone.list_saved_steps()) > 0


def assert_acknowledged_updates_are_saved(phone):
    """`verify` also checks that no two updates cover one step."""
    acknowledged_ids = {event.update_id for event in phone.read_events(PhoneReceiptEvent)}
    assert acknowledged_ids <= {update.attempt_id.hex() for update in phone.list_phone_updates()}
    assert_run_verifies(phone.harness)


def test_session_without_a_fault_covers_every_step(phone):
    result = phone.train(create_messages(60))
    assert phone.list_covered_step_indexes() == list(range(result.planned_step_count))


@pytest.mark.parametrize("stage", [StepStage.COMMITTED, StepStage.REFERENCE_STORED])
@pytest.mark.parametrize("count", [2, EPOCH_COUNT])
@pytest.mark.parametrize("loses_progress", [False, True])
def test_step_of_a_crash_is_replayed(phone, stage, count, loses_progress):
    crash_session(phone, ["hello there"], stage, count)
    if loses_progress:
        phone.delete_progress()
    result = phone.train(None)
    assert result.is_finished and result.acknowledged_step_count == EPOCH_COUNT
    assert len(phone.read_events(CommitEvent)) == len(phone.list_saved_steps()) + 1
    assert phone.list_covered_step_indexes() == list(range(EPOCH_COUNT))
    wait_until(lambda: not phone.list_shard_references())


def test_stored_gradient_is_erased_with_a_message_of_its_batch(phone):
    with pytest.raises(SimulatedCrashError):
        hooks = create_crash_hooks(StepStage.BEFORE_PHONE_UPDATE)
        phone.train(["keep this", "delete that one"], max_epochs=1, hooks=hooks)
    with phone.edit_state() as state:
        gradient = state.run.read_sums()[0].gradient
    phone.train(["keep this"], max_bytes=0)
    assert any(gradient[-64:]) and not any(
        gradient[-64:] in path.read_bytes() for path in list_files(phone.directory)
    )
    assert phone.train(None).is_finished
    assert phone.list_covered_step_indexes() == [1, 2]


def test_phone_sends_an_update_for_each_step_in_three_sessions_after_a_kill(phone, tmp_path):
    def copy_and_crash(stage):
        if stage is StepStage.REFERENCE_STORED:
            # A kill leaves the directory as it is now.
            shutil.copytree(phone.directory, tmp_path / "killed")
            raise SimulatedCrashError

    with pytest.raises(SimulatedCrashError):
        phone.train(["hello"], hooks=PhoneHooks(observe_stage=copy_and_crash))
    phone.directory = tmp_path / "killed"
    for index in range(3):
        with phone.edit_state() as state:
            assert state.run.expects_kill
        assert phone.train(create_messages(20 * (index + 1))).is_finished
    events = phone.read_events(GrantEvent | ReceiptEvent)
    assert list(map(type, events)) == [GrantEvent, ReceiptEvent] * (len(events) // 2)
    assert len(phone.list_phone_updates()) == len(phone.list_saved_steps()) - 1
    with phone.edit_state() as state:
        assert not state.run.expects_kill


@pytest.mark.parametrize("loses_replay", [False, True])
def test_steps_with_lost_replies_are_replayed_once(phone, monkeypatch, loses_replay):
    send_request = ShardClient.send_request
    lost_indexes = []

    async def lose_receipts(*arguments, **options):
        reply = await send_request(*arguments, **options)
        index = reply.receipt.step_index if isinstance(reply, StepReply) and reply.receipt else None
        if index in (0, 2, 3) and (loses_replay or index not in lost_indexes):
            lost_indexes.append(index)
            raise ShardUnreachableError("the reply was lost")
        return reply

    monkeypatch.setattr(ShardClient, "send_request", lose_receipts)
    result = phone.train(create_messages(60), {"pipeline_depth": 1})
    uncovered_indexes = set(range(result.planned_step_count)) - set(phone.list_covered_step_indexes())
    assert uncovered_indexes == ({0, 2, 3} if loses_replay else set())
    assert sorted(lost_indexes) == sorted([0, 2, 3] * (1 + loses_replay))
    assert_acknowledged_updates_are_saved(phone)


def test_update_that_arrives_during_the_next_session_is_saved_once(phone, monkeypatch):
    send_request = ShardClient.send_request
    delayed_updates = []

    async def crash_during_update(client, url, path, message, *arguments, **options):
        if update := getattr(message, "update", None):
            delayed_updates.extend([update] * 2)
            raise SimulatedCrashError
        return await send_request(client, url, path, message, *arguments, **options)

    async def deliver_update_after_join(client, url, path, *arguments, **options):
        while path == "admit" and delayed_updates:
            update = delayed_updates.pop()
            reply = await send_request(client, url, "update", update, UpdateReply, token=options["token"])
            assert reply.receipt.attempt_id == update.update_id
        return await send_request(client, url, path, *arguments, **options)

    monkeypatch.setattr(ShardClient, "send_request", crash_during_update)
    with pytest.raises(SimulatedCrashError):
        phone.train(["hello there"], {"pipeline_depth": 1}, max_epochs=1)
    monkeypatch.setattr(ShardClient, "send_request", deliver_update_after_join)
    assert phone.train(None).is_finished
    assert phone.list_covered_step_indexes() == list(range(EPOCH_COUNT))
    assert_acknowledged_updates_are_saved(phone)


def test_update_of_a_step_that_a_delayed_attempt_saved_with_more_text_is_dropped(phone, monkeypatch):
    crash_session(phone, ["keep this", "delete that one"], StepStage.COMMITTED)
    send_request = ShardClient.send_request

    async def join_before_commit(client, url, path, *arguments, **options):
        reply = await send_request(client, url, path, *arguments, **options)
        return replace(reply, saved_steps=()) if path == "join" else reply

    with monkeypatch.context() as patch:
        patch.setattr(ShardClient, "send_request", join_before_commit)
        assert phone.train(["keep this"], max_epochs=1).acknowledged_step_count == 1
    codes = {event.code for event in phone.read_events(RefusalEvent) if event.request == "update"}
    assert codes == {"step_conflict"}
    assert phone.train(None).is_finished
    assert phone.list_covered_step_indexes() == list(range(1, EPOCH_COUNT))
    assert_acknowledged_updates_are_saved(phone)


def test_refused_update_is_dropped_and_the_session_continues(phone, monkeypatch):
    send_request = ShardClient.send_request

    async def corrupt_update(client, url, path, message, *arguments, **options):
        if path == "update":
            message = replace(message, gradient_frame=b"malformed")
        elif getattr(message, "update", None):
            message = replace(message, update=replace(message.update, gradient_frame=b"malformed"))
        return await send_request(client, url, path, message, *arguments, **options)

    monkeypatch.setattr(ShardClient, "send_request", corrupt_update)
    assert phone.train(create_messages(60)).is_finished
    assert_each_step_is_sent_once(phone)
    assert not phone.list_phone_updates()


def test_sessions_that_are_stopped_after_one_step_finish(phone):
    for _ in range(100):
        stop_event = threading.Event()
        hooks = PhoneHooks(
            observe_stage=lambda stage, event=stop_event: stage is StepStage.COMMITTED and event.set()
        )
        if phone.train(create_messages(40), stop_event=stop_event, hooks=hooks).is_finished:
            break
    assert phone.train(None, max_bytes=0).is_finished
    assert_acknowledged_updates_are_saved(phone)


@pytest.mark.parametrize("stage", [StepStage.COMMITTED, StepStage.REFERENCE_STORED])
def test_session_after_a_crash_leaves_out_a_deleted_message(phone, stage):
    crash_session(phone, ["keep this", "delete that one"], stage)
    assert phone.list_trained_texts(["keep this"]) == {"keep this"}
    assert [step.sample_count for step in phone.list_saved_steps()] == [2, 1, 1]


def test_phone_whose_only_sent_batch_is_deleted_is_finished(phone):
    crash_session(phone, ["delete that one"])
    assert phone.train([]).is_finished
    assert_each_step_is_sent_once(phone)


def test_phone_at_its_privacy_limit_awaits_the_end_of_the_run(tmp_path):
    values = {
        "training.differential_privacy.epsilon": 4,
        "training.differential_privacy.max_phone_token_count": 400,
        "training.planned_token_count": 1,
        "training.round_timeout_seconds": 0.5,
    }
    with start_harness(tmp_path, values) as harness:
        phone = HarnessPhone(harness)
        crash_session(phone, create_messages(100))
        assert 2 * phone.list_saved_steps()[0].token_count > 400
        for _ in range(2):
            result = phone.train(None)
            assert result.is_finished and not result.is_run_closed
        harness.seal_run()
        assert phone.train(None).is_run_closed


def test_reference_is_deleted_after_the_last_epoch(phone):
    phone.train(["hello there"], max_epochs=EPOCH_COUNT - 1)
    (complete_id,) = phone.list_own_references()
    assert not phone.train(["hello there", "a new message"], max_epochs=1).is_finished
    assert complete_id not in phone.list_own_references()
    wait_until(lambda: phone.list_shard_references() == phone.list_own_references() != set())
