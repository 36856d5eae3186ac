"""A trial restore from a physical backup, beside the running original."""

import re
import shutil
from pathlib import Path

import pytest

from splittune.ledger.records import RunState
from splittune.protocol.enrolment_file import read_enrolment_file
from splittune.run.directory import RunDirectory
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.cluster_harness import run_command, start_harness
from tests.end_to_end.manual_phone import ManualPhone, retry_refused
from tests.ledger.fixtures import copy_store
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model


@pytest.mark.parametrize("server_role", ["aggregator", "shard"])
def test_trial_restore_uses_no_server_of_the_original(tmp_path, server_role):
    # A copied lease must outlast the join, but its share of the limits must be free before a step.
    values = {"codec.name": "none", "store.lease_seconds": 600 if server_role == "shard" else 5}
    with start_harness(tmp_path, values) as harness, reserve_shard_urls(1) as (url,):
        trial = RunDirectory(tmp_path / "trial")
        for name in ("phone", "server"):
            shutil.copytree(harness.run.path / name, trial.path / name)
        # Unlike `admin backup`, a copy of the files has the claim that names the original's leader.
        copy_store(harness.run.path / "store", trial.path / "store")
        harness.run = trial
        harness.cluster.start_process("trial-aggregator", ["aggregator", trial.path])
        harness.start_shard(1, url)
        with trial.open_ledger() as ledger:
            wait_until(lambda: url in [shard.url for shard in ledger.read_status().shards])
            with ManualPhone(harness, url) as phone:
                if server_role == "shard":
                    reply = retry_refused(lambda: phone.join(preferred_shard_id="shard-0"))
                    assert [shard.url for shard in reply.shards] == [url]
                else:
                    wait_until(lambda: len(ledger.read_status().shards) == 1)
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
