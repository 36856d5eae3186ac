"""Sessions after crashes, lost replies, damaged files and unusable networks."""

import asyncio
import copy
import itertools
import time

import msgspec
import pytest

from splittune.errors import CertificateError, RefusalError, ShardUnreachableError
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.client.transport import Connection, create_client_context
from splittune.phone.history import (
    CommitEvent,
    FailureEvent,
    JoinEvent,
    PhoneReceiptEvent,
    ReceiptEvent,
    RefusalEvent,
)
from splittune.phone.session.trainer import train_phone
from splittune.phone.state.files import DATABASE_FILE_NAME, MARKER_FILE_NAME
from splittune.phone.step.plan import StepPlan
from splittune.protocol.messages import StepReply, StepStage
from splittune.report.records import find_record_files
from splittune.run.certificates import create_authority
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import (
    EPOCH_COUNT,
    HarnessPhone,
    SimulatedCrashError,
    assert_run_verifies,
    create_crash_hooks,
)

LOST_RECEIPT_COUNT = 2
OFFLINE_TIMEOUT_SECONDS = 3.0


@pytest.fixture
def only_phone(tmp_path):
    """A phone in its own run, where no round of other tests' updates can split its summed gradient."""
    with start_harness(tmp_path, {"training.epochs": EPOCH_COUNT}) as harness:
        yield HarnessPhone(harness)


def test_tiny_phone_uses_one_connection_and_one_phone_update(only_phone, monkeypatch):
    post = Connection.post
    requests = []

    def record_request(connection, path, body, **options):
        requests.append((connection, path.split("/")[3]))
        return post(connection, path, body, **options)

    monkeypatch.setattr(Connection, "post", record_request)
    monkeypatch.setattr("splittune.phone.client.shard_client.LIVENESS_INTERVAL_SECONDS", 600)
    only_phone.train(["hello"])
    assert len({connection for connection, _ in requests}) == 1
    names = [name for _, name in requests if name not in ("join", "backward")]
    assert names == [*["admit", "forward"] * EPOCH_COUNT, "leave"]
    assert (len(only_phone.list_phone_updates()), only_phone.list_covered_step_indexes()) == (1, [0, 1, 2])


def test_crash_between_the_two_updates_saves_the_shard_update_once(phone):
    with pytest.raises(SimulatedCrashError):
        phone.train(["hello"], hooks=create_crash_hooks(StepStage.COMMITTED))
    assert (len(phone.list_saved_steps()), phone.list_phone_updates()) == (1, [])
    assert phone.train(None).acknowledged_step_count == EPOCH_COUNT
    assert [event.epoch_index for event in phone.read_events(CommitEvent)] == [0, 0, 1, 2]
    assert phone.list_covered_step_indexes() == [0, 1, 2]


def test_lost_receipts_of_concurrent_steps_are_recovered_and_each_step_is_replayed_once(phone, monkeypatch):
    send_request = ShardClient.send_request
    all_saved = asyncio.Barrier(LOST_RECEIPT_COUNT)
    lost_indexes = set(range(LOST_RECEIPT_COUNT))

    async def lose_first_receipts(*arguments, **options):
        reply = await send_request(*arguments, **options)
        if isinstance(reply, StepReply) and reply.receipt and reply.receipt.step_index in lost_indexes:
            lost_indexes.remove(reply.receipt.step_index)
            await all_saved.wait()
            raise ShardUnreachableError("the reply was lost")
        return reply

    monkeypatch.setattr(ShardClient, "send_request", lose_first_receipts)
    result = phone.train(create_messages(100))
    saved = sorted((step.step_index, step.attempt_id.hex()) for step in phone.list_saved_steps())
    assert len(saved) == result.planned_step_count
    assert sorted((event.step_index, event.attempt_id) for event in phone.read_events(ReceiptEvent)) == saved
    commit_indexes = [event.step_index for event in phone.read_events(CommitEvent)]
    assert sum(index < LOST_RECEIPT_COUNT for index in commit_indexes) == 2 * LOST_RECEIPT_COUNT
    assert phone.list_covered_step_indexes() == list(range(len(saved)))
    assert_run_verifies(phone.harness)


def test_phone_reports_an_interrupted_step_until_it_has_another_grant(phone, monkeypatch):
    send_request = ShardClient.send_request
    reported_counts = []

    async def lose_first_upload(client, url, path, message, *arguments, **options):
        if path.startswith("forward") and len(reported_counts) == 1:
            raise ShardUnreachableError("the request was lost")
        reply = await send_request(client, url, path, message, *arguments, **options)
        if path == "admit":
            reported_counts.append(message.interrupted_step_count)
        return reply

    monkeypatch.setattr(ShardClient, "send_request", lose_first_upload)
    phone.train(["hello"])
    assert reported_counts == [0, 1, 0, 0]


def test_phone_update_whose_reply_is_lost_is_saved_once(only_phone, monkeypatch):
    send_request = ShardClient.send_request
    leave_numbers = itertools.count()

    async def lose_first_leave_reply(client, url, path, *arguments, **options):
        reply = await send_request(client, url, path, *arguments, **options)
        if path == "leave" and next(leave_numbers) == 0:
            raise ShardUnreachableError("the reply was lost")
        return reply

    monkeypatch.setattr(ShardClient, "send_request", lose_first_leave_reply)
    only_phone.train(["hello"])
    (update,) = only_phone.list_phone_updates()
    (receipt,) = only_phone.read_events(PhoneReceiptEvent)
    assert receipt.update_id == update.attempt_id.hex()


