"""Which updates of both streams a group commit saves, deduplicates and refuses."""

import dataclasses

import numpy as np
import pytest

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.errors import (
    ConfigurationError,
    RefusalCode,
)
from splittune.ledger import submissions
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import RunState, StoredReceipt, Stream
from tests.ledger.fixtures import (
    PHONE_IDS,
    RUN_ID,
    TOKEN_COUNT,
    TRAINING,
    VALUE_COUNT,
    assert_applied_exactly_once,
    build_phone_receipt,
    build_phone_update,
    build_receipt,
    build_submission,
    build_update,
    ledger,  # noqa: F401
    open_new_run,
    propose_round,
    read_unclaimed_sum,
    store_settings,  # noqa: F401
)

# ruff: noqa: F811


def test_duplicate_gets_the_original_receipt_and_is_not_summed(ledger):
    first = build_update(0)
    other = build_update(1)
    assert ledger.commit_group("s0", [first, build_update(0, attempt_id=b"b")]) == [build_receipt()] * 2
    assert ledger.commit_group("s1", [build_update(0, attempt_id=b"c"), other]) == [build_receipt()] * 2
    assert ledger.commit_group("s1", [first]) == [build_receipt()]

    np.testing.assert_allclose(read_unclaimed_sum(ledger), first.gradient + other.gradient, atol=1e-6)
    assert [group.token_count for group in ledger.peek_backlog().groups[Stream.SHARD]] == [TOKEN_COUNT] * 2
    assert ledger.find_saved_step(PHONE_IDS[0], 0) == build_receipt()
    assert ledger.find_saved_step(PHONE_IDS[0], 1) is None


def test_steps_commit_in_any_order_and_are_listed_by_index(ledger):
    for step_index in (7, 2, 40, 3):
        assert ledger.commit_group("s", [build_update(0, step_index)]) == [build_receipt(step_index)]
    ledger.commit_group("s", [build_phone_update(0, (7, 3))])
    assert ledger.list_saved_steps(PHONE_IDS[0], 3, 2) == [
        build_receipt(3, phone_update_index=3),
        build_receipt(7, phone_update_index=3),
    ]
    assert [step.step_index for step in ledger.list_saved_steps(PHONE_IDS[0])] == [2, 3, 7, 40]


