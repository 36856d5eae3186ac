"""Several runs in one log: what they share, and what never crosses between them."""

import pytest

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    RefusalCode,
    RefusalError,
    RunNotFoundError,
)
from splittune.ledger import client
from splittune.ledger.client import Ledger
from splittune.ledger.creation import restart_deployment
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import EvaluationReport, Revocation, RunState, StoredReceipt, Stream
from tests.ledger.fixtures import (
    PHONE_IDS,
    RUN_ID,
    TOKEN_COUNT,
    add_small_run,
    assert_applied_exactly_once,
    build_receipt,
    build_settings,
    build_update,
    copy_store,
    delete_partial_packs,
    get_blob_path,
    ledger,  # noqa: F401
    open_new_run,
    propose_round,
    resident_ledger,  # noqa: F401
    seal_small_run,
    store_settings,  # noqa: F401
)
from tests.polling import wait_until

# ruff: noqa: F811


def list_blobs(ledger, settings):
    ledger.connection.run_coroutine(ledger.connection.node.leader.collect_garbage(immediately=True))
    return set(get_blob_path(settings, "blobs").iterdir())


def test_no_step_round_or_receipt_crosses_between_runs(ledger):
    other = add_small_run(ledger, b"other")
    assert ledger.commit_group("s", [build_update(0, 0, b"a")]) == [build_receipt(0, b"a")]
    assert other.commit_group("s", [build_update(0, 0, b"b"), build_update(1)])[0] == build_receipt(0, b"b")
    assert not other.has_receipt(Stream.SHARD, PHONE_IDS[0], StoredReceipt(step_index=0, attempt_id=b"a"))
    assert not other.commit_round(propose_round(ledger))
    for run, update_count in ((ledger, 1), (other, 2)):
        assert run.commit_round(propose_round(run))
        assert run.read_status().update_count == len(list(run.iterate_updates())) == update_count
        assert_applied_exactly_once(run)


def test_each_private_run_has_its_own_budget(ledger):
    privacy = DifferentialPrivacySettings(epsilon=8, max_phone_token_count=TOKEN_COUNT)
    for run in (add_small_run(ledger, name, privacy=privacy) for name in (b"first", b"second")):
        assert run.commit_group("s", [build_update()]) == [build_receipt()]
        assert run.commit_round(propose_round(run))
        assert run.commit_group("s", [build_update(0, 1)]) == [RefusalCode.RUN_CLOSED]


def test_halted_run_leaves_the_others_alone(ledger):
    other = add_small_run(ledger, b"other")
    lost = build_update(0, 1, held_receipt=StoredReceipt(step_index=0, attempt_id=b"lost"))
    assert ledger.commit_group("s", [lost]) == [RefusalCode.LEDGER_ROLLBACK]
    for run in (other, add_small_run(ledger, b"later")):
        assert run.commit_group("s", [build_update()]) == [build_receipt()]
    assert [run.status.state for run in ledger.list_runs()] == ["halted", "open", "open"]


def test_halted_deployment_takes_no_run_and_no_phone_until_it_is_recovered(ledger):
    ledger.halt_deployment("an entry is lost")
    for change in (lambda: add_small_run(ledger, b"other"), lambda: ledger.enrol_phone(b"new")):
        with pytest.raises(LedgerRollbackError, match="recover"):
            change()
    ledger.recover_deployment()
    generation = ledger.read_deployment_view().generation
    add_small_run(ledger, b"other")
    ledger.recover_deployment()
    assert ledger.read_deployment_view().generation > generation > 0
    assert [run.status.state for run in ledger.list_runs()] == ["halted", "open"]


@pytest.mark.parametrize("exclude_phone", ["revoke_phone", "withdraw_phone"])
def test_revocation_spans_present_and_later_runs(ledger, exclude_phone):
    other = add_small_run(ledger, b"other")
    for _ in range(2):
        getattr(other, exclude_phone)(PHONE_IDS[0])
    for run in (ledger, other):
        assert run.commit_group("s", [build_update()]) == [RefusalCode.UNAUTHORIZED]
        assert run.read_phone(PHONE_IDS[0]).planned_token_count == 0
    with pytest.raises(RefusalError, match="revoked"):
        add_small_run(ledger, b"later")


