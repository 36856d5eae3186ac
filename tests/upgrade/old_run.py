"""Fixtures that open the interrupted run in a test module's `FIXTURE_PATH`."""

import contextlib
import dataclasses
import shutil
import sqlite3
import tarfile
from pathlib import Path

import msgspec
import psycopg
import pytest

from splittune import load_phone_runtime
from splittune.audit.verification import verify_run
from splittune.run.certificates import create_authority
from splittune.run.directory import RunDirectory
from splittune.run.initialization import renew_certificate
from splittune.store.postgresql import parse_url
from splittune.store.records import RunState
from tests.cluster_harness import run_command

SAMPLE_COUNT = 151
EPOCH_COUNT = 3


@pytest.fixture
def old_tables(request, tmp_path, monkeypatch):
    """Unpack the fixture into the working directory, and return the rows of its store by table."""
    with tarfile.open(request.module.FIXTURE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)
    with contextlib.closing(sqlite3.connect("run/store.sqlite")) as connection:
        connection.row_factory = sqlite3.Row
        names = [
            row["name"] for row in connection.execute("SELECT name FROM sqlite_master WHERE type = 'table'")
        ]
        return {name: [dict(row) for row in connection.execute(f"SELECT * FROM {name}")] for name in names}


@pytest.fixture(params=["sqlite", pytest.param("postgresql", marks=pytest.mark.replicated_store)])
def run(request, old_tables):
    directory = RunDirectory(Path("run"))
    authority_pem, authority_key_pem = create_authority()
    (directory.phone_path / "authority.pem").write_text(authority_pem)
    directory.authority_key_path.write_text(authority_key_pem)
    renew_certificate(directory, authority_pem, ["127.0.0.1"])
    if request.param == "postgresql":
        url = request.getfixturevalue("replicated_store").url
        copy_tables_to_postgresql(old_tables, url)
        Path("run/store.sqlite").unlink()
        configuration = directory.server_configuration
        store = dataclasses.replace(configuration.store, url=url)
        directory.write_server_configuration(msgspec.structs.replace(configuration, store=store))
    return RunDirectory(directory.path)


def copy_tables_to_postgresql(tables, url):
    with psycopg.connect(**parse_url(url)) as connection:
        connection.execute(Path("postgresql_schema.sql").read_text())
        for name, rows in tables.items():
            for row in rows:
                values = [bool(value) if column.startswith("is_") else value for column, value in row.items()]
                connection.execute(f"INSERT INTO {name} VALUES ({', '.join(['%s'] * len(row))})", values)


def verify_directory(run):
    with run.open_ledger() as ledger:
        return verify_run(ledger, run.bundle.manifest.settings, [run.path], allows_subset=False)


def assert_simulation_resumes(run, old_phones, old_steps):
    inputs = ["--model", "model", "--data", "train.jsonl", "--eval-data", "held_out.jsonl"]
    options = ["--config", "settings.toml", "--store", run.server_configuration.store.url]
    result = run_command("simulate", *inputs, *options, "--output-dir", "run")
    assert result.returncode == 0, result.stderr

    findings = verify_directory(run)
    assert not findings.violation_counts, findings.format_report()
    with run.open_ledger() as ledger:
        steps = list(ledger.iterate_updates())
    for epoch_index in range(EPOCH_COUNT):
        assert sum(step.sample_count for step in steps if step.epoch_index == epoch_index) == SAMPLE_COUNT
    assert {step.phone_id for step in steps} == {row["phone_id"] for row in old_phones}
    assert {step.attempt_id for step in steps} > {row["attempt_id"] for row in old_steps}


def assert_next_run_has_complete_package(run):
    with run.open_ledger() as ledger:
        ledger.set_run_state(RunState.DRAINING)
    assert run_command("aggregator", run.path).returncode == 0
    result = run_command("init", "next", "--after", run.path)
    assert result.returncode == 0, result.stderr

    expected_digest = run.bundle.inspect_model().digest
    shutil.rmtree("model")
    assert load_phone_runtime("next/phone").spec.digest == expected_digest
