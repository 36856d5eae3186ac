"""Each check of `verify` passes on a correct run, and catches a planted violation."""

import asyncio
import contextlib
import dataclasses
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from splittune.audit.findings import MAX_EXAMPLE_COUNT, Check
from splittune.audit.verification import verify_run
from splittune.errors import ConfigurationError
from splittune.ledger.blob_formats import encode_version
from splittune.ledger.client import Ledger
from splittune.ledger.connection import StandaloneConnection
from splittune.ledger.opening import open_node
from splittune.ledger.operations import OperationKind
from splittune.ledger.records import RunState, Stream
from splittune.ledger.vectors import encode_compact_vector
from splittune.objects.files import ObjectDirectory
from splittune.phone import history
from splittune.protocol.attempt_ids import create_attempt_id
from splittune.report.records import group_record_copies
from tests.audit import recorded_run
from tests.audit.recorded_run import SETTINGS, STEP_COUNT, RecordedRun
from tests.ledger.fixtures import PHONE_IDS, build_phone_update, build_settings, build_update, get_blob_path

CHECKS = set(Check) - {Check.PARTICIPATION_LIMITED}
"""Those of a run without differential privacy."""


@pytest.fixture
def open_run(tmp_path):
    run = RecordedRun(tmp_path)
    with run.ledger:
        run.run_steps(3)
        yield run


@pytest.fixture
def run(open_run):
    open_run.finish_run()
    return open_run


def build_refusal(code, retry_after_seconds=0.0):
    return history.RefusalEvent(
        request="admit", code=code, retry_after_seconds=retry_after_seconds, request_bytes=1
    )


def list_checks(findings, result):
    """Return the checks whose line in the report begins with `result`."""
    lines = findings.format_report().splitlines()
    return {Check(line.removeprefix(result).strip()) for line in lines if line.startswith(result)}


def test_check_without_data_is_not_reported_as_passed(tmp_path):
    empty_directory = tmp_path / "empty"
    empty_directory.mkdir()
    run = RecordedRun(tmp_path)
    with run.ledger:
        expected = {Check.OBJECTS_INTACT, Check.NOT_HALTED, Check.VERSION_CHAIN}
        assert list_checks(run.verify(empty_directory), "ok") == expected
        run.finish_run()
        expected |= {Check.ONCE_PER_EPOCH, Check.STEPS_COVERED_ONCE, Check.ONE_ROUND, Check.SKETCHES_MATCH}
        assert list_checks(run.verify(empty_directory), "no data") == CHECKS - expected
        assert list_checks(run.verify(), "no data") == {Check.AUDITS_PASSED, Check.RETRY_HINTS}


def test_only_a_withdrawn_phone_may_lack_its_history(run):
    run.get_history_path(0).unlink()
    assert run.verify().violation_counts == {Check.SAVED_WAS_SENT: 1}
    run.ledger.revoke_phone(PHONE_IDS[0])
    assert not run.verify().violation_counts


def test_correct_run_passes_and_reports_its_coverage(run):
    run.append_event(0, build_refusal("overloaded", 0.5))
    run.append_event(1, run.build_join(1, STEP_COUNT))
    for audit_count in (2, 5, 1):
        run.append_metrics(audit_count)
    findings = run.verify()
    assert not findings.violation_counts
    assert (findings.phone_count, findings.covered_phone_count) == (3, 3)
    assert findings.update_counts == {Stream.SHARD: 18, Stream.PHONE: 9}
    assert findings.round_counts == {Stream.SHARD: 9, Stream.PHONE: 5}
    assert list_checks(findings, "ok") == CHECKS
    assert (findings.audit_count, findings.hinted_refusal_count) == (6, 1)
    assert findings.max_activation_error == 0.19


def test_subset_of_histories_passes_and_says_so(run):
    findings = run.verify(run.get_history_path(1).parent, run.get_history_path(1).parent)
    assert not findings.violation_counts
    assert "1 of 3 phones, with 6 updates" in findings.format_report()


def test_lines_that_a_crash_left_incomplete_are_skipped(run):
    run.append_metrics(1)
    for path in (run.get_history_path(0), run.directory / "shard" / "metrics.jsonl"):
        with path.open("ab") as file:
            file.write(b'{"event":"gra\n\0\0\0')
    assert not run.verify().violation_counts


