"""Exactly-once updates of both streams, and the version that each pass uses."""

import pytest
import torch

from splittune.codec.frames import build_frame, open_frame
from splittune.codec.half_precision import decode_half_precision, encode_half_precision
from splittune.codec.interface import TensorKind
from splittune.errors import RefusalCode
from splittune.ledger.records import Stream
from splittune.model.batch import BatchLayout
from splittune.model.parts import ShardModel
from splittune.protocol.messages import LeaveReason
from tests.cluster_harness import start_harness
from tests.end_to_end.manual_phone import ROW_COUNTS, SHAPE, TOKEN_COUNT, ManualPhone, assert_refused
from tests.polling import wait_until


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    values = {
        "codec.name": "none",
        "compute.precision": "float32",
        "training.round_token_count": TOKEN_COUNT,
        "training.learning_rate": 0.1,
        "training.pace_phones": False,
    }
    with start_harness(tmp_path_factory.mktemp("streams"), values) as harness:
        yield harness


@pytest.fixture
def phone(harness):
    with ManualPhone(harness) as phone:
        yield phone


def wait_for_rounds(phone):
    """Return the shard stream's version, once it includes every update and the shard has read it."""
    ledger = phone.harness.ledger
    wait_until(lambda: ledger.read_status().unclaimed_token_count == 0)
    phone.join()
    return ledger.read_version(Stream.SHARD)


def decode_frame(frame, kind):
    return torch.from_numpy(decode_half_precision(open_frame(frame, kind)[1], *SHAPE))


def test_retry_of_a_saved_step_gets_the_original_receipt_and_a_cut_gradient(phone):
    receipt = phone.run_step().receipt
    retry = phone.run_step()

    assert retry.receipt == receipt
    assert receipt.attempt_id != phone.attempt_id
    assert decode_frame(retry.frame, TensorKind.CUT_GRADIENT).any()
    assert [step.attempt_id for step in phone.list_saved_steps()] == [receipt.attempt_id]
    assert phone.send_update(phone.build_update(0)).receipt


def test_steps_are_saved_in_any_order_and_with_gaps(phone):
    first_reply = phone.start_step(0)
    first_attempt_id = phone.attempt_id
    receipts = {index: phone.run_step(index).receipt for index in (7, 2)}
    phone.attempt_id = first_attempt_id
    receipts[0] = phone.backward(first_reply).receipt

    for first_index, expected_indexes in {0: [0, 2, 7], 1: [2, 7], 8: []}.items():
        saved_steps = phone.join(first_step_index=first_index, last_receipt=receipts[2]).saved_steps
        assert [step.receipt for step in saved_steps] == [receipts[index] for index in expected_indexes]


def test_batch_is_saved_once_in_each_epoch(phone):
    batch_id = bytes(range(16))
    for epoch_index in range(3):
        phone.run_step(epoch_index, batch_id=batch_id, epoch_index=epoch_index)
    for step_index in range(3, 9):
        changes = {"batch_id": batch_id, "epoch_index": step_index % 3}
        assert_refused(RefusalCode.STEP_CONFLICT, phone.run_step, step_index, **changes)

    assert len(phone.list_saved_steps()) == 3


def test_saved_step_index_acknowledges_no_other_batch(phone):
    phone.run_step(0)
    assert_refused(RefusalCode.STEP_CONFLICT, phone.run_step, 0, batch_id=bytes(range(16)))


def test_step_is_covered_by_one_phone_update_whichever_request_carries_it(phone, harness):
    phone.run_step(0)
    phone.run_step(1)
    update = phone.build_update(0, 1)
    receipt = phone.backward(phone.start_step(2), update=update).update.receipt

    assert (receipt.step_index, receipt.attempt_id) == (0, update.update_id)
    assert phone.send_update(update).receipt == receipt
    assert phone.leave(LeaveReason.SESSION_ENDED, update=update).receipt == receipt
    assert phone.send_update(phone.build_update(0, 1)).receipt == receipt
    assert phone.send_update(phone.build_update(1, 2)).refusal.code is RefusalCode.STEP_CONFLICT
    saved_steps = phone.join(last_update_receipt=receipt).saved_steps
    assert [step.receipt.step_index for step in saved_steps] == [0, 1, 2]
    records = [item for item in harness.ledger.iterate_phone_updates() if item.phone_id == phone.phone_id]
    assert [record.token_count for record in records] == [2 * TOKEN_COUNT]


@pytest.mark.parametrize("round_count", [0, 6])
def test_gradient_pass_uses_the_newest_version_and_corrects_the_head_gradient(phone, harness, round_count):
    first_version = wait_for_rounds(phone)
    forward_reply = phone.start_step()
    with ManualPhone(harness) as other:
        for step_index in range(round_count):
            # A random head gradient has an arbitrary loss, which would lower the step's weight.
            other_reply = other.start_step(step_index)
            gradient = -0.01 * decode_frame(other_reply.frame, TensorKind.FINAL_HIDDEN).numpy()
            frame = build_frame(TensorKind.HEAD_GRADIENT, encode_half_precision(gradient))
            assert other.backward(other_reply, frame=frame).weighted_token_count == TOKEN_COUNT
            wait_for_rounds(other)
    version = wait_for_rounds(phone)

    reply = phone.backward(forward_reply)

    assert version.number == first_version.number + round_count
    assert (reply.shard_version.number, reply.shard_version.digest) == (version.number, version.digest)
    model = ShardModel(harness.run.bundle.inspect_model(), harness.settings.compute)
    sent_hidden = decode_frame(forward_reply.frame, TensorKind.FINAL_HIDDEN)
    actual = decode_frame(reply.frame, TensorKind.CUT_GRADIENT)

    def compute_error(weights, is_corrected):
        shard_pass = model.forward(phone.activation, BatchLayout(tuple(ROW_COUNTS)), torch.tensor(weights))
        correction = model.head.compute_expected_rows(shard_pass.output) - model.head.compute_expected_rows(
            sent_hidden
        )
        correction[0] *= len(ROW_COUNTS)
        expected = shard_pass.backward(phone.activation / 10 + is_corrected * correction)[0]
        return (actual - expected).norm() / expected.norm()

    assert compute_error(version.weights, is_corrected=True) < 0.002
    if round_count:
        assert compute_error(version.weights, is_corrected=False) > 0.01
        assert compute_error(first_version.weights, is_corrected=True) > 0.01
