"""Enrolment, plans, revocations, traffic and obsolete references."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.errors import (
    ConfigurationError,
    RefusalCode,
    RefusalError,
)
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import Revocation
from splittune.ledger.rotations import Rotation, SecretKind
from tests.ledger.fixtures import (
    PHONE_IDS,
    PLANNED_TOKEN_COUNT,
    RUN_ID,
    TOKEN_COUNT,
    TRAINING,
    build_update,
    ledger,  # noqa: F401
    store_settings,  # noqa: F401
)

# ruff: noqa: F811


def test_reported_tokens_follow_the_plans_and_include_all_acknowledged_tokens(ledger):
    def read_first_plan():
        other_token_count = (len(PHONE_IDS) - 1) * PLANNED_TOKEN_COUNT
        return ledger.read_view().progress.reported_token_count - other_token_count

    ledger.commit_group("s", [build_update(0, 0)])
    assert read_first_plan() == PLANNED_TOKEN_COUNT
    assert ledger.report_plan(PHONE_IDS[0], 150).planned_token_count == read_first_plan() == 150
    ledger.commit_group("s", [build_update(0, 1), build_update(0, 1, b"b")])
    assert read_first_plan() == 2 * TOKEN_COUNT
    record = ledger.report_plan(PHONE_IDS[0], 0)
    assert (record.planned_token_count, record.acknowledged_token_count, record.step_count) == (200, 200, 2)

    ledger.report_plan(PHONE_IDS[0], 5000)
    ledger.revoke_phone(PHONE_IDS[0])
    assert read_first_plan() == 2 * TOKEN_COUNT
    ledger.report_plan(PHONE_IDS[0], 5000)
    assert ledger.report_plan(b"unknown", 5000) is None
    assert read_first_plan() == 2 * TOKEN_COUNT


def test_evaluating_phone_keeps_its_role_and_neither_trains_nor_counts(ledger):
    progress = ledger.read_status().progress
    assert ledger.enrol_phone(b"evaluating", True, 500).is_evaluating
    assert ledger.enrol_phone(b"evaluating", False, 500).is_evaluating
    assert not ledger.enrol_phone(PHONE_IDS[0], True, PLANNED_TOKEN_COUNT).is_evaluating
    assert ledger.commit_group("s", [build_update(phone_id=b"evaluating")]) == [RefusalCode.UNAUTHORIZED]
    assert ledger.read_status().progress == progress


def test_revocations_are_listed_in_order(ledger):
    ledger.delete_phone_references(PHONE_IDS[0])
    ledger.revoke_phone(PHONE_IDS[1])
    ledger.delete_phone_references(PHONE_IDS[1])
    assert ledger.list_revocations(0, 1) == [Revocation(phone_id=PHONE_IDS[0], is_revoked=False)]
    assert ledger.list_revocations(1) == [Revocation(phone_id=PHONE_IDS[1], is_revoked=True)] * 2
    assert ledger.read_deployment_view().revocation_count == 3
    assert [ledger.read_phone(phone_id).is_revoked for phone_id in PHONE_IDS[:2]] == [False, True]
    with pytest.raises(ConfigurationError, match="no such phone"):
        ledger.revoke_phone(b"unknown")


def test_view_names_the_announced_next_run(ledger):
    assert ledger.read_deployment_view().next_run_url == ""
    ledger.announce_next_run("https://next.example/enrolment.json")
    assert ledger.read_deployment_view().next_run_url == "https://next.example/enrolment.json"


def test_concurrent_enrolments_with_one_token_enrol_one_phone(ledger):
    token_id = bytes(16)
    phone_count = ledger.read_view().progress.phone_count
    with ThreadPoolExecutor(4) as executor:
        futures = [
            executor.submit(ledger.enrol_phone, b"new %d" % index, token_id=token_id) for index in range(4)
        ]
    (record,) = (future.result() for future in futures if not isinstance(future.exception(), RefusalError))
    assert ledger.enrol_phone(record.phone_id, token_id=token_id) == record
    assert [token.phone_id for token in ledger.list_used_tokens()] == [record.phone_id]
    assert ledger.read_view().progress.phone_count == phone_count + 1


def test_traffic_is_summed_over_shard_processes_and_a_repeated_write_counts_once(ledger):
    reports = [(b"a", 0, (1, 2)), (b"a", 1, (2**32, 18)), (b"a", 1, (2**32, 18)), (b"b", 0, (4, 6))]
    for process_id, sequence_number, byte_counts in reports:
        ledger.add_traffic(
            process_id, sequence_number, {PHONE_IDS[0]: byte_counts, b"never enrolled": (7, 7)}
        )
    assert [(phone.uplink_bytes, phone.downlink_bytes) for phone in ledger.read_traffic()] == [
        (2**32 + 5, 26)
    ]
    activity = ledger.read_activity()
    assert (activity.active_phone_count, activity.tokens_per_second) == (1, 0)


def test_traffic_omits_phones_that_were_only_refused_or_withdrawn(ledger):
    ledger.commit_group("s", [build_update(0, 0)])
    for phone_id in (PHONE_IDS[0], b"never enrolled"):
        ledger.withdraw_phone(phone_id)
    ledger.add_traffic(b"a", 0, {PHONE_IDS[0]: (100, 100), b"never enrolled": (7, 7)})
    assert [phone.uplink_bytes for phone in ledger.read_traffic()] == [100]


def test_revocation_counts_before_or_after_a_withdrawal(ledger):
    ledger.revoke_phone(PHONE_IDS[0])
    for phone_id in PHONE_IDS[:3]:
        ledger.withdraw_phone(phone_id)
    ledger.revoke_phone(PHONE_IDS[1])
    assert ledger.select_unrevoked_phones(PHONE_IDS) == PHONE_IDS[2:]
    activity = ledger.read_activity()
    assert (activity.phone_count, activity.revoked_phone_count, activity.withdrawn_phone_count) == (3, 2, 1)


def test_batch_is_active_until_its_last_epoch_or_the_phones_completion(ledger):
    last_visit = build_update(0, 2, batch_id=b"batch-0", epoch_index=TRAINING.epochs - 1)
    ledger.commit_group("s", [build_update(0, 0), build_update(0, 1), last_visit])
    assert ledger.peek_active_batches(PHONE_IDS) == {(PHONE_IDS[0], b"batch-1")}
    assert ledger.peek_finished_phones(PHONE_IDS) == set()
    ledger.record_completion(PHONE_IDS[0])
    assert ledger.peek_active_batches(PHONE_IDS) == set()
    ledger.commit_group("s", [build_update(0, 3)])
    assert ledger.peek_active_batches(PHONE_IDS) == {(PHONE_IDS[0], b"batch-3")}
    assert ledger.peek_finished_phones(PHONE_IDS) == {PHONE_IDS[0]}


def test_retirement_keeps_the_newest_value_at_the_time_of_its_commit(ledger, store_settings):
    kind = SecretKind.ENROLMENT_SECRET
    ledger.append_rotation(Rotation(kind, b"old"))
    with open_ledger(store_settings, RUN_ID) as other:
        other.append_rotation(Rotation(kind, b"new", keeps_previous=True))
    ledger.retire_previous_values(kind)
    assert ledger.list_rotations()[-1] == Rotation(kind, b"new")