def test_withdrawal_revokes_a_phone_that_has_not_enrolled(ledger):
    progress = ledger.read_status().progress
    for _ in range(2):
        ledger.withdraw_phone(b"unknown")
    assert ledger.list_revocations() == [Revocation(phone_id=b"unknown", is_revoked=True)]
    with pytest.raises(RefusalError, match="revoked"):
        ledger.enrol_phone(b"unknown", planned_token_count=100)
    assert ledger.read_status().progress == progress


def test_withdrawal_limit_refuses_only_unknown_phones(ledger, monkeypatch):
    monkeypatch.setattr("splittune.ledger.operations.enrolment.MAX_WITHDRAWN_PHONE_COUNT", 1)
    other = add_small_run(ledger, b"other", ())
    for phone_id in (b"unknown", PHONE_IDS[0], b"unknown"):
        other.withdraw_phone(phone_id)
        assert other.is_phone_revoked(phone_id)
    with pytest.raises(RefusalError, match="never enrolled"):
        other.withdraw_phone(b"above the limit")
    assert not other.is_phone_enrolled(b"above the limit")


def test_token_passes_to_a_new_phone_only_between_runs_and_never_from_a_revoked_one(ledger):
    for name in (b"member", b"replaced", b"revoked", b"withdrawn"):
        ledger.enrol_phone(name, token_id=b"token " + name)
    ledger.withdraw_phone(b"withdrawn")
    other = add_small_run(ledger, b"other", [b"member"])
    for name in (b"replaced", b"withdrawn"):
        with pytest.raises(RefusalError, match="already enrolled"):
            other.enrol_phone(b"new " + name, token_id=b"token " + name)
    seal_small_run(ledger)
    other.withdraw_phone(b"revoked")
    other.revoke_phone(b"revoked")

    for name in (b"replaced", b"withdrawn"):
        other.enrol_phone(b"new " + name, token_id=b"token " + name)
    for name in (b"member", b"revoked"):
        with pytest.raises(RefusalError, match="already enrolled"):
            other.enrol_phone(b"new " + name, token_id=b"token " + name)
    assert not other.is_phone_enrolled(b"replaced")
    with pytest.raises(RefusalError, match="has enrolled another phone"):
        other.enrol_phone(b"replaced")
    other.revoke_phone(b"replaced")
    assert {item.phone_id for item in other.list_used_tokens() if item.is_revoked} == {b"revoked"}


def test_archived_run_leaves_the_memory_and_can_still_be_read(ledger, store_settings):
    ledger.commit_group("s", [build_update(index) for index in range(3)])
    report = EvaluationReport(phone_id=PHONE_IDS[0], candidate_index=0, batch_id=b"batch", sums=b"sums")
    ledger.save_evaluation_report(report)
    with pytest.raises(ConfigurationError, match="admin finish"):
        ledger.archive_run()
    seal_small_run(ledger)
    weights = ledger.read_adapters().weights
    for _ in range(2):
        ledger.archive_run()
    ledger.revoke_phone(PHONE_IDS[0])
    state = ledger.connection.node.state
    wait_until(lambda: state.runs[RUN_ID].loaded_phones is None)
    assert not any(PHONE_IDS[1] in part for part in state.cut_snapshot() if RUN_ID in part[:32])
    assert not ledger.read_deployment_view().runs
    with pytest.raises(RunNotFoundError, match="archived"):
        ledger.enrol_phone(b"late")

    list_blobs(ledger, store_settings)
    with open_ledger(store_settings, RUN_ID) as reader:
        assert reader.list_saved_steps(PHONE_IDS[1]) == [build_receipt()]
        assert reader.list_evaluation_reports() == [report]
        assert reader.read_status().state is RunState.SEALED
        assert (reader.read_adapters().weights == weights).all()


