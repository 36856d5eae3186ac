"""Requests after which shards delete a phone's references."""

import contextlib

import pytest

from splittune.errors import RefusalCode
from splittune.protocol.messages import LeaveReason, Message, WithdrawRequest
from splittune.run.reference_sweep import CURSOR_NAME
from tests.cluster_harness import (
    get_reference_directory,
    list_files,
    list_reference_files,
    start_harness,
    write_reference_file,
)
from tests.end_to_end.manual_phone import TOKEN_COUNT, ManualPhone, assert_refused
from tests.polling import wait_until

BATCH_IDS = [bytes([index]) * 16 for index in range(1, 4)]


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    directory = tmp_path_factory.mktemp("deletion")
    with start_harness(directory, {"codec.name": "none"}, shard_count=2, has_aggregator=False) as harness:
        yield harness


@pytest.fixture
def phone(harness):
    """A phone on shard 0, with a file of each batch."""
    with ManualPhone(harness) as phone:
        write_references(phone, BATCH_IDS)
        yield phone


def write_references(phone, batch_ids):
    for batch_id in batch_ids:
        write_reference_file(phone.harness.run, phone.phone_id, phone.harness.ledger.run_id, batch_id)


def list_batch_ids(phone):
    return [bytes.fromhex(path.stem)[16:] for path in list_reference_files(phone.harness.run, phone.phone_id)]


def test_dropped_batches_are_deleted(phone):
    phone.admit(dropped_batch_ids=(BATCH_IDS[0],))
    assert list_batch_ids(phone) == BATCH_IDS[1:]
    phone.leave(LeaveReason.SESSION_ENDED, dropped_batch_ids=(BATCH_IDS[1],))
    assert list_batch_ids(phone) == BATCH_IDS[2:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger does not list deleted batches")
def test_dropped_batch_is_deleted_again_from_an_old_disk(phone, harness):
    phone.leave(LeaveReason.SESSION_ENDED, dropped_batch_ids=(BATCH_IDS[0],))
    write_references(phone, BATCH_IDS)
    # The deletion of a reference of an unknown run shows that a sweep has listed the others.
    write_reference_file(harness.run, bytes(16), bytes(16), BATCH_IDS[0])
    wait_until(lambda: not list_reference_files(harness.run, bytes(16)))
    assert list_batch_ids(phone) == BATCH_IDS[1:]


def test_finished_phone_is_deleted(phone):
    phone.leave(LeaveReason.FINISHED)
    assert list_batch_ids(phone) == []


def test_finished_phone_is_deleted_again_after_a_late_upload_or_an_old_disk(phone):
    phone.leave(LeaveReason.FINISHED)
    write_references(phone, BATCH_IDS)
    wait_until(lambda: not list_batch_ids(phone))


@pytest.mark.parametrize("is_plan_cancelled", [False, True])
def test_finished_phone_is_deleted_without_its_leave_request(phone, harness, is_plan_cancelled):
    epoch_count = harness.run.bundle.manifest.settings.training.epochs
    phone.join(planned_token_count=epoch_count * TOKEN_COUNT)
    for index in range(1 if is_plan_cancelled else epoch_count):
        phone.run_step(index, batch_id=BATCH_IDS[0], epoch_index=index)
    if is_plan_cancelled:
        phone.join(planned_token_count=TOKEN_COUNT)
    else:
        assert phone.send_update(phone.build_update(*range(epoch_count))).receipt
    wait_until(lambda: not list_batch_ids(phone))


def test_phone_that_withdraws_is_deleted_and_refused(phone, harness):
    credential = phone.token
    phone.token = harness.run.bundle.enrolment_secret
    phone.send_request("withdraw", WithdrawRequest(phone.enrolment_key), Message)
    phone.token = credential

    wait_until(lambda: not list_batch_ids(phone))
    assert_refused(RefusalCode.UNAUTHORIZED, phone.admit)
    phone.token = harness.run.bundle.enrolment_secret
    assert_refused(RefusalCode.UNAUTHORIZED, phone.join, enrolment_key=phone.enrolment_key)


def test_leader_deletes_without_any_shard_and_repeats_no_order(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none"}, has_aggregator=False) as harness:
        with ManualPhone(harness) as phone, ManualPhone(harness) as other_phone:
            harness.stop_shard(0)
        for owner in (phone, other_phone):
            write_references(owner, BATCH_IDS)
        harness.ledger.delete_phone_references(phone.phone_id)
        wait_until((get_reference_directory(harness.run) / CURSOR_NAME).exists)
        assert not list_batch_ids(phone)

        harness.stop_aggregator()
        write_references(phone, BATCH_IDS)
        with contextlib.closing(harness.run.open_ledger()) as ledger:
            ledger.delete_phone_references(other_phone.phone_id)
        harness.start_aggregator(commits_rounds=False)
        wait_until(lambda: not list_batch_ids(other_phone))
        assert list_batch_ids(phone) == BATCH_IDS


def test_shard_deletes_the_references_of_its_state_directory_that_no_sweep_reaches(tmp_path):
    with start_harness(tmp_path / "first", {"codec.name": "none"}, has_aggregator=False) as first:
        first.stop_shard(0)
    path = first.get_shard_directory(0) / "references" / bytes(16).hex() / f"{BATCH_IDS[0].hex()}.ref"
    path.parent.mkdir(parents=True)
    path.write_bytes(b"reference")
    with start_harness(tmp_path / "second", {"codec.name": "none"}, has_aggregator=False) as second:
        second.stop_shard(0)
        second.start_shard(0, None, "--state-dir", first.get_shard_directory(0))
        second.wait_for_shards(1)
        wait_until(lambda: not list_files(path.parents[1]), timeout_seconds=30)