def test_history_with_any_lost_events_passes(run):
    path = run.get_history_path(0)
    lines = path.read_bytes().splitlines(keepends=True)
    for start in range(len(lines)):
        for end in (start + 1, start + 5, len(lines)):
            path.write_bytes(b"".join(lines[:start] + lines[end:]))
            findings = run.verify()
            assert not findings.violation_counts, (start, end, findings.examples)
    path.write_bytes(b"".join(lines[:3]))
    assert "Not checked: 9 updates in gaps" in run.verify().format_report()


def test_session_that_lost_its_dataset_event_is_not_compared_with_the_earlier_one(run):
    run.edit_event("dataset", 0, batch_sizes={"00": [11, 110], "01": [10, 100], "02": [1, 1]})
    assert run.verify().violation_counts
    run.edit_event("join", 0, follows_gap=True)
    assert not run.verify().violation_counts


def test_records_of_another_run_are_skipped(run):
    run.append_metrics(3, 1)
    metrics_path = run.directory / "shard" / "metrics.jsonl"
    metrics_path.write_text(metrics_path.read_text().replace("{", '{"run_tag": 1, '))
    shutil.copytree(run.get_history_path(0).parent, run.directory / "phones" / "old")
    run.edit_event("grant", 0, version_digest="00")
    run.edit_event("receipt", 0, attempt_id="ff")

    def verify(has_previous_run):
        return verify_run(
            run.ledger, SETTINGS, [run.directory], allows_subset=False, has_previous_run=has_previous_run
        )

    assert Check.ACKNOWLEDGED_SAVED in verify(False).violation_counts
    assert not verify(True).violation_counts
    run.edit_event("start", 0, run_id="ff")
    assert (verify(False).foreign_history_count, verify(False).violation_counts) == (1, {})
    run.edit_event("start", 0, run_id=run.ledger.run_id.hex())
    assert Check.ACKNOWLEDGED_SAVED in verify(True).violation_counts


def test_run_with_denormal_gradients_passes(tmp_path, monkeypatch):
    build_update = recorded_run.build_update

    def build_denormal_update(*arguments, **keywords):
        update = build_update(*arguments, **keywords)
        return dataclasses.replace(update, gradient=update.gradient * np.float32(1e-43), weight=0.3)

    monkeypatch.setattr(recorded_run, "build_update", build_denormal_update)
    run = RecordedRun(tmp_path)
    with run.ledger:
        run.finish_run()
        assert not run.verify().violation_counts


def test_stray_record_does_not_hide_the_histories_below_it(run):
    (run.directory / "metrics.jsonl").touch()
    assert run.verify().covered_phone_count == 3


def test_history_that_is_erased_during_the_check_passes(run, monkeypatch):
    iterate_updates = run.ledger.iterate_phone_rows

    def iterate_after_withdrawal():
        run.get_history_path(0).unlink()
        return iterate_updates()

    monkeypatch.setattr(run.ledger, "iterate_phone_rows", iterate_after_withdrawal)
    assert not run.verify().violation_counts


@pytest.mark.parametrize("changed_name", ["run_id", "phone_id"])
def test_history_that_is_replaced_during_the_check_passes(run, monkeypatch, changed_name):
    iterate_updates = run.ledger.iterate_phone_rows

    def iterate_after_replacement():
        run.edit_event("start" if changed_name == "run_id" else "join", 0, **{changed_name: "ff" * 16})
        run.edit_event("receipt", 0, attempt_id="ffff")
        return iterate_updates()

    monkeypatch.setattr(run.ledger, "iterate_phone_rows", iterate_after_replacement)
    assert not run.verify().violation_counts


def test_phone_that_the_operator_stopped_early_passes(open_run):
    open_run.append_event(0, build_refusal("run_closed"))
    open_run.append_event(0, history.ExitEvent(is_finished=True))
    assert not open_run.verify().violation_counts


@pytest.mark.parametrize("trains_before_read", [True, False])
def test_run_that_trains_during_the_check_passes(open_run, monkeypatch, trains_before_read):
    iterate_updates = open_run.ledger.iterate_phone_rows

    def iterate_while_training():
        updates = [] if trains_before_read else list(iterate_updates())
        open_run.run_steps(2)
        yield from updates or iterate_updates()

    assert open_run.ledger.peek_backlog().groups[Stream.SHARD]
    monkeypatch.setattr(open_run.ledger, "iterate_phone_rows", iterate_while_training)
    assert not open_run.verify().violation_counts


