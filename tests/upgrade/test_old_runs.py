"""A run that an earlier release began, and that was killed while it trained, verifies and resumes."""

import contextlib
import dataclasses
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import msgspec
import pytest

from splittune import load_phone_runtime
from splittune.aggregator.process import create_run_optimizers
from splittune.audit.findings import Check
from splittune.audit.verification import verify_run
from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError
from splittune.ledger.records import RunState, Stream
from splittune.run.certificates import create_authority
from splittune.run.directory import RunDirectory
from splittune.run.initialization import renew_certificate
from splittune.run.store_copies import back_up_run, restore_run
from splittune.simulation.replicated_store import ReplicatedStore
from splittune.training.progress import RunProgress
from splittune.training.traffic_plan import TrafficPlan, create_traffic_planner
from tests.cluster_harness import build_command, run_command
from tests.polling import wait_until
from tests.store_servers import postgresql_server  # noqa: F401
from tests.upgrade.old_stores import RELEASES, OldMember, OldRun, build_former_url

SAMPLE_COUNT = 151
EPOCH_COUNT = 3
# test_store_import.py imports every release from every kind of store.
RESUMED_RUNS = [
    *((release, "sqlite") for release in RELEASES),
    pytest.param("0_1_0", "postgresql", marks=pytest.mark.replicated_store),
    pytest.param("0_4_0", "members", marks=pytest.mark.replicated_store),
]


@pytest.fixture
def open_old_run(request, tmp_path, monkeypatch):
    """A function that unpacks a run into the working directory, and returns it and its directory."""
    monkeypatch.chdir(tmp_path)
    with contextlib.ExitStack() as stack:

        def open_run(release, store_kind="sqlite"):
            old, directory = OldRun(release, tmp_path), RunDirectory(Path("run"))
            authority_pem, authority_key_pem = create_authority()
            (directory.phone_path / "authority.pem").write_text(authority_pem)
            directory.authority_key_path.write_text(authority_key_pem)
            renew_certificate(directory, authority_pem, ["127.0.0.1"])
            if store_kind != "sqlite":
                if store_kind == "postgresql":
                    url = request.getfixturevalue("postgresql_server").create_database()
                    old.copy_to_postgresql(url)
                else:
                    url = start_members(old, stack)
                old.sqlite_path.unlink()
                configuration = directory.server_configuration
                store = dataclasses.replace(configuration.store, url=url)
                directory.write_server_configuration(msgspec.structs.replace(configuration, store=store))
            return old, RunDirectory(directory.path)

        yield open_run


def start_members(old, stack):
    """The third member has an empty disk."""
    # Under root, pytest's own temporary directories are closed to the user that runs PostgreSQL.
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    directory.chmod(0o755)
    with OldMember(old) as primary, OldMember(primary=primary) as standby:
        standby.save_disk(directory / "member1")
        primary.save_disk(directory / "member0")
    return build_former_url(stack.enter_context(ReplicatedStore(directory)))


def verify_directory(run):
    with run.open_ledger() as ledger:
        findings = verify_run(ledger, run.bundle.manifest.settings, [run.path], allows_subset=False)
    assert not findings.violation_counts, findings.format_report()
    return findings


def seal_run(run):
    run.upgrade_store()
    with run.open_ledger() as ledger:
        ledger.set_run_state(RunState.DRAINING)
    with subprocess.Popen(build_command("aggregator", run.path)) as aggregator, run.open_ledger() as ledger:
        try:
            wait_until(lambda: aggregator.poll() or ledger.read_status().state is RunState.SEALED)
            assert ledger.read_status().state is RunState.SEALED
        finally:
            aggregator.terminate()


def assert_simulation_resumes(old, run):
    inputs = ["--model", "model", "--data", "train.jsonl", "--eval-data", "held_out.jsonl"]
    options = [] if old.sqlite_path.exists() else ["--store", run.server_configuration.store.url]
    result = run_command("simulate", *inputs, *options, "--config", "settings.toml", "--output-dir", "run")
    assert result.returncode == 0, result.stderr

    verify_directory(run)
    with run.open_ledger() as ledger:
        steps = list(ledger.iterate_updates())
    for epoch_index in range(EPOCH_COUNT):
        assert sum(step.sample_count for step in steps if step.epoch_index == epoch_index) == SAMPLE_COUNT
    assert {step.phone_id for step in steps} == {
        row["phone_id"] for row in old.tables["phones"] if not row.get("is_evaluating")
    }
    assert {step.attempt_id for step in steps} > {row["attempt_id"] for row in old.steps}


@pytest.mark.parametrize(("release", "store_kind"), RESUMED_RUNS)
def test_interrupted_simulation_resumes_and_saves_every_sample_once_per_epoch(
    open_old_run, release, store_kind
):
    assert_simulation_resumes(*open_old_run(release, store_kind))


