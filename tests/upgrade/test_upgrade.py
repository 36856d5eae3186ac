"""A run that release 0.1.0 began, and that was killed while it trained, opens whole and resumes."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import sqlalchemy as sa

from splittune.audit.findings import Check
from splittune.errors import StoreUnavailableError
from splittune.store.migrations import two_streams
from splittune.store.records import RunState, Stream
from tests.cluster_harness import run_command
from tests.ledger_fixtures import execute_statement
from tests.upgrade.old_run import (
    assert_next_run_has_complete_package,
    assert_simulation_resumes,
    verify_directory,
)

FIXTURE_PATH = Path(__file__).with_name("interrupted_run_0_1_0.tar.xz")


def test_update_enrolment_names_only_the_phone_directory(run):
    """The run has no package that a phone could download with an enrolment file."""
    result = run_command("admin", run.path, "update-enrolment")
    assert (result.returncode, result.stdout) == (0, f"Give phones {run.phone_path}\n")
    assert not run.enrolment_path.exists()


def test_every_receipt_version_and_weight_survives_the_migration(run, old_tables):
    with run.open_ledger() as ledger:
        for row in old_tables["updates"]:
            key = (row["phone_id"], row["step_index"])
            assert ledger.find_saved_step(*key).attempt_id == row["attempt_id"]
            assert ledger.find_phone_update(*key).step_indices == (row["step_index"],)
        for row in old_tables["rounds"]:
            assert {ledger.read_version_digest(stream, row["number"]) for stream in Stream} == {row["digest"]}
        for row in old_tables["versions"]:
            assert ledger.read_adapters(row["number"]).weights.tobytes() == row["weights"]
            assert ledger.read_version(Stream.PHONE, row["number"]).canonical == row["phone_canonical"]
        latest = max(old_tables["versions"], key=lambda row: row["number"])
        assert latest["number"] > 0
        assert ledger.read_adapters().weights.tobytes() == latest["weights"]

        phone, shard = (ledger.peek_head(stream) for stream in (Stream.PHONE, Stream.SHARD))
        assert phone.version.weights.size == run.bundle.inspect_model().phone_layout.value_count
        for name in ("momentum", "covariances"):
            joined = np.concatenate([getattr(head.optimizer, name) for head in (phone, shard)])
            assert joined.tobytes() == old_tables["optimizer_states"][0][name]
        status = ledger.read_status()
    token_count = sum(row["token_count"] for row in old_tables["updates"])
    assert status.token_count == status.phone_stream.token_count == token_count
    assert (status.progress.reported_token_count, status.phone_count) == (token_count, 5)


def test_unclaimed_updates_enter_one_round_of_each_stream_and_the_run_verifies(run, old_tables):
    expected_sum = sum(np.frombuffer(row["gradient_sum"], "<f4") for row in old_tables["unclaimed_groups"])
    with run.open_ledger() as ledger:
        groups = ledger.peek_backlog().groups
        sums = [
            sum(ledger.peek_gradient_sums([group.group_id for group in groups[stream]]).values())
            for stream in (Stream.PHONE, Stream.SHARD)
        ]
        np.testing.assert_allclose(np.concatenate(sums), expected_sum, atol=1e-5 * np.abs(expected_sum).max())
        assert not verify_directory(run).violation_counts
        ledger.set_run_state(RunState.DRAINING)
        assert run_command("aggregator", run.path).returncode == 0
        assert ledger.read_status().state is RunState.SEALED

    findings = verify_directory(run)
    assert not findings.violation_counts, findings.format_report()
    assert findings.item_counts[Check.SKETCHES_MATCH] == 2 * len(old_tables["updates"])
    assert findings.item_counts[Check.ACKNOWLEDGED_SAVED] >= 20


def test_batch_that_the_old_release_saved_repeatedly_in_an_epoch_keeps_all_its_steps(run, old_tables):
    statement = sa.text("UPDATE updates SET batch_id = phone_id, epoch_index = 0")
    execute_statement(run.resolve_store(run.server_configuration.store), statement)
    with run.open_ledger() as ledger:
        steps = list(ledger.iterate_updates())
    assert {step.attempt_id for step in steps} == {row["attempt_id"] for row in old_tables["updates"]}
    assert [step.step_index for step in steps if step.batch_id == step.phone_id] == [0] * 5


def test_interrupted_migration_changes_nothing_and_concurrent_ones_apply_once(run, old_tables, monkeypatch):
    def count_updates(_):
        with run.open_ledger() as ledger:
            return ledger.read_status().update_count

    def fail_migration(*arguments):
        raise OSError("the disk is full")

    with monkeypatch.context() as patch:
        patch.setattr(two_streams._RunMigration, "_split_group", fail_migration)
        with pytest.raises(StoreUnavailableError):
            count_updates(0)
    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(count_updates, range(3))) == [len(old_tables["updates"])] * 3


@pytest.mark.parametrize(
    ("codec_name", "block_value_count", "canonical_bytes", "block_count"),
    [
        ("none", 24_576, 98_305, 6),
        ("svd", 65_536, 262_145, 16),
        ("calibrated", 24_576, 98_308, 6),
        ("calibrated", 65_536, 262_148, 16),
        ("calibrated", 15_360, 61_448, 30),
    ],
)
def test_size_of_the_phone_stream_follows_from_the_canonical_form(
    codec_name, block_value_count, canonical_bytes, block_count
):
    """The sizes are those of distilgpt2, pythia-1b and SmolLM2-135M at rank 8."""
    settings = {"codec": {"name": codec_name}, "model": {"cut_block": 2}}
    value_count = two_streams._count_phone_values(settings, canonical_bytes, block_count * block_value_count)
    assert value_count == 2 * block_value_count


def test_interrupted_simulation_resumes_and_saves_every_sample_once_per_epoch(run, old_tables):
    assert_simulation_resumes(run, old_tables["phones"], old_tables["updates"])


def test_next_run_has_a_complete_package(run):
    assert_next_run_has_complete_package(run)