def test_group_whose_commit_is_in_progress_is_no_violation(open_run):
    """The leader's memory has the group, and a command that reads the store does not see its updates."""

    async def call_leader(operation, run_id, arguments):
        if not pending_commits:
            pending_commits.append(
                executor.submit(open_run.ledger.commit_group, "shard", [build_update(0, 3)])
            )
            await asyncio.to_thread(is_writing.wait)
        if operation.kind is OperationKind.PEEK:
            return operation(open_run.ledger.connection.node.state.runs[run_id], *arguments)
        return await node.read_locally(operation, *arguments, run_id=run_id)

    async def find_leader(_):
        return call_leader

    def delay_entry(directory, name, content):
        if name.endswith(".entry"):
            is_writing.set()
            has_verified.wait()
        write_object(directory, name, content)

    write_object, pending_commits = ObjectDirectory.write_object, []
    is_writing, has_verified = threading.Event(), threading.Event()
    node = open_node(build_settings(open_run.directory), open_run.ledger.run_id)
    with (
        Ledger(StandaloneConnection(node, find_leader), node.run_id) as command,
        ThreadPoolExecutor() as executor,
        mock.patch.object(ObjectDirectory, "write_object", delay_entry),
    ):
        try:
            findings = verify_run(command, SETTINGS, [], allows_subset=True)
        finally:
            has_verified.set()
    assert pending_commits and not findings.violation_counts


def test_missing_directory_is_an_error(run):
    with pytest.raises(ConfigurationError, match="absent is not a directory"):
        run.verify(run.directory / "absent")


def change_updates(field_name, step_indices, /, **changes):
    """Return a function that changes the first phone's rows of these steps, or deletes them."""

    def change_phone_rows(rows):
        updates = [
            dataclasses.replace(update, **changes) if update.step_index in step_indices else update
            for update in getattr(rows, field_name)
            if changes or update.step_index not in step_indices
        ]
        changed = dataclasses.replace(rows, **{field_name: updates})
        lowest_indices = {update.step_index for update in changed.phone_updates}
        covered_indices = [indices for indices in rows.covered_indices if indices[0] in lowest_indices]
        return dataclasses.replace(changed, covered_indices=covered_indices)

    def plant_violation(run):
        run.edit_rows(change_phone_rows)
        rows = next(run.ledger.iterate_phone_rows())
        list_steps, find_update = run.ledger.list_saved_steps, run.ledger.find_phone_update
        run.ledger.list_saved_steps = lambda key: rows.steps if key == rows.phone_id else list_steps(key)
        run.ledger.find_phone_update = lambda key, index: (
            None if key == rows.phone_id else find_update(key, index)
        )

    return plant_violation


def change_step(index, **changes):
    return change_updates("steps", [index], **changes)


def change_phone_updates(**changes):
    return change_updates("phone_updates", range(STEP_COUNT), **changes)


def change_rows(**changes):
    return lambda run: run.edit_rows(lambda rows: dataclasses.replace(rows, **changes))


def change_round(number, **changes):
    return lambda run: run.edit_rounds(
        lambda rounds: [
            dataclasses.replace(item, **changes) if item.number == number else item for item in rounds
        ]
    )


def change_version(stream, number, **changes):
    def plant_violation(run):
        version = dataclasses.replace(run.ledger.read_version(stream, number), **changes)
        run.replace_blob(
            lambda state: state.run.streams[stream].versions[number].blob_name, encode_version(version)
        )

    return plant_violation


def delete_version(stream, number):
    return lambda run: run.call_leader(lambda state: state.run.streams[stream].versions.pop(number))


def claim_group_again(run):
    first, second = run.ledger.list_rounds(Stream.SHARD)[:2]
    change_round(2, group_ids=first.group_ids + second.group_ids)(run)


def delete_late_rounds(run):
    def truncate_rounds(state):
        for stream in state.run.streams.values():
            del stream.rounds[4:]

    run.call_leader(truncate_rounds)


def delete_momentum(run):
    name = run.call_leader(lambda state: state.run.streams[Stream.SHARD].optimizer.state_blob_name)
    get_blob_path(build_settings(run.directory), name).unlink()


