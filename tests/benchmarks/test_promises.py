import ast
import dataclasses
import fcntl
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from benchmarks.promises import check
from benchmarks.promises.checks.aggregation import iterate_rounds
from benchmarks.promises.checks.limits import is_token_count_unknown
from benchmarks.promises.deployment import ROLES, Deployment, Fault
from benchmarks.promises.mutations import EXTENDED_MUTATIONS, MUTATIONS, find_finished_attempt, find_update
from benchmarks.promises.record import read_record
from benchmarks.promises.rehearsal import reserve_addresses, run_rehearsal
from tests.benchmarks.commands import ROOT
from tests.programs import require_namespaces
from tests.tiny_models import create_tiny_model

EPISODES = [
    [Fault("pause", ("shard1",))],
    [Fault("snapshot", ROLES, 0, 0)],
    [Fault("revoke-phone", (), 0, 0), Fault("old_disk", ("primary", "shard0", "store1"), 2, 2)],
    [Fault("pause-run", (), 0, 3), Fault("rotate-key", (), 0, 0)],
    [Fault("pause", ("aggregator1",))],
    [Fault("drain-shard", ("shard1",), 6, 6)],
]


def record_rehearsal(output_directory, addresses):
    deployment = Deployment(
        seed=0,
        model=str(create_tiny_model("gpt2", output_directory / "model")),
        addresses=addresses,
        episodes=EPISODES,
        episode_seconds=8,
        warm_up_seconds=2,
        slot_count=8,
        in_flight_token_count=2000,
        round_token_count=512,
    )
    run_rehearsal(output_directory, deployment)


@pytest.fixture(scope="module")
def rehearsal_record(request, tmp_path_factory):
    """All of xdist's workers share one rehearsal."""
    base_directory = tmp_path_factory.getbasetemp()
    if hasattr(request.config, "workerinput"):
        base_directory = base_directory.parent
    directory = base_directory / "rehearsal"
    with directory.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not directory.exists():
            directory.mkdir()
            with reserve_addresses() as addresses:
                record_rehearsal(directory, addresses)
    return read_record(directory / "records")


def assert_check_holds(name, record):
    comparison_count, violations = check.run_check(name, record)
    assert comparison_count, f"{name} compared nothing"
    assert not violations, name


@pytest.mark.replicated_store
def test_every_check_holds_in_a_rehearsal(rehearsal_record):
    check.print_summary(rehearsal_record)
    for name in check.CHECKS:
        # The timed checks need longer faults, which the next test has.
        if name not in check.TIMED_CHECKS:
            assert_check_holds(name, rehearsal_record)


@pytest.mark.replicated_store
def test_commits_resume_and_phones_move_during_real_partitions(tmp_path):
    require_namespaces()
    subprocess.run(
        [sys.executable, "-m", "tests.benchmarks.partition_rehearsal", tmp_path], cwd=ROOT, check=True
    )
    record = read_record(tmp_path / "records")
    check.print_summary(record)
    for name in ("faults_under_load", "failover", "rerouting", "step_receipts_saved", "session_errors"):
        assert_check_holds(name, record)