def test_batch_is_saved_once_in_each_epoch_and_in_no_further_epoch(ledger):
    def build_visit(step_index, epoch_index):
        return build_update(0, step_index, batch_id=b"batch", epoch_index=epoch_index)

    outcomes = ledger.commit_group("s", [build_visit(index, index // 2) for index in range(8)])
    outcomes += ledger.commit_group("s", [build_visit(8, 0), build_visit(0, 1), build_update(0, 0)])
    saved_indices = [index for index, outcome in enumerate(outcomes) if not isinstance(outcome, RefusalCode)]
    assert saved_indices == [0, 2, 4]
    assert [outcomes[index] for index in (1, 3, 5, 8, 9, 10)] == [RefusalCode.STEP_CONFLICT] * 6
    assert outcomes[6:8] == [RefusalCode.MALFORMED] * 2
    assert ledger.read_status().update_count == TRAINING.epochs


def test_step_is_covered_by_one_phone_update(ledger):
    ledger.commit_group("s", [build_update(0, index) for index in range(4)])
    first = build_phone_update(0, (2, 0))
    retry = build_phone_update(0, (0, 2), b"q")
    overlapping = build_phone_update(0, (1, 2))
    receipt = build_phone_receipt((0, 2))
    conflict = RefusalCode.STEP_CONFLICT
    assert ledger.commit_group("s", [first, retry, overlapping]) == [receipt, receipt, conflict]
    assert ledger.commit_group("s", [retry, overlapping]) == [receipt, conflict]

    np.testing.assert_array_equal(read_unclaimed_sum(ledger, Stream.PHONE), first.gradient)
    assert [ledger.find_phone_update(PHONE_IDS[0], index) for index in range(3)] == [receipt, None, receipt]
    stream = ledger.read_status().phone_stream
    assert (stream.update_count, stream.sample_count, stream.token_count) == (1, 20, 2 * TOKEN_COUNT)


def test_invalid_phone_updates_cover_nothing(ledger):
    ledger.commit_group("s", [build_update(0, 0), build_update(1, 1)])
    invalid = [
        build_phone_update(0, (0, 1)),
        build_phone_update(0, (0, 0)),
        build_phone_update(0, (), token_count=1),
        build_phone_update(0, gradient=np.zeros(VALUE_COUNT, np.float32)),
    ]
    assert ledger.commit_group("s", invalid) == [RefusalCode.MALFORMED] * len(invalid)
    miscounted = build_phone_update(0, token_count=TOKEN_COUNT + 1)
    assert ledger.commit_group("s", [miscounted]) == [RefusalCode.STEP_CONFLICT]
    assert ledger.commit_group("s", [build_phone_update()]) == [build_phone_receipt()]


def test_retry_after_a_crash_between_the_two_updates_saves_only_the_phone_update(ledger):
    original = build_update()
    ledger.commit_group("s", [original])
    outcomes = ledger.commit_group("s", [build_update(attempt_id=b"b"), build_phone_update()])
    assert outcomes == [build_receipt(), build_phone_receipt()]
    np.testing.assert_array_equal(read_unclaimed_sum(ledger), original.gradient)


def test_update_enters_its_round_once_with_its_recorded_weight(ledger):
    updates = [build_update(index, weight=weight) for index, weight in enumerate((1.0, 0.25, 0.0))]
    assert ledger.commit_group("s", updates) == [build_receipt()] * 3
    expected_sum = updates[0].gradient + 0.25 * updates[1].gradient
    np.testing.assert_array_equal(read_unclaimed_sum(ledger), expected_sum)
    ledger.commit_round(propose_round(ledger))

    assert [update.weight for update in ledger.iterate_updates()] == [1.0, 0.25, 0.0]
    (record,) = ledger.list_rounds(Stream.SHARD)
    assert (record.token_count, record.weighted_token_count) == (3 * TOKEN_COUNT, 1.25 * TOKEN_COUNT)
    assert_applied_exactly_once(ledger)


def test_large_stream_stores_16_bit_sums_and_accounts_for_their_rounding(ledger, monkeypatch):
    monkeypatch.setattr(submissions, "LARGE_STREAM_VALUE_COUNT", VALUE_COUNT)
    gradient = build_update().gradient * np.logspace(-30, 2, VALUE_COUNT, dtype=np.float32)
    ledger.commit_group("s", [build_update(gradient=gradient)])
    stored = read_unclaimed_sum(ledger)
    np.testing.assert_allclose(stored, gradient, rtol=2**-8)
    assert np.abs(stored - gradient).max() > 0.01
    assert not (stored.view(np.uint32) & 0xFFFF).any()
    ledger.commit_round(propose_round(ledger))
    assert_applied_exactly_once(ledger)


@pytest.mark.parametrize(
    ("change_run", "expected_code"),
    [
        (lambda ledger: ledger.set_run_state(RunState.DRAINING), RefusalCode.RUN_CLOSED),
        (lambda ledger: ledger.halt_run("test"), RefusalCode.LEDGER_ROLLBACK),
        (lambda ledger: ledger.revoke_phone(PHONE_IDS[0]), RefusalCode.UNAUTHORIZED),
    ],
)
def test_duplicate_is_checked_before_any_refusal(ledger, change_run, expected_code):
    ledger.commit_group("s", [build_update(0, 0), build_update(0, 1), build_phone_update(0, (1,))])
    change_run(ledger)
    duplicates = [build_update(attempt_id=b"b"), build_phone_update(0, (1,), b"q")]
    outcomes = ledger.commit_group("s", [*duplicates, build_update(0, 2), build_phone_update(0, (0,))])
    assert outcomes == [build_receipt(), build_phone_receipt((1,)), expected_code, expected_code]
    status = ledger.read_status()
    assert (status.update_count, status.phone_stream.update_count) == (2, 1)


def test_paused_run_refuses_new_steps_and_accepts_the_phone_updates_of_saved_ones(ledger):
    ledger.commit_group("s", [build_update()])
    ledger.set_run_state(RunState.PAUSED)
    outcomes = ledger.commit_group("s", [build_update(0, 0, b"b"), build_update(0, 1), build_phone_update()])
    assert outcomes == [build_receipt(), RefusalCode.RUN_PAUSED, build_phone_receipt()]


@pytest.mark.parametrize(
    "overrides",
    [
        {"gradient": np.full(VALUE_COUNT, np.nan, np.float32)},
        {"gradient": np.full(VALUE_COUNT, 3e38, np.float32)},
        {"gradient": np.zeros(VALUE_COUNT + 1, np.float32)},
        {"loss_sum": float("nan")},
        {"weight": float("nan")},
        {"weight": 1.5},
        {"token_count": 0},
        {"epoch_index": 2**63},
        {"step_index": 2**63},
        {"attempt_id": bytes(9)},
        {"batch_id": bytes(17)},
    ],
)
def test_malformed_update_does_not_affect_its_group(ledger, overrides):
    valid = build_update(1)
    malformed = dataclasses.replace(build_update(0), **overrides)
    assert ledger.commit_group("s", [malformed]) == [RefusalCode.MALFORMED]
    assert ledger.commit_group("s", [malformed, valid]) == [RefusalCode.MALFORMED, build_receipt()]
    np.testing.assert_array_equal(read_unclaimed_sum(ledger), valid.gradient)


@pytest.mark.parametrize(
    ("update", "expected_reason"),
    [
        (build_update(0, 1, phone_id=b"unknown", held_receipt=build_receipt()), "receipt for step 0"),
        (build_update(0, 2, held_receipt=build_receipt(1)), "receipt for step 1"),
        (build_update(0, 1, held_receipt=build_receipt(0, b"lost")), "receipt for step 0"),
        (build_update(0, 1, version_number=1), "shard version 1"),
        (build_phone_update(version_number=1), "phone version 1"),
    ],
)
def test_evidence_of_a_lost_write_halts_the_run(ledger, update, expected_reason):
    ledger.commit_group("s", [build_update()])
    outcomes = ledger.commit_group("s", [build_update(1), update, build_update()])
    assert outcomes == [RefusalCode.LEDGER_ROLLBACK, RefusalCode.LEDGER_ROLLBACK, build_receipt()]
    status = ledger.read_status()
    assert (status.state, status.update_count) == (RunState.HALTED, 1)
    assert expected_reason in status.halt_reason
    assert not ledger.commit_round(propose_round(ledger))
    with pytest.raises(ConfigurationError, match="halted"):
        ledger.set_run_state(RunState.OPEN)


def test_update_of_a_phone_that_has_not_joined_the_run_is_refused_and_halts_nothing(ledger):
    updates = [build_update(phone_id=b"other"), build_phone_update(phone_id=b"other"), build_update()]
    assert ledger.commit_group("s", updates) == [*[RefusalCode.UNAUTHORIZED] * 2, build_receipt()]


def test_resume_phone_reports_missing_receipts_and_lists_saved_steps(ledger):
    ledger.commit_group("s", [build_update(0, index) for index in range(4)])
    ledger.commit_group("s", [build_phone_update(0, (0, 2))])

    def resume_phone(stream, step_index, attempt_id, phone_id=PHONE_IDS[0]):
        receipt = StoredReceipt(step_index=step_index, attempt_id=attempt_id)
        return ledger.resume_phone(phone_id, 5000, {stream: receipt}, 1, 2)

    for stream, attempt_id in ((Stream.SHARD, b"a"), (Stream.PHONE, b"p")):
        resumption = resume_phone(stream, 2, attempt_id)
        assert not resumption.missing_receipts
        assert resumption.saved_steps == [build_receipt(1), build_receipt(2, phone_update_index=0)]
        assert list(resume_phone(stream, 2, b"other").missing_receipts) == [stream]
        assert list(resume_phone(stream, 4, attempt_id).missing_receipts) == [stream]
        assert list(resume_phone(stream, 2, attempt_id, PHONE_IDS[1]).missing_receipts) == [stream]
    assert resume_phone(Stream.PHONE, 1, b"p").missing_receipts
    assert ledger.read_phone(PHONE_IDS[0]).planned_token_count == 5000
    assert resume_phone(Stream.SHARD, 2, b"a", b"unknown") is None


def commit_together(ledger, *update_lists):
    group = [build_submission(ledger.run_constants, "s", updates) for updates in update_lists]
    return ledger.commit_submissions(group).outcomes


def test_sum_with_a_duplicate_is_returned_and_the_others_are_saved(ledger):
    retry = build_update(0, attempt_id=b"b")
    outcomes = commit_together(
        ledger,
        [build_update(0), build_update(1)],
        [retry, build_update(2)],
        [retry],
        [build_update(3), build_update(3, attempt_id=b"b")],
        [build_update(4)],
    )
    receipt = build_receipt()
    assert outcomes == [[receipt, receipt], [receipt, None], [receipt], [None, None], [receipt]]
    assert ledger.read_status().update_count == 3
    expected_sum = sum(build_update(index).gradient for index in (0, 1, 4))
    np.testing.assert_allclose(read_unclaimed_sum(ledger), expected_sum, atol=1e-6)


def test_submissions_without_a_duplicate_form_one_group(ledger):
    commit_together(ledger, [build_update(0)])
    outcomes = commit_together(ledger, [build_update(1)], [build_update(0, 0, b"b")], [build_update(2)])
    assert outcomes == [[build_receipt()]] * 3
    assert [group.update_count for group in ledger.peek_backlog().groups[Stream.SHARD]] == [1, 2]


def test_new_step_needs_the_current_lease_of_its_shard(ledger):
    def set_lease_number(state, number):
        state.lease_numbers["s"] = number

    ledger.commit_group("s", [build_update(0)])
    connection = ledger.connection
    connection.run_coroutine(connection.node.call(set_lease_number, 2))
    updates = [build_update(index, lease_number=number) for index, number in enumerate((1, 1, 2))]
    assert ledger.commit_group("s", updates) == [
        build_receipt(),
        RefusalCode.ATTEMPT_EXPIRED,
        build_receipt(),
    ]
    assert ledger.commit_group("t", [build_update(3, lease_number=2)]) == [RefusalCode.ATTEMPT_EXPIRED]


def test_cool_down_ends_with_the_first_step_that_would_exceed_it(ledger):
    ledger.commit_group("s", [build_update(0, index) for index in range(50)])
    ledger.finish_run()
    outcomes = ledger.commit_group("s", [build_update(index) for index in range(1, 5)])
    assert outcomes == [build_receipt()] * 2 + [RefusalCode.RUN_PAUSED] * 2
    assert ledger.read_view().progress.is_cooled_down
    assert ledger.commit_group("s", [build_update(5, token_count=10)]) == [RefusalCode.RUN_PAUSED]


def test_private_round_holds_one_update_of_a_phone_also_after_a_takeover(store_settings):
    privacy = DifferentialPrivacySettings(epsilon=8)
    with open_new_run(store_settings, privacy) as first, open_ledger(store_settings, RUN_ID) as second:
        outcomes = first.commit_group("s", [build_update(0, 0), build_update(0, 1)])
        assert outcomes == [build_receipt(), RefusalCode.AHEAD_OF_RUN]
        assert second.read_participation(PHONE_IDS[0]).has_unclaimed_update
        assert second.commit_group("s", [build_update(0, 1)]) == [RefusalCode.AHEAD_OF_RUN]
        assert first.commit_round(propose_round(first))
        too_large = build_update(0, 1, token_count=privacy.max_phone_token_count)
        assert second.commit_group("s", [too_large]) == [RefusalCode.RUN_CLOSED]
        assert second.commit_group("s", [build_update(0, 1)]) == [build_receipt(1)]
        assert first.read_largest_participation() == 2 * TOKEN_COUNT