def test_step_that_join_did_not_list_is_found_after_its_conflict(phone):
    with pytest.raises(SimulatedCrashError):
        phone.train(["hello"], hooks=create_crash_hooks(StepStage.COMMITTED))
    # As if the shard had committed step 0 only after the phone's next session.
    with phone.edit_state() as state:
        state.run.progress.next_step_index = state.run.progress.first_unconfirmed_index = 1
        for batch in state.run.batches.values():
            batch.sent_step_index = 1
    assert phone.train(None).acknowledged_step_count == len(phone.list_saved_steps()) == EPOCH_COUNT
    assert "step_conflict" in {event.code for event in phone.read_events(RefusalEvent)}


def test_join_lists_a_late_commit_below_the_index_of_the_batchs_first_request(phone, monkeypatch):
    """A closed run's list is final, so a batch that it omits would be trained again in the next run."""
    take_steps = StepPlan.take_steps
    with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
        # As if step 0 of another batch were in flight.
        patch.setattr(
            StepPlan,
            "take_steps",
            lambda *arguments: [step._replace(step_index=1) for step in take_steps(*arguments)],
        )
        phone.train(["hello"], hooks=create_crash_hooks(StepStage.BEFORE_COMMIT))
    with pytest.raises(SimulatedCrashError):
        phone.train(None, hooks=create_crash_hooks(StepStage.COMMITTED))
    # As if the shard had committed step 0 only after a `join` that listed the other batch's step 1.
    with phone.edit_state() as state:
        state.run.progress.next_step_index = state.run.progress.first_unconfirmed_index = 2
    assert phone.train(None, max_epochs=0).acknowledged_step_count == 1


@pytest.mark.parametrize("has_valid_checksum", [False, True])
def test_flipped_bit_in_the_stored_receipt_costs_no_step(phone, has_valid_checksum):
    phone.train(["hello"], max_epochs=1)
    with phone.edit_state() as state:
        progress = state.run.progress
        signature = progress.last_receipt.signature
        corrupt_signature = bytes([signature[0] ^ 1]) + signature[1:]
        if has_valid_checksum:
            # As after the import of a damaged file of format 1.
            progress.last_receipt = msgspec.structs.replace(
                progress.last_receipt, signature=corrupt_signature
            )
    path = phone.directory / DATABASE_FILE_NAME
    assert (signature in path.read_bytes()) != has_valid_checksum
    path.write_bytes(path.read_bytes().replace(signature, corrupt_signature))
    assert phone.train(None).is_finished
    assert len(phone.read_events(CommitEvent)) == len(phone.list_saved_steps()) == EPOCH_COUNT


def test_phone_that_lost_both_copies_of_its_identity_starts_as_a_new_phone(phone):
    phone.train(["hello"], max_epochs=2)
    for name in (DATABASE_FILE_NAME, MARKER_FILE_NAME):
        (phone.directory / name).unlink()
    assert phone.train(["other", "messages"]).is_finished
    assert len({event.phone_id for event in phone.read_events(JoinEvent)}) == 2
    assert [step.sample_count for step in phone.list_saved_steps()] == [2] * EPOCH_COUNT
    assert len(list(find_record_files([phone.directory]))) == 2
    assert_run_verifies(phone.harness)


def test_revoked_phone_gets_an_error_that_is_not_retryable(phone):
    phone.train(["hello"], max_epochs=1)
    phone.harness.ledger.revoke_phone(phone.phone_id)
    with pytest.raises(RefusalError, match="unauthorized") as error:
        phone.train(None)
    assert not error.value.is_retryable


def test_foreign_certificate_is_reported_after_one_request_as_temporary(phone):
    runtime = copy.copy(phone.harness.runtime)
    runtime.ssl_context = create_client_context(create_authority()[0])
    with pytest.raises(CertificateError, match="the run was replaced") as error:
        train_phone(runtime, ["hello"], phone.directory)
    assert error.value.is_retryable
    assert len(phone.read_events(FailureEvent)) == 1


def train_with_failures(phone, monkeypatch, fails_forward):
    """Answer a `forward` request as a proxy without a backend does, whenever `fails_forward()` is true."""
    post = Connection.post

    def post_or_fail(connection, path, body, **options):
        if "/forward/" in path and fails_forward():
            return 502, b"Bad Gateway"
        return post(connection, path, body, **options)

    monkeypatch.setattr(Connection, "post", post_or_fail)
    return phone.train(["hello"], {"offline_timeout_seconds": OFFLINE_TIMEOUT_SECONDS})


def test_phone_stops_if_a_request_keeps_failing_while_others_succeed(phone, monkeypatch):
    failure_numbers = itertools.count()
    with pytest.raises(ShardUnreachableError, match="offline_timeout_seconds=3: HTTP status 502") as error:
        train_with_failures(phone, monkeypatch, lambda: next(failure_numbers) < 20)
    assert error.value.is_retryable


def test_first_failure_after_a_long_pause_is_retried(phone, monkeypatch):
    pause_seconds = [OFFLINE_TIMEOUT_SECONDS + 0.1]

    def fail_once():
        if pause_seconds:
            time.sleep(pause_seconds.pop())
            raise ShardUnreachableError("connection refused")
        return False

    assert train_with_failures(phone, monkeypatch, fail_once).is_finished
