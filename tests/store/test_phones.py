from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.errors import ConfigurationError, RefusalCode, RefusalError
from splittune.store.records import Revocation, ShardLease
from tests.ledger_fixtures import (
    PHONE_IDS,
    PLANNED_TOKEN_COUNT,
    TOKEN_COUNT,
    build_update,
    ledger,  # noqa: F401
    store_settings,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811

LEASE = ShardLease(shard_id="a", url="", load=0)


def test_reported_tokens_follow_the_plans_and_include_all_acknowledged_tokens(ledger):
    def read_first_plan():
        other_token_count = (len(PHONE_IDS) - 1) * PLANNED_TOKEN_COUNT
        return ledger.renew_lease(LEASE).progress.reported_token_count - other_token_count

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
    ledger.delete_phone_references(PHONE_IDS[0], "b")
    ledger.revoke_phone(PHONE_IDS[1])
    ledger.delete_phone_references(PHONE_IDS[1])
    assert ledger.list_revocations(0)[0] == Revocation(phone_id=PHONE_IDS[0], is_revoked=False, shard_id="b")
    assert ledger.list_revocations(1) == [Revocation(phone_id=PHONE_IDS[1], is_revoked=True)] * 2
    assert ledger.renew_lease(LEASE).revocation_count == 3
    assert [ledger.read_phone(phone_id).is_revoked for phone_id in PHONE_IDS[:2]] == [False, True]
    with pytest.raises(ConfigurationError, match="no such phone"):
        ledger.revoke_phone(b"unknown")


def test_view_names_the_announced_next_run(ledger):
    assert ledger.renew_lease(LEASE).next_run_url == ""
    ledger.announce_next_run("https://next.example/enrolment.json")
    assert ledger.renew_lease(LEASE).next_run_url == "https://next.example/enrolment.json"


def test_concurrent_enrolments_with_one_token_enrol_one_phone(ledger):
    token_id = bytes(16)
    phone_count = ledger.renew_lease(LEASE).progress.phone_count
    with ThreadPoolExecutor(4) as executor:
        futures = [
            executor.submit(ledger.enrol_phone, b"new %d" % index, token_id=token_id) for index in range(4)
        ]
    (record,) = (future.result() for future in futures if not isinstance(future.exception(), RefusalError))
    assert ledger.enrol_phone(record.phone_id, token_id=token_id) == record
    assert [token.phone_id for token in ledger.list_used_tokens()] == [record.phone_id]
    assert ledger.renew_lease(LEASE).progress.phone_count == phone_count + 1


def test_traffic_is_summed_over_shard_processes_and_a_repeated_write_counts_once(ledger):
    for process_id, byte_counts in [(b"a", (1, 2)), (b"a", (2**32, 20)), (b"a", (2**32, 20)), (b"b", (5, 6))]:
        ledger.write_traffic(process_id, {PHONE_IDS[0]: byte_counts, b"never enrolled": (7, 7)})
    assert [(phone.uplink_bytes, phone.downlink_bytes) for phone in ledger.read_traffic()] == [
        (2**32 + 5, 26)
    ]
    activity = ledger.read_activity()
    assert (activity.active_phone_count, activity.tokens_per_second) == (1, 0)


def test_traffic_omits_phones_that_were_only_refused_or_withdrawn(ledger):
    ledger.commit_group("s", [build_update(0, 0)])
    for phone_id in (PHONE_IDS[0], b"never enrolled"):
        ledger.withdraw_phone(phone_id)
    ledger.write_traffic(b"a", {PHONE_IDS[0]: (100, 100), b"never enrolled": (7, 7)})
    assert [phone.uplink_bytes for phone in ledger.read_traffic()] == [100]


def test_next_run_inherits_a_revocation_before_or_after_a_withdrawal(ledger):
    ledger.revoke_phone(PHONE_IDS[0])
    for phone_id in PHONE_IDS[:3]:
        ledger.withdraw_phone(phone_id)
    ledger.revoke_phone(PHONE_IDS[1])
    assert {phone.phone_id for phone in ledger.read_enrolment_policy().revoked_phones} == set(PHONE_IDS[:2])
    activity = ledger.read_activity()
    assert (activity.phone_count, activity.revoked_phone_count, activity.withdrawn_phone_count) == (3, 2, 1)


def test_repeated_leave_requests_add_one_deletion_for_each_shard(ledger):
    ledger.enrol_phone(b"leaver")
    for shard_id in "ababab":
        ledger.delete_phone_references(b"leaver", shard_id)
    assert [entry.shard_id for entry in ledger.list_revocations()] == ["a", "b"]
