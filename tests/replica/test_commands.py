"""`splittune store` as an operator uses it: one process for each member."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time

import pytest

from splittune.replica.repair import MAX_LAG_SECONDS
from tests.deploy.scraping import MONITORING_DIRECTORY, ROOT, is_healthy, scrape_samples
from tests.faults.proxy import reserve_port
from tests.polling import wait_until
from tests.replica.commit_load import CommitLoad

COMMAND = [sys.executable, "-m", "splittune", "store"]


def run_store_command(directory, *arguments):
    return subprocess.run([*COMMAND, *arguments, "--state-dir", directory], capture_output=True, text=True)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["status"], "no store member runs in --state-dir"),
        (["--host", "a"], "give all three or none"),
        (
            ["--host", "a", "--peers", "b", "A:5440", "--secret-file", "secret"],
            "two members other than a:5440",
        ),
        (["--host", "a:x", "--peers", "b", "c", "--secret-file", "secret"], "HOST or HOST:PORT"),
        (["--host", "a", "--peers", "b", "c", "--secret-file", "secret"], "secret has 5 characters"),
    ],
)
def test_invalid_options_are_named(tmp_path, monkeypatch, arguments, message):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "secret").write_text("short\n")
    result = run_store_command(tmp_path, *arguments)
    assert result.returncode == 2
    assert message in result.stderr


def test_members_export_the_metrics_of_the_alerts_and_restart_in_turn_without_a_loss(tmp_path):
    (tmp_path / "secret").write_text("s" * 32)
    with contextlib.ExitStack() as stack:
        addresses = [f"127.0.0.1:{stack.enter_context(reserve_port())}" for _ in range(6)]
        hosts, metrics_addresses = addresses[:3], addresses[3:]

        def start_member(index):
            options = ["--state-dir", tmp_path / str(index), "--secret-file", tmp_path / "secret"]
            options += ["--host", hosts[index], "--peers", *set(hosts) - {hosts[index]}]
            process = subprocess.Popen([*COMMAND, *options, "--metrics", metrics_addresses[index]])
            stack.callback(stack.enter_context(process).terminate)
            return process

        def count_copies(index):
            return scrape_samples(metrics_addresses[index])["splittune_store_copies",][1]

        members = list(map(start_member, range(3)))
        wait_until(lambda: all(map(is_healthy, metrics_addresses)) and count_copies(0) == 3)
        exported_names = {key[0] for key in scrape_samples(metrics_addresses[0])}
        for path in (
            MONITORING_DIRECTORY / "alerts.yml",
            MONITORING_DIRECTORY / "grafana-dashboard.json",
            ROOT / "docs/operating/store.md",
        ):
            names = set(re.findall(r"splittune_store_\w+", path.read_text()))
            assert names
            assert names <= exported_names, path
        assert "needs no forced recovery" in run_store_command(tmp_path / "0", "recover").stderr

        with CommitLoad((tmp_path / "0" / "url").read_text().strip()) as load:
            for index in range(2):
                members[index].terminate()
                assert members[index].wait() == 130
                load.wait_for_commits()
                wait_until(lambda: count_copies(2) == 2)
                status = run_store_command(tmp_path / "2", "status").stdout
                assert f"{hosts[index]}: unreachable" in status
                members[index] = start_member(index)
                wait_until(lambda: is_healthy(metrics_addresses[index]))  # noqa: B023
            assert load.find_violations() == set()
        wait_until(
            lambda: "healthy; complete up to log entry" in run_store_command(tmp_path / "2", "status").stdout
        )
        wait_until(lambda: "keeps 3 copies" in run_store_command(tmp_path / "1", "status").stdout)

        # A member that is paused, and then cannot reach a peer, knows nothing about the commits meanwhile.
        with contextlib.ExitStack() as pauses:
            for member in members:
                member.send_signal(signal.SIGSTOP)
                pauses.callback(member.send_signal, signal.SIGCONT)
                os.waitid(os.P_PID, member.pid, os.WSTOPPED)
            time.sleep(MAX_LAG_SECONDS)
            members[2].send_signal(signal.SIGCONT)
            assert not is_healthy(metrics_addresses[2])
    result = run_store_command(tmp_path / "1", "status")
    assert (result.returncode, result.stdout) == (2, "")