LEDGER_VIOLATIONS = {
    "lost momentum": (delete_momentum, Check.OBJECTS_INTACT),
    "lost step": (change_step(5), Check.ACKNOWLEDGED_SAVED),
    "lost phone": (change_updates("steps", range(STEP_COUNT)), Check.ACKNOWLEDGED_SAVED),
    "other attempt": (change_step(2, attempt_id=b"\xff"), Check.ACKNOWLEDGED_SAVED),
    "unsent attempt": (change_step(2, attempt_id=b"\xff"), Check.SAVED_WAS_SENT),
    "unknown phone": (change_rows(phone_id=b"\xff"), Check.SAVED_WAS_SENT),
    "halted": (lambda run: run.ledger.halt_run("test"), Check.NOT_HALTED),
    "batch twice": (change_step(3, epoch_index=0), Check.ONCE_PER_EPOCH),
    "step index twice": (change_step(3, step_index=2), Check.ONCE_PER_EPOCH),
    "foreign batch": (change_step(3, batch_id=b"\7"), Check.ALL_EPOCHS_SAVED),
    "other step index": (change_step(5, step_index=6), Check.SAVED_WAS_SENT),
    "older shard version": (change_step(5, version_number=0), Check.VERSIONS_INCREASE),
    "other phone version": (change_phone_updates(version_number=99), Check.SAVED_WAS_SENT),
    "unsent phone update": (change_phone_updates(attempt_id=bytes(2)), Check.SAVED_WAS_SENT),
    "lost phone receipt": (change_updates("phone_updates", [2]), Check.ACKNOWLEDGED_SAVED),
    "phone update in no round": (change_phone_updates(group_id=b"g" * 16), Check.ONE_ROUND),
    "lost phone version": (delete_version(Stream.PHONE, 0), Check.VERSION_CHAIN),
    "changed canonical form": (change_version(Stream.PHONE, 1, canonical=b"\0"), Check.VERSION_CHAIN),
    "extra epoch": (change_step(5, epoch_index=3), Check.ONCE_PER_EPOCH),
    "uncovered step": (change_rows(covered_indices=[(0, 1), (3,), (4, 5)]), Check.STEPS_COVERED_ONCE),
    "step covered twice": (change_rows(covered_indices=[(0, 1), (1, 2), (4, 5)]), Check.STEPS_COVERED_ONCE),
    "lost phone update": (change_updates("phone_updates", [2]), Check.ONE_ROUND),
    "update in no round": (change_step(2, group_id=b"g" * 16), Check.ONE_ROUND),
    "group in two rounds": (claim_group_again, Check.ONE_ROUND),
    "wrong total": (change_round(9, total_token_count=1), Check.ONE_ROUND),
    "broken chain": (change_round(1, content_digest=b"\0"), Check.VERSION_CHAIN),
    "missing round": (lambda run: run.edit_rounds(lambda items: items[:4] + items[5:]), Check.VERSION_CHAIN),
    "changed weights": (change_version(Stream.SHARD, 9, weights=np.zeros(500)), Check.VERSION_CHAIN),
    "missing weights": (delete_version(Stream.SHARD, 9), Check.VERSION_CHAIN),
    "lost versions": (delete_late_rounds, Check.VERSIONS_MATCH),
}


@pytest.mark.parametrize("name", LEDGER_VIOLATIONS)
def test_violation_in_the_ledger_is_caught(run, name):
    plant_violation, check = LEDGER_VIOLATIONS[name]
    plant_violation(run)
    assert check in run.verify().violation_counts


