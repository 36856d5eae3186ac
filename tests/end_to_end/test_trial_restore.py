"""A trial restore from a physical backup, beside the running original."""

import json
import re
import shutil
import signal
import sqlite3
import subprocess
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

import psycopg
import pytest

from splittune.protocol.enrolment_file import read_enrolment_file
from splittune.replication.processes import (
    create_service_directory,
    find_postgres_directory,
    run_program,
    start_program,
)
from splittune.run.directory import RunDirectory
from splittune.simulation.local_cluster import reserve_shard_urls
from splittune.store.records import RunState
from tests.cluster_harness import run_command, start_harness
from tests.end_to_end.manual_phone import ManualPhone, retry_refused
from tests.faults.proxy import reserve_port
from tests.faults.test_store_rollback import copy_database
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

RELEASE_CLAIMS = "UPDATE shard_leases SET claimed_token_count = 0, claimed_phone_count = 0"


class SqliteStore:
    url = "sqlite:///store.sqlite"

    def restore_backup(self, original, trial):
        store_path = trial.path / "store.sqlite"
        copy_database(original.path / "store.sqlite", store_path)
        with closing(sqlite3.connect(store_path)) as connection, connection:
            # A copy of PostgreSQL's data directory has the store ID that the run has recorded.
            connection.execute("UPDATE runs SET store_id = ?", [str(store_path.stat().st_ino)])
            connection.execute(RELEASE_CLAIMS)


class PostgresqlStore:
    def __init__(self, stack):
        self._stack = stack
        # Under root, pytest's own temporary directories are closed to the user that runs PostgreSQL.
        self._directory = create_service_directory(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        self._run_program("initdb", "--pgdata=original", "--username=owner", "--auth=trust")
        self.url = self._start_server("original")

    def restore_backup(self, original, trial):
        self._run_program("pg_basebackup", "--pgdata=trial", f"--dbname={self.url}", "--checkpoint=fast")
        url = self._start_server("trial")
        with psycopg.connect(url) as connection:
            connection.execute(RELEASE_CLAIMS)
        configuration = json.loads(trial.server_configuration_path.read_text())
        configuration["store"]["url"] = url
        trial.server_configuration_path.write_text(json.dumps(configuration))

    def _run_program(self, name, *arguments):
        run_program([find_postgres_directory() / name, *arguments, "--no-sync"], self._directory)

    def _start_server(self, name):
        port = self._stack.enter_context(reserve_port())
        program_directory = find_postgres_directory()
        command = [program_directory / "postgres", "-D", name, "-h", "127.0.0.1", "-p", str(port), "-k", ""]
        server = self._stack.enter_context(start_program(command, self._directory))
        self._stack.callback(server.send_signal, signal.SIGQUIT)
        url = f"postgresql://owner@127.0.0.1:{port}/postgres"
        wait_until(lambda: subprocess.call([program_directory / "pg_isready", "-q", "-d", url]) == 0)
        return url


@pytest.fixture(params=["sqlite", pytest.param("postgresql", marks=pytest.mark.replicated_store)])
def store(request):
    with ExitStack() as stack:
        yield SqliteStore() if request.param == "sqlite" else PostgresqlStore(stack)


@pytest.mark.parametrize("server_role", ["aggregator", "shard"])
def test_trial_restore_uses_no_server_of_the_original(tmp_path, store, server_role):
    # The copied leases must outlast the start of the trial's shard.
    values = {"codec.name": "none", "store.lease_seconds": 600, "store.url": store.url}
    with start_harness(tmp_path, values) as harness, reserve_shard_urls(1) as (url,):
        wait_until(lambda: harness.ledger.renew_lease(None).aggregators)
        trial = RunDirectory(tmp_path / "trial")
        for name in ("phone", "server"):
            shutil.copytree(harness.run.path / name, trial.path / name)
        store.restore_backup(harness.run, trial)
        harness.run = trial
        harness.start_shard(1, url)
        with trial.open_ledger() as ledger:
            wait_until(lambda: len(ledger.read_status().shards) == 2)
            with ManualPhone(harness, url) as phone:
                if server_role == "shard":
                    reply = retry_refused(lambda: phone.join(preferred_shard_id="shard-0"))
                    assert [shard.url for shard in reply.shards] == [url]
                else:
                    retry_refused(phone.run_step)
                    assert ledger.read_status().update_count == 1
        assert harness.ledger.read_status().state is RunState.OPEN


def test_manual_procedure_sends_trial_phones_only_to_trial_shards(tmp_path):
    manual = (Path(__file__).parents[2] / "docs/operating/operations.md").read_text()
    procedure = manual.partition("for a trial restore")[2].partition("\n#")[0]
    trial = RunDirectory(tmp_path / "trial")
    model_directory = create_tiny_model("gpt_neox", tmp_path / "model")
    options = ["--model", model_directory, "--codec", "none", "--shard-url", "https://127.0.0.1:2"]
    run_command("init", trial.path, *options).check_returncode()
    (trial.phone_path / "shards.txt").write_text("https://127.0.0.1:1\n")
    for action in re.findall(r"`splittune admin trial (\S+)`", procedure):
        run_command("admin", trial.path, action).check_returncode()
    assert read_enrolment_file(trial.enrolment_path).shard_urls == ("https://127.0.0.1:1",)