@pytest.mark.parametrize("release", RELEASES)
def test_unclaimed_updates_enter_a_round_and_the_next_run_has_a_complete_package(open_old_run, release):
    old, run = open_old_run(release)
    seal_run(run)
    findings = verify_directory(run)
    phone_updates = old.tables.get("updates") or old.tables["phone_updates"]
    assert findings.item_counts[Check.SKETCHES_MATCH] == len(old.steps) + len(phone_updates)
    assert findings.item_counts[Check.ACKNOWLEDGED_SAVED] >= 20

    result = run_command("init", "next", "--after", run.path)
    assert result.returncode == 0, result.stderr
    # Servers may run on the log of a later run of the same chain.
    assert "start all servers from this directory" in result.stdout and "take it up" not in result.stdout
    expected_digest = run.bundle.inspect_model().digest
    shutil.rmtree("model")
    assert load_phone_runtime("next/phone").spec.digest == expected_digest


@pytest.mark.parametrize("release", ["0_1_0", "0_4_0"])
def test_only_a_command_that_writes_upgrades_the_store(open_old_run, release):
    old, run = open_old_run(release)
    for arguments in (["status", "run"], ["verify", "run"], ["admin", "run", "backup", "backup"]):
        result = run_command(*arguments)
        assert result.returncode == 0, result.stderr
    with run.open_ledger() as ledger, pytest.raises(ConfigurationError, match="older release"):
        ledger.set_run_state(RunState.PAUSED)
    assert old.read_tables() == old.tables
    assert not Path("run/store.sqlite.objects").exists()

    run_command("admin", "run", "rotate", "admin-secret").check_returncode()
    assert old.read_tables()["schema_version"] == [{"version": 5}]


def test_backup_does_not_hide_later_commits_of_the_old_release(open_old_run):
    old, run = open_old_run("0_4_0")
    backup = StoreSettings(url=f"file:{Path.cwd()}/backup")
    back_up_run(run.ledger_access, backup)
    old.execute_script("UPDATE runs SET state = 'paused'")
    with pytest.raises(ConfigurationError, match="commits that the backup lacks"):
        restore_run(run.ledger_access, backup)
    with run.open_ledger() as ledger:
        assert ledger.read_status().state is RunState.PAUSED


def test_update_enrolment_of_0_1_0_names_only_the_phone_directory(open_old_run):
    """The run has no package that a phone could download with an enrolment file."""
    _, run = open_old_run("0_1_0")
    result = run_command("admin", run.path, "update-enrolment")
    assert (result.returncode, result.stdout) == (0, f"Give phones {run.phone_path}\n")
    assert not run.enrolment_path.exists()


def test_data_rich_run_of_0_2_0_keeps_its_noise_targets(open_old_run):
    _, run = open_old_run("0_2_0")
    plan_traffic = create_traffic_planner(run.bundle.manifest.settings, run.bundle.inspect_model())
    progress = RunProgress(reported_token_count=10**9, acknowledged_token_count=10**9)
    assert plan_traffic(progress) == TrafficPlan(run_progress=1.0)


def test_configured_learning_rate_of_0_2_0_is_not_scaled_by_the_size_of_the_run(open_old_run):
    _, run = open_old_run("0_2_0")
    manifest = json.loads(run.manifest_path.read_text())
    manifest["settings"]["training"] |= {"learning_rate": 1e-3, "epochs": 20}
    run.manifest_path.write_text(json.dumps(manifest))
    run = RunDirectory(run.path)
    optimizer = create_run_optimizers(run, run.bundle.inspect_model())[Stream.SHARD]
    plan = optimizer.plan_regularization(RunProgress(reported_token_count=10_000))
    assert (plan.learning_rate, plan.visit_factor, plan.dilation_factor) == (1e-3, 1, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 stored a withdrawal like a revocation")
def test_user_who_withdrew_under_0_2_0_may_enrol_in_the_next_run(open_old_run):
    old, run = open_old_run("0_2_0")
    # The only change of this row that `leave` made for a withdrawal.
    old.execute_script("UPDATE phones SET is_revoked = 1 WHERE rowid = 1")
    with run.open_ledger() as ledger:
        assert not ledger.read_activity().revoked_phone_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the run's store has no trace of that phone")
def test_phone_of_a_previous_run_with_another_store_can_be_revoked(open_old_run):
    old, run = open_old_run("0_3_0")
    manifest = json.loads(run.manifest_path.read_text()) | {"previous_runs": {"0" * 32: "0" * 64}}
    run.manifest_path.write_text(json.dumps(manifest))
    old.execute_script(f"UPDATE runs SET manifest = x'{run.manifest_path.read_bytes().hex()}'")
    result = run_command("admin", run.path, "revoke-phone", "ab" * 16)
    if result.returncode and "no such phone" not in result.stderr:
        pytest.fail(result.stderr)
    assert result.returncode == 0