HISTORY_VIOLATIONS = {
    "newer format": (lambda run: run.edit_event("start", 0, format_version=99), Check.HISTORIES_READABLE),
    "unknown event": (lambda run: run.edit_event("exit", 0, event="other"), Check.HISTORIES_READABLE),
    "other receipt": (lambda run: run.edit_event("receipt", 1, attempt_id="ff"), Check.ACKNOWLEDGED_SAVED),
    "old resume": (lambda run: run.append_event(0, run.build_join(0, 2)), Check.RESUMED_FROM_LATEST),
    "unsaved join": (lambda run: run.append_event(0, run.build_join(0, 7)), Check.ACKNOWLEDGED_SAVED),
    "other tokens": (lambda run: run.edit_event("phone_update", 1, token_count=21), Check.SAVED_WAS_SENT),
    "skipped sample": (
        lambda run: run.edit_event("dataset", 0, batch_sizes={"00": [11, 110], "01": [10, 100]}),
        Check.ONCE_PER_EPOCH,
    ),
    "skipped batch": (
        lambda run: run.edit_event("dataset", 0, batch_sizes={key: [10, 100] for key in ("00", "01", "02")}),
        Check.ALL_EPOCHS_SAVED,
    ),
    "other phone receipt": (
        lambda run: run.edit_event("phone_receipt", 1, update_id="ff"),
        Check.ACKNOWLEDGED_SAVED,
    ),
    "forked shard version": (
        lambda run: run.edit_event("receipt", 3, shard_version_digest="00"),
        Check.VERSIONS_MATCH,
    ),
    "forked version": (lambda run: run.edit_event("grant", 3, version_digest="00"), Check.VERSIONS_MATCH),
    "older version": (
        lambda run: run.append_event(0, replace(read_events(run, history.GrantEvent)[0], attempt_id="ff")),
        Check.VERSIONS_INCREASE,
    ),
    "other reference": (
        lambda run: run.edit_event("grant", 3, shard_reference_digest="00"),
        Check.SAME_REFERENCE,
    ),
    "unbuilt reference": (
        lambda run: (
            run.edit_event("grant", 5, shard_reference_version=3),
            run.edit_event("commit", 5, reference_version=3),
        ),
        Check.SAME_REFERENCE,
    ),
    "large error": (lambda run: run.edit_event("commit", 1, activation_error=0.2001), Check.ERROR_BOUND),
    "refused audit": (lambda run: run.append_event(0, build_refusal("audit_failed")), Check.AUDITS_PASSED),
    "failed audit": (lambda run: (run.append_metrics(3, 1), run.append_metrics(0)), Check.AUDITS_PASSED),
    "large audited error": (lambda run: run.append_metrics(3, max_error=0.21), Check.AUDITS_PASSED),
    "no hint": (lambda run: run.append_event(0, build_refusal("overloaded")), Check.RETRY_HINTS),
}


def read_events(run, event_type):
    return [event for event in history.read_history(run.get_history_path(0)) if isinstance(event, event_type)]


@pytest.mark.parametrize("name", HISTORY_VIOLATIONS)
def test_violation_in_a_record_is_caught_by_its_check_alone(run, name):
    plant_violation, check = HISTORY_VIOLATIONS[name]
    plant_violation(run)
    assert set(run.verify().violation_counts) == {check}


@pytest.mark.parametrize("stream", Stream)
@pytest.mark.parametrize("factor", [0.0, 2.0, 1.001])
def test_sketches_alone_catch_an_update_that_is_applied_with_another_weight(open_run, stream, factor):
    (group,) = open_run.ledger.peek_backlog().groups[stream]
    gradient_sum = open_run.ledger.peek_gradient_sums([group.group_id])[group.group_id] * np.float32(factor)
    open_run.replace_blob(
        lambda state: state.run.streams[stream].groups[group.group_id].blob_name,
        encode_compact_vector(gradient_sum, is_rounded=False),
    )
    assert open_run.verify().violation_counts == {Check.SKETCHES_MATCH: 1}
    open_run.restart_aggregator()
    open_run.finish_run()
    assert open_run.verify().violation_counts == {Check.SKETCHES_MATCH: 1}


@pytest.mark.parametrize(
    "change_state",
    [
        lambda state: state.change_lifecycle(state=RunState.SEALED),
        lambda state: [stream.groups.clear() for stream in state.run.streams.values()],
    ],
)
def test_unclaimed_update_that_no_round_will_apply_is_caught(open_run, change_state):
    open_run.call_leader(change_state)
    assert open_run.verify().violation_counts == {Check.ONE_ROUND: len(Stream)}


def test_every_check_has_a_planted_violation():
    planted = {check for _, check in (*LEDGER_VIOLATIONS.values(), *HISTORY_VIOLATIONS.values())}
    assert planted | {Check.SKETCHES_MATCH} == CHECKS


def test_report_lists_a_bounded_number_of_examples(run):
    run.ledger.iterate_phone_rows = list
    run.ledger.list_saved_steps = lambda phone_id: []
    findings = run.verify()
    assert findings.violation_counts[Check.ACKNOWLEDGED_SAVED] == 18
    assert len(findings.examples[Check.ACKNOWLEDGED_SAVED]) == MAX_EXAMPLE_COUNT
    assert "and 13 more" in findings.format_report()


