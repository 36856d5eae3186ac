"""Requests that a faulty phone could send, against a running shard."""

import numpy as np
import pytest

from splittune.codec.frames import AdapterKind, build_frame
from splittune.codec.half_precision import encode_half_precision
from splittune.codec.interface import Reference, TensorKind
from splittune.errors import RefusalCode, RefusalError, ShardUnreachableError
from splittune.ledger.records import RunState, Stream
from splittune.phone.client.transport import Connection, Link, create_client_context
from splittune.protocol import messages
from splittune.run.certificates import create_authority
from tests.cluster_harness import start_harness
from tests.end_to_end.manual_phone import SHAPE, TOKEN_COUNT, ManualPhone, assert_refused, build_offer
from tests.polling import wait_until


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    values = {
        "codec.name": "none",
        "shard.audit_fraction": 100,
        "shard.turn_timeout_seconds": 600,
        "training.pace_phones": False,
    }
    with start_harness(tmp_path_factory.mktemp("guards"), values, has_aggregator=False) as harness:
        yield harness


@pytest.fixture
def phone(harness):
    with ManualPhone(harness) as phone:
        yield phone


def test_each_endpoint_needs_its_own_credential(phone, harness):
    update = phone.build_update(0)
    assert_refused(RefusalCode.UNAUTHORIZED, phone.send_request, "admin", messages.AdminRequest("pause", ""))
    assert_refused(RefusalCode.MALFORMED, phone.join, enrolment_key=bytes(32))
    phone.admit()
    for token in ("", "00" * 16 + phone.token[32:], harness.run.bundle.enrolment_secret):
        phone.token = token
        assert_refused(RefusalCode.UNAUTHORIZED, phone.forward)
        assert_refused(RefusalCode.UNAUTHORIZED, phone.admit)
        assert_refused(RefusalCode.UNAUTHORIZED, phone.send_request, "extend", messages.Message())
        assert_refused(RefusalCode.UNAUTHORIZED, phone.send_update, update)
        assert_refused(RefusalCode.UNAUTHORIZED, phone.leave, messages.LeaveReason.FINISHED)
    assert_refused(RefusalCode.MALFORMED, phone.join)
    phone.token = "wrong secret"
    withdrawal = messages.WithdrawRequest(phone.enrolment_key)
    assert_refused(RefusalCode.UNAUTHORIZED, phone.send_request, "withdraw", withdrawal)
    assert_refused(RefusalCode.UNAUTHORIZED, phone.join, enrolment_key=bytes(32))


@pytest.mark.parametrize("path", ["discover", "forward/0011223344556677"])
@pytest.mark.parametrize("version", range(1, messages.PROTOCOL_VERSION))
def test_old_protocol_is_refused_with_a_code_that_stops_its_clients(phone, path, version):
    with pytest.raises(RefusalError, match=rf"unauthorized: .*protocol {version}.*upgrade the client"):
        phone.send_request(path, messages.Message(), prefix=f"/v{version}")


def test_phone_cannot_use_the_attempt_step_or_receipt_of_another(phone, harness):
    with ManualPhone(harness) as other:
        receipt = other.run_step().receipt
        other.admit(build_offer(1))
        phone.attempt_id = other.attempt_id

        assert_refused(RefusalCode.ATTEMPT_EXPIRED, phone.forward)
        assert_refused(RefusalCode.MALFORMED, phone.admit, last_receipt=receipt)
        assert phone.send_update(phone.build_update(0)).refusal.code is RefusalCode.MALFORMED


def test_unsigned_claims_cannot_halt_the_run(phone, harness):
    stamp = messages.VersionStamp(99, b"x", bytes(16))
    receipt = messages.Receipt(5, bytes(8), bytes(16))
    claims = {"highest_phone_version": stamp, "highest_shard_version": stamp, "last_receipt": receipt}
    for name, claim in claims.items():
        assert_refused(RefusalCode.MALFORMED, phone.admit, **{name: claim})
        assert_refused(RefusalCode.MALFORMED, phone.join, **{name: claim})
    reply = phone.run_step()
    # A signature of one stream is not valid in the other.
    assert_refused(RefusalCode.MALFORMED, phone.join, last_update_receipt=reply.receipt)
    assert_refused(RefusalCode.MALFORMED, phone.join, highest_phone_version=reply.shard_version)
    assert phone.send_update(phone.build_update(0, version_number=99)).receipt
    assert harness.ledger.read_status().state is RunState.OPEN


def test_phone_does_not_trust_another_authority(harness):
    connection = Connection(harness.shard_urls[0], create_client_context(create_authority()[0]), Link(), 30)
    with pytest.raises(ShardUnreachableError, match="unable to get local issuer certificate"):
        connection.post(
            f"{messages.PATH_PREFIX}/ping", b"", authorization="", timeout_seconds=30, max_reply_bytes=100
        )