def read_stored_record(directory):
    """The record is from the rehearsal above.

    Timing decides which sessions of a new record can be mutated.
    """
    with tarfile.open(Path(__file__).with_name("promise_record.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return read_record(directory / "records")


def test_every_check_detects_its_planted_violation(tmp_path):
    record = read_stored_record(tmp_path)
    assert check.CHECKS.keys() == MUTATIONS.keys()
    assert check.EXTENDED_CHECKS.keys() == EXTENDED_MUTATIONS.keys()
    for name in check.CHECKS:
        count, violations = check.run_check(name, record)
        assert count and not violations and check.detects_mutation(name, record), name


def test_round_counts_detects_one_update_with_a_weight_of_zero(tmp_path):
    record = read_stored_record(tmp_path)
    row, (update, *other_updates) = next(iterate_rounds(record))
    row["weighted_token_count"] = sum(other["weight"] * other["token_count"] for other in other_updates)
    update["weight"] = 0.0
    assert check.run_check("round_counts", record)[1] == [(row["stream"], row["number"])]


@pytest.mark.parametrize(
    ("offered_slots", "grant", "violation_count"),
    [
        ([0, 2], {"version": 0, "page_mask": 0b100}, 0),
        ([0, 2], {"version": 0, "page_mask": 0b010}, 1),
        ([0, 2], {"version": 1, "page_mask": 0}, 1),
        (None, {"version": 0, "page_mask": 0}, 1),
    ],
)
def test_frame_references_detects_a_dictionary_that_was_not_granted(
    tmp_path, offered_slots, grant, violation_count
):
    record = read_stored_record(tmp_path)
    attempt = next(attempt for attempt in record.list_saved_attempts() if not attempt.grant["version"])
    for exchange in attempt.exchanges:
        for side in ("request", "reply"):
            if frame := exchange[side].get("frame"):
                frame["dictionary_digest"] = "00"
    attempt.offer.pop("dictionary", None)
    attempt.grant.update(grant)
    if offered_slots is not None:
        attempt.offer["dictionary"] = {"page_slots": offered_slots}
    assert len(check.run_check("frame_references", record)[1]) == violation_count


def test_gradients_delivered_detects_a_missing_update_and_a_missing_cut_gradient(tmp_path):
    record = read_stored_record(tmp_path)
    del find_finished_attempt(record).exchanges[-1]["reply"]["frame"]
    assert len(check.run_check("gradients_delivered", record)[1]) == 1
    for attempt in record.list_saved_attempts():
        find_update(record, "shard", attempt.offer["attempt_id"])["phone_update_index"] = None
    assert len(check.run_check("gradients_delivered", record)[1]) > 1


def test_refusals_accepts_an_update_conflict_only_if_the_ledger_shows_it(tmp_path):
    record = read_stored_record(tmp_path)
    original = next(
        exchange
        for exchange, _ in record.list_replies("update", "receipt")
        if len(exchange["request"]["update"]["step_indexes"]) > 1
    )
    update = original["request"]["update"] | {"update_id": "refused"}
    refusal = {"code": "step_conflict", "hint_milliseconds": 0, "detail": ""}

    def count_violations(session, **changes):
        request, reply = {"update": update | changes}, {"update": {"refusal": refusal}}
        exchange = original | {"session": session, "request": request, "reply": reply, "name": "update"}
        changed_record = dataclasses.replace(record, exchanges=[*record.exchanges, exchange])
        return len(check.run_check("refusals", changed_record)[1])

    other_session = dict(original["session"])
    assert count_violations(other_session) == 1
    first_index = update["step_indexes"][0]
    first_step = record.index_updates("shard")[original["phone_id"], first_index]
    overlap = {"step_indexes": [first_index], "token_count": first_step["token_count"]}
    for changes in (overlap, {"token_count": update["token_count"] + 1}):
        assert count_violations(original["session"], **changes) == 1
        assert count_violations(other_session, **changes) == 0


def test_token_count_of_a_step_that_join_listed_before_its_replay_is_known(tmp_path):
    record = read_stored_record(tmp_path)
    steps = record.index_updates("shard")
    listings = [
        (join["session"], steps[join["phone_id"], listed["receipt"]["step_index"]])
        for join, listed_steps in record.list_replies("saved_steps")
        for listed in listed_steps
    ]
    assert listings and not any(is_token_count_unknown(record, *listing) for listing in listings)


def test_checks_import_nothing_from_the_package():
    directory = Path(check.__file__).parent
    names = ("check", "deployment", "disk_scan", "json_lines", "log_files", "machine", "mutations")
    names += ("adapters", "messages", "record", "wire")
    for path in [*directory.glob("checks/*.py"), *(directory / f"{name}.py" for name in names)]:
        nodes = ast.walk(ast.parse(path.read_text()))
        imports = [ast.unparse(node) for node in nodes if isinstance(node, ast.Import | ast.ImportFrom)]
        assert "splittune" not in "".join(imports), path