def test_deleted_run_leaves_no_blob_but_the_files_that_another_run_uses(ledger, store_settings, monkeypatch):
    monkeypatch.setattr(client, "FILE_PART_BYTES", 4)
    shared_parts = ledger.store_file(b"shared file")
    kept = add_small_run(ledger, b"kept", file_parts={"shared": shared_parts})
    expected_paths = list_blobs(ledger, store_settings)
    file_parts = {"shared": ledger.store_file(b"shared file"), "own": ledger.store_file(b"own file")}
    deleted = add_small_run(ledger, b"deleted", file_parts=file_parts)
    for step_index in range(30):
        deleted.commit_group("s", [build_update(0, step_index)])
        deleted.commit_round(propose_round(deleted))
    deleted.add_candidate(0)
    with pytest.raises(ConfigurationError, match="admin finish"):
        deleted.delete_run()
    seal_small_run(deleted)
    deleted.delete_run()

    assert list_blobs(ledger, store_settings) == expected_paths
    assert b"".join(kept.iterate_file_parts(shared_parts)) == b"shared file"
    with pytest.raises(RunNotFoundError, match="deleted"):
        deleted.read_status()
    with pytest.raises(ConfigurationError, match="repeat the command"):
        add_small_run(ledger, b"late", file_parts=file_parts)


@pytest.mark.parametrize("phone_count", [0, 2000])
def test_new_run_writes_the_same_bytes_whatever_the_fleet(resident_ledger, store_settings, phone_count):
    def enrol_phones(run):
        for index in range(phone_count):
            Ledger.enrol_phone(run, index.to_bytes(16))

    node = resident_ledger.connection.node
    resident_ledger.connection.run_coroutine(node.call(enrol_phones, run_id=RUN_ID))
    first_index = node.position.index + 1
    add_small_run(resident_ledger, b"next", ())
    assert sum(map(len, resident_ledger.connection.iterate_records(first_index))) < 2000


def test_lost_blob_stops_only_its_run_and_recovery_halts_that(resident_ledger, store_settings):
    ledger, other = resident_ledger, add_small_run(resident_ledger, b"other")
    earlier_paths = list_blobs(ledger, store_settings)
    ledger.commit_group("s", [build_update()])
    (path,) = list_blobs(ledger, store_settings) - earlier_paths
    path.unlink()
    wait_until(lambda: ledger.connection.node.lost_names)
    with pytest.raises(LedgerRollbackError, match=path.name):
        ledger.commit_group("s", [build_update(1)])
    assert other.commit_group("s", [build_update(1)]) == [build_receipt()]
    assert [run.run_state for run in ledger.read_deployment_view().runs.values()] == ["halted", "open"]
    ledger.recover_deployment()
    assert [run.status.state for run in ledger.list_runs()] == ["halted", "open"]
    assert not ledger.connection.node.lost_names


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_restart_keeps_all_that_precedes_any_lost_entry(tmp_path, has_snapshot):
    original = build_settings(tmp_path / "original")
    open_new_run(original).close()
    step_counts = {}
    for step_index in range(4):
        with open_ledger(original, RUN_ID) as ledger:
            ledger.commit_group("s", [build_update(0, step_index)])
            node = ledger.connection.node
            step_counts[node.position.index] = step_index + 1
            if has_snapshot and step_index == 0:
                ledger.connection.run_coroutine(write_snapshot(node))
    delete_partial_packs(tmp_path / "original")
    first_index = min(step_counts) + 1 if has_snapshot else 0
    for lost_index in range(first_index, max(step_counts)):
        settings = build_settings(tmp_path / str(lost_index))
        copy_store(tmp_path / "original", tmp_path / str(lost_index))
        (path,) = get_blob_path(settings, "log").rglob(f"*{lost_index:012}.entry")
        path.unlink()
        restart_deployment(settings, RUN_ID, may_discard_entries=True)
        with open_ledger(settings, RUN_ID) as ledger:
            expected_count = max(
                (count for index, count in step_counts.items() if index < lost_index), default=0
            )
            runs = ledger.list_runs()
            assert sum(run.status.update_count for run in runs) == expected_count
            assert ledger.read_deployment_view().halt_reason and all(run.status.halt_reason for run in runs)
            ledger.recover_deployment()
            added = add_small_run(ledger, b"next")
            assert added.commit_group("s", [build_update()]) == [build_receipt()]
            assert len(list(added.iterate_updates())) == 1


async def write_snapshot(node):
    await node.leader.write_snapshot(node.state.cut_snapshot())
