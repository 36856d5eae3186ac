"""Requests after which shards delete a phone's references."""

import shutil

import pytest

from splittune.errors import RefusalCode
from splittune.protocol.messages import LeaveReason, Message, WithdrawRequest
from tests.cluster_harness import list_files, start_harness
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
    """A phone on shard 0, for which both shards have a file of each batch."""
    with ManualPhone(harness) as phone:
        for shard_index in range(2):
            directory = get_reference_directory(phone, shard_index)
            directory.mkdir()
            for batch_id in BATCH_IDS:
                (directory / f"{batch_id.hex()}.ref").write_bytes(b"reference")
        yield phone


def get_reference_directory(phone, shard_index):
    return phone.harness.get_shard_directory(shard_index) / "references" / phone.phone_id.hex()


def list_batch_ids(phone, shard_index):
    return [bytes.fromhex(path.stem) for path in list_files(get_reference_directory(phone, shard_index))]


def test_dropped_batches_are_deleted(phone):
    phone.admit(dropped_batch_ids=(BATCH_IDS[0],))
    assert list_batch_ids(phone, 0) == BATCH_IDS[1:]
    phone.leave(LeaveReason.SESSION_ENDED, dropped_batch_ids=(BATCH_IDS[1],))
    assert list_batch_ids(phone, 0) == BATCH_IDS[2:]


def test_finished_phone_is_deleted(phone):
    phone.leave(LeaveReason.FINISHED)
    assert list_batch_ids(phone, 0) == []


def test_finished_phone_is_deleted_on_a_shard_that_it_does_not_name(phone):
    phone.leave(LeaveReason.FINISHED)
    wait_until(lambda: not list_batch_ids(phone, 1))


def test_finished_phone_is_deleted_from_a_restored_disk(phone, harness, tmp_path):
    directory = harness.get_shard_directory(1)
    harness.stop_shard(1)
    shutil.copytree(directory, tmp_path / "backup")
    harness.start_shard(1)
    harness.wait_for_shards(2)
    with ManualPhone(harness, harness.shard_urls[1]) as moved_phone:
        moved_phone.token = phone.token
        moved_phone.leave(LeaveReason.FINISHED)
    harness.stop_shard(1)
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "backup", directory)
    assert list_batch_ids(phone, 1) == BATCH_IDS

    harness.start_shard(1)
    harness.wait_for_shards(2)
    wait_until(lambda: not list_batch_ids(phone, 1))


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
    wait_until(lambda: not list_batch_ids(phone, 0) and not list_batch_ids(phone, 1))


def test_only_the_former_shard_deletes_a_phone_that_has_moved(phone):
    phone.leave(LeaveReason.SESSION_ENDED, former_shard_ids=("shard-1",))

    wait_until(lambda: not list_batch_ids(phone, 1))
    phone.join()
    assert list_batch_ids(phone, 0) == BATCH_IDS


def test_every_shard_deletes_and_refuses_a_phone_that_withdraws(phone, harness):
    credential = phone.token
    phone.token = harness.run.bundle.enrolment_secret
    phone.send_request("withdraw", WithdrawRequest(phone.enrolment_key, harness.run.bundle.run_id), Message)
    phone.token = credential

    wait_until(lambda: not list_batch_ids(phone, 0) and not list_batch_ids(phone, 1))
    assert_refused(RefusalCode.UNAUTHORIZED, phone.admit)
    phone.token = harness.run.bundle.enrolment_secret
    assert_refused(RefusalCode.UNAUTHORIZED, phone.join, enrolment_key=phone.enrolment_key)


def test_former_shards_add_no_revocation(phone, harness):
    start_index = len(harness.ledger.list_revocations())
    shard_ids = tuple(f"shard-{index}" for index in range(1, 100))
    phone.leave(LeaveReason.SESSION_ENDED, former_shard_ids=shard_ids)
    assert not harness.ledger.list_revocations(start_index)


def test_restart_applies_only_the_orders_that_the_shard_has_missed(phone, harness):
    with ManualPhone(harness) as other_phone:
        harness.ledger.delete_phone_references(phone.phone_id)
        wait_until(lambda: not list_batch_ids(phone, 1))
        harness.stop_shard(1)
        for owner in (phone, other_phone):
            get_reference_directory(owner, 1).mkdir()
            (get_reference_directory(owner, 1) / f"{BATCH_IDS[0].hex()}.ref").write_bytes(b"reference")
        harness.ledger.delete_phone_references(other_phone.phone_id)

        harness.start_shard(1)
        wait_until(lambda: not list_batch_ids(other_phone, 1))
        harness.stop_shard(1)
        harness.start_shard(1)
        harness.wait_for_shards(2)
        assert list_batch_ids(phone, 1) == BATCH_IDS[:1]


def test_shard_deletes_the_references_of_another_run(tmp_path):
    with start_harness(tmp_path / "first", {"codec.name": "none"}, has_aggregator=False) as first:
        first.stop_shard(0)
    path = first.get_shard_directory(0) / "references" / bytes(16).hex() / f"{BATCH_IDS[0].hex()}.ref"
    path.parent.mkdir()
    path.write_bytes(b"reference")
    with start_harness(tmp_path / "second", {"codec.name": "none"}, has_aggregator=False) as second:
        second.stop_shard(0)
        second.start_shard(0, None, "--state-dir", first.get_shard_directory(0))
        second.wait_for_shards(1)
        wait_until(lambda: not list_files(path.parents[1]), timeout_seconds=30)
