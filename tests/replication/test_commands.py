"""`splittune store` as an operator uses it: one process for each member."""

import contextlib
import dataclasses
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from splittune.replication.credentials import write_tls_files
from splittune.replication.local_store import _reserve_ports
from splittune.replication.settings import PORTS_PER_MEMBER
from tests.commit_load import CommitLoad
from tests.deploy.scraping import MONITORING_DIRECTORY, ROOT, is_healthy, scrape_samples
from tests.polling import wait_until
from tests.replicated_store_fixture import find_roles

pytestmark = pytest.mark.replicated_store

COMMAND = [sys.executable, "-m", "splittune", "store"]


def run_store_command(action, directory, *options):
    return subprocess.run(
        [*COMMAND, action, "--state-dir", directory, *options], capture_output=True, text=True
    )


def test_forced_recovery_states_the_loss_and_outranks_the_member_that_returns(store):
    primary, outdated, empty = find_roles(store)
    directory = store.members[outdated].directory
    assert "needs no forced recovery" in run_store_command("recover", directory, "--accept-data-loss").stderr
    with CommitLoad(store.url) as load:
        store.kill_member(empty)
        load.wait_for_commits()
        store.kill_member(primary, outdated)
        store.wipe_member(empty)
        store.restart_member(outdated)
        wait_until(lambda: "and 1 is ready" in run_store_command("recover", directory).stderr)

        store.restart_member(empty)
        wait_until(lambda: "add --accept-data-loss" in run_store_command("recover", directory).stderr)
        assert load.count_new_commits(3) == 0
        result = run_store_command("recover", directory, "--accept-data-loss")
        assert result.returncode == 0
        assert f"{store.members[primary].address}: unreachable" in result.stdout
        assert re.search(
            rf"{store.members[outdated].address}, with the commits up to 2\S+ \S+ UTC", result.stdout
        )
        load.wait_for_commits()

        store.restore_members()
        load.wait_for_commits()
        assert load.find_lost_commits() == set()


def test_status_names_a_directory_without_a_member(tmp_path):
    result = run_store_command("status", tmp_path)
    assert result.returncode == 2
    assert f"no store member runs in --state-dir {tmp_path}" in result.stderr


def test_status_of_a_member_ends_with_its_supervisor(store):
    directory = store.members[0].directory
    wait_until(lambda: "keeps 3 copies" in run_store_command("status", directory).stdout)
    store.kill_member(0, 1, 2)
    # The age of the file must not be what ends it.
    os.utime(directory / "postgres/status.json", (time.time() + 600,) * 2)
    result = run_store_command("status", directory)
    assert (result.returncode, result.stdout) == (2, "")


def test_store_ignores_the_libpq_settings_of_other_services(store, tmp_path, monkeypatch):
    settings = dataclasses.replace(store.members[0], secret="u" * 32, directory=tmp_path)
    tls_files = write_tls_files(settings)
    (tmp_path / ".postgresql").mkdir()
    tls_files.authority.rename(tmp_path / ".postgresql/root.crt")
    tls_files.certificate.rename(tmp_path / ".postgresql/postgresql.crt")
    monkeypatch.setenv("HOME", str(tmp_path))
    with monkeypatch.context() as patch:
        patch.setenv("PGSERVICE", "absent")
        store.restart_member(0)
    store.wait_until_healthy()
    with CommitLoad(store.url) as load:
        assert load.find_lost_commits() == set()


def test_members_export_the_metrics_of_the_alerts_and_stop_without_a_loss():
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory = Path(name)
        directory.chmod(0o755)
        (directory / "secret").write_text("s" * 32)
        first_port = _reserve_ports(stack)
        ports = [first_port + index * PORTS_PER_MEMBER for index in range(3)]
        hosts = [f"127.0.0.1:{port}" for port in ports]
        metrics_addresses = [f"127.0.0.1:{port + 2}" for port in ports]
        members = []
        for index, host in enumerate(hosts):
            options = ["--state-dir", directory / str(index), "--secret-file", directory / "secret"]
            options += [
                "--host",
                host,
                "--peers",
                *set(hosts) - {host},
                "--metrics",
                metrics_addresses[index],
            ]
            members.append(stack.enter_context(subprocess.Popen([*COMMAND, *options])))
            stack.callback(members[index].terminate)

        def read_metric(index, metric_name):
            return scrape_samples(metrics_addresses[index])[f"splittune_store_{metric_name}",][1]

        wait_until(lambda: all(map(is_healthy, metrics_addresses)))
        assert [read_metric(index, "member_primary") for index in range(3)] == [1, 0, 0]
        assert read_metric(0, "copies") == 3
        exported_names = {key[0] for key in scrape_samples(metrics_addresses[0])}
        for path in (*MONITORING_DIRECTORY.glob("[ag]*"), ROOT / "docs/operating/store.md"):
            names = set(re.findall(r"splittune_store_\w+", path.read_text()))
            assert names
            assert names <= exported_names, path

        with CommitLoad((directory / "0" / "url").read_text().strip()) as load:
            members[0].terminate()
            assert members[0].wait() == 130
            load.wait_for_commits()
            assert load.find_lost_commits() == set()
        assert (read_metric(1, "copies"), read_metric(1, "reachable_peers")) == (2, 1)
        wait_until(lambda: "keeps 2 copies" in run_store_command("status", directory / "1").stdout)