@pytest.mark.parametrize("forged_name", [None, "step", "token count", "phone update"])
def test_update_after_the_end_of_a_history_is_caught_unless_the_phone_offered_it(open_run, forged_name):
    def create_id(name, *fields):
        return create_attempt_id(b"other key" if name == forged_name else b"key", *fields)

    open_run.append_event(0, open_run.build_join(0, 3, attempt_key=b"key"))
    step = build_update(0, 3, b"", batch_id=b"\1", epoch_index=1)
    token_count = step.token_count + (forged_name == "token count")
    step_id = create_id("step", 3, 1, b"\1", step.sample_count, token_count)
    open_run.ledger.commit_group("shard", [build_update(0, 3, step_id, batch_id=b"\1", epoch_index=1)])
    update_id = create_id("phone update", 3, step.token_count, 0)
    open_run.ledger.commit_group("shard", [build_phone_update(0, [3], update_id, version_number=0)])
    assert open_run.verify().violation_counts == ({Check.SAVED_WAS_SENT: 1} if forged_name else {})


@pytest.mark.parametrize(
    "has_session_ended",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a killed session may have lost its `commit` event"
            ),
        ),
    ],
)
def test_update_that_was_offered_but_never_sent_is_caught(open_run, has_session_ended):
    step = build_update(0, 3, b"", batch_id=b"\1", epoch_index=1)
    attempt_id = create_attempt_id(b"key", 3, 1, b"\1", step.sample_count, step.token_count)
    link = SimpleNamespace(uplink_bytes=0, downlink_bytes=0)
    with contextlib.closing(history.HistoryWriter(open_run.get_history_path(0), link)) as writer:
        writer.record_event(open_run.build_join(0, 3, attempt_key=b"key"))
        writer.add_offer(attempt_id)
        if has_session_ended:
            writer.record_event(history.ExitEvent(is_finished=False))
    assert not open_run.verify().violation_counts
    open_run.ledger.commit_group("shard", [build_update(0, 3, attempt_id, batch_id=b"\1", epoch_index=1)])
    assert open_run.verify().violation_counts == {Check.SAVED_WAS_SENT: 1}


def test_copy_of_a_history_that_lost_its_first_join_is_the_same_phone(run):
    path = run.get_history_path(0)
    (path.parent / "copy").mkdir()
    lines = (line for line in path.read_text().splitlines(keepends=True) if '"join"' not in line)
    (path.parent / "copy" / path.name).write_text("".join(lines))
    assert len(group_record_copies([path.parent], run.ledger)) == 1


@pytest.mark.parametrize("is_foreign", [False, True])
def test_history_that_names_no_run_is_a_copy_unless_its_versions_are_foreign(run, is_foreign):
    path = run.get_history_path(0)
    events = list(map(json.loads, path.read_text().splitlines()))
    join, grant = (next(event for event in events if event["event"] == name) for name in ("join", "grant"))
    start = {"event": "start", "format_version": history.HISTORY_FORMAT_VERSION}
    old_grant = grant | {"version_digest": "00" * 32} if is_foreign else grant
    copies = {
        "backup": (start, join | {"time": 1}, old_grant | {"time": 2}),
        "current": (start | {"run_id": run.ledger.run_id.hex()}, join | {"time": 3}),
    }
    for name, copy_events in copies.items():
        (path.parent / name).mkdir()
        (path.parent / name / path.name).write_text("".join(json.dumps(item) + "\n" for item in copy_events))
    assert len(group_record_copies([path.parent / name for name in copies], run.ledger)) == 1 + is_foreign


def test_update_that_either_copy_of_a_history_records_is_checked(run):
    path = run.get_history_path(0)
    lines = path.read_text().splitlines(keepends=True)
    commit_indexes = [index for index, line in enumerate(lines) if '"commit"' in line]
    (path.parent / "copy").mkdir()
    for copy_path, index in zip((path, path.parent / "copy" / path.name), commit_indexes, strict=False):
        copy_path.write_text("".join(lines[:index] + lines[index + 1 :]))
    findings = run.verify()
    assert (findings.violation_counts, findings.unrecorded_update_count) == ({}, 0)


def test_failed_audit_that_only_an_older_copy_of_the_metrics_records_is_caught(run):
    for name, sample_time, violation_count in (("backup", 2, 1), ("shard", 3, 0)):
        samples = (
            {"time": time, "audits_total": time, "audit_violations_total": count, "audit_max_error": 0.1}
            for time, count in ((1, 0), (sample_time, violation_count))
        )
        (run.directory / name).mkdir()
        lines = (json.dumps(sample) + "\n" for sample in samples)
        (run.directory / name / "metrics.jsonl").write_text("".join(lines))
    findings = run.verify()
    assert (findings.violation_counts, findings.audited_shard_count) == ({Check.AUDITS_PASSED: 1}, 1)