@pytest.mark.parametrize(
    ("changes", "code"),
    [
        ({"sample_row_counts": []}, RefusalCode.MALFORMED),
        ({"sample_row_counts": [0]}, RefusalCode.MALFORMED),
        ({"sample_row_counts": [2**30]}, RefusalCode.TOO_LARGE),
        ({"sample_row_counts": [100] * 50}, RefusalCode.TOO_LARGE),
        ({"sample_row_counts": [1] * 40_000}, RefusalCode.TOO_LARGE),
        ({"epoch_index": 3}, RefusalCode.MALFORMED),
        ({"batch_id": b"../x"}, RefusalCode.MALFORMED),
    ],
)
def test_invalid_admission_is_refused(phone, changes, code):
    assert_refused(code, phone.admit, build_offer(**changes))


@pytest.mark.parametrize(
    ("frame", "code"),
    [
        (b"x", RefusalCode.MALFORMED),
        (bytes(20_000), RefusalCode.TOO_LARGE),
        (bytes(200_000), RefusalCode.TOO_LARGE),
        (build_frame(TensorKind.CUT_ACTIVATION, b"short"), RefusalCode.MALFORMED),
        (build_frame(TensorKind.CUT_ACTIVATION, b"\x7e" * (SHAPE[0] * 65)), RefusalCode.MALFORMED),
        (
            build_frame(TensorKind.CUT_ACTIVATION, b"", Reference((b"",), bytes(16))),
            RefusalCode.REFERENCE_MISMATCH,
        ),
    ],
    ids=["truncated", "oversized frame", "oversized body", "wrong shape", "not finite", "unknown reference"],
)
def test_invalid_frame_ends_the_attempt(phone, frame, code):
    phone.admit()
    assert_refused(code, phone.forward, frame)
    assert_refused(RefusalCode.ATTEMPT_EXPIRED, phone.forward)


def test_unknown_reference_is_answered_with_a_request_for_keyframes(phone):
    reply = phone.admit(build_offer(reference_version=2, reference_digest=bytes(16)))
    assert reply.grants[0].reference_version == 0


@pytest.mark.parametrize(
    "changes",
    [
        {"audit_rows": None},
        {"frame": b""},
        {"frame": build_frame(TensorKind.HEAD_GRADIENT, b"\x7e" * (SHAPE[0] * 65))},
    ],
    ids=["no audit rows", "no head gradient", "not finite"],
)
def test_invalid_backward_request_saves_nothing(phone, changes):
    assert_refused(RefusalCode.MALFORMED, phone.backward, phone.start_step(), **changes)
    assert not phone.list_saved_steps()


def test_invalid_phone_update_is_refused_and_its_step_continues(phone, harness):
    not_finite = b"\x7e" * (1 + 2 * harness.runtime.spec.phone_layout.value_count)
    phone.run_step(0)
    miscounted = phone.build_update(0, token_count=100 * TOKEN_COUNT)
    for update in (
        phone.build_update(0, gradient_frame=build_frame(AdapterKind.ADAPTER_GRADIENT, not_finite)),
        phone.build_update(0, gradient_frame=b"broken"),
        phone.build_update(0, token_count=0),
        phone.build_update(0, weighted_token_count=TOKEN_COUNT + 1),
        miscounted,
        phone.build_update(0, 0),
        phone.build_update(0, 7),
    ):
        reply = phone.backward(phone.start_step(1), update=update)
        assert reply.receipt.step_index == 1
        expected_code = RefusalCode.STEP_CONFLICT if update is miscounted else RefusalCode.MALFORMED
        assert (reply.update.receipt, reply.update.refusal.code) == (None, expected_code)
    assert harness.ledger.find_phone_update(phone.phone_id, 0) is None


def test_activation_outside_the_error_bound_fails_the_audit(phone, harness):
    assert_refused(RefusalCode.AUDIT_FAILED, phone.backward, phone.start_step(), audit_scale=1.3)
    assert not phone.list_saved_steps()
    wait_until(lambda: harness.read_metrics(0)[-1]["audit_violations_total"] == 1)
    assert phone.backward(phone.start_step(), audit_scale=1.2).receipt.step_index == 0


def test_oversized_updates_are_clipped_in_both_streams(phone, harness):
    frame = build_frame(TensorKind.HEAD_GRADIENT, encode_half_precision(1e12 * phone.activation.numpy()))
    assert phone.backward(phone.start_step(), frame=frame).receipt
    assert phone.send_update(phone.build_update(0, gradient_value=1e30)).receipt

    for stream in Stream:
        group_ids = [group.group_id for group in harness.ledger.peek_backlog().groups[stream]]
        max_norm = max(map(np.linalg.norm, harness.ledger.peek_gradient_sums(group_ids).values()))
        clip_norm = getattr(harness.run.bundle.manifest.clip_norms, stream.value)
        assert max_norm <= 1.01 * clip_norm * TOKEN_COUNT**0.5
