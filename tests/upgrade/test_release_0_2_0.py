"""A run that release 0.2.0 began, and that was killed while it trained, opens whole and resumes."""

import json
from pathlib import Path

import pytest
import sqlalchemy as sa

from splittune.aggregator.process import create_run_optimizers
from splittune.audit.findings import Check
from splittune.errors import StoreUnavailableError
from splittune.run.directory import RunDirectory
from splittune.store.records import RunState, Stream
from splittune.store.schema import phones
from splittune.training.progress import RunProgress
from splittune.training.traffic_plan import TrafficPlan, create_traffic_planner
from tests.cluster_harness import run_command
from tests.ledger_fixtures import execute_statement
from tests.upgrade.old_run import (
    assert_next_run_has_complete_package,
    assert_simulation_resumes,
    verify_directory,
)

FIXTURE_PATH = Path(__file__).with_name("interrupted_run_0_2_0.tar.xz")


def test_every_receipt_version_and_weight_survives_the_migration(run, old_tables):
    with run.open_ledger() as ledger:
        for row in old_tables["shard_updates"]:
            assert ledger.find_saved_step(row["phone_id"], row["step_index"]).attempt_id == row["attempt_id"]
        for row in old_tables["phone_updates"]:
            assert (
                row["step_index"] in ledger.find_phone_update(row["phone_id"], row["step_index"]).step_indices
            )
        for row in old_tables["rounds"]:
            assert ledger.read_version_digest(Stream(row["stream"]), row["number"]) == row["digest"]
        for row in old_tables["versions"]:
            version = ledger.read_version(Stream(row["stream"]), row["number"])
            assert (version.weights.tobytes(), version.canonical) == (row["weights"], row["canonical"])
        for row in old_tables["optimizer_states"]:
            optimizer = ledger.peek_head(Stream(row["stream"])).optimizer
            assert optimizer.momentum.tobytes() == row["momentum"]
            assert optimizer.covariances.tobytes() == row["covariances"]
        status = ledger.read_status()
    assert max(row["number"] for row in old_tables["versions"]) > 0
    assert status.token_count == sum(row["token_count"] for row in old_tables["shard_updates"])


def test_unclaimed_updates_enter_a_round_and_the_run_verifies(run, old_tables):
    assert old_tables["unclaimed_groups"]
    with run.open_ledger() as ledger:
        ledger.set_run_state(RunState.DRAINING)
        assert run_command("aggregator", run.path).returncode == 0
        assert ledger.read_status().state is RunState.SEALED

    findings = verify_directory(run)
    assert not findings.violation_counts, findings.format_report()
    update_count = len(old_tables["shard_updates"]) + len(old_tables["phone_updates"])
    assert findings.item_counts[Check.SKETCHES_MATCH] == update_count


def test_interrupted_simulation_resumes_and_saves_every_sample_once_per_epoch(run, old_tables):
    assert_simulation_resumes(run, old_tables["phones"], old_tables["shard_updates"])


def test_next_run_has_a_complete_package(run):
    assert_next_run_has_complete_package(run)


def test_data_rich_run_keeps_its_noise_targets(run):
    plan_traffic = create_traffic_planner(run.bundle.manifest.settings, run.bundle.inspect_model())
    progress = RunProgress(reported_token_count=10**9, acknowledged_token_count=10**9)
    assert plan_traffic(progress) == TrafficPlan(run_progress=1.0)


def test_configured_learning_rate_is_not_scaled_by_the_size_of_the_run(run):
    manifest = json.loads(run.manifest_path.read_text())
    manifest["settings"]["training"] |= {"learning_rate": 1e-3, "epochs": 20}
    run.manifest_path.write_text(json.dumps(manifest))
    run = RunDirectory(run.path)
    optimizer = create_run_optimizers(run, run.bundle.inspect_model())[Stream.SHARD]
    plan = optimizer.plan_regularization(RunProgress(reported_token_count=10_000))
    assert (plan.learning_rate, plan.visit_factor, plan.dilation_factor) == (1e-3, 1, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 stored a withdrawal like a revocation")
def test_user_who_withdrew_under_0_2_0_may_enrol_in_the_next_run(run, old_tables):
    with run.open_ledger() as ledger:
        ledger.read_status()
        # The only change of this row that `leave` made for a withdrawal.
        is_phone = phones.c.phone_id == old_tables["phones"][0]["phone_id"]
        execute_statement(ledger.settings, phones.update().where(is_phone).values(is_revoked=True))
        assert not ledger.read_enrolment_policy().revoked_phones


def test_old_server_that_was_paused_or_partitioned_cannot_use_the_upgraded_store(run, old_tables):
    """Each transaction of 0.2.0 and 0.3.0 selects these columns."""
    statement = sa.text(f"SELECT {', '.join(old_tables['runs'][0].keys() - {'manifest'})} FROM runs")
    with run.open_ledger() as ledger:
        execute_statement(ledger.settings, statement)
        ledger.read_status()
    with pytest.raises(StoreUnavailableError, match="column"):
        execute_statement(ledger.settings, statement)
