import os
import re
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

from splittune.ledger.records import RunState
from splittune.phone.history import JoinEvent, RefusalEvent
from splittune.simulation.fleet_status import FleetStatus, read_fleet_status, write_fleet_status
from tests.cluster_harness import read_events, run_command, start_harness, write_config_file, write_data_file
from tests.polling import wait_until


def test_no_phone_starts_before_start_time(tmp_path):
    with start_harness(tmp_path, {"training.epochs": 1}) as harness:
        start_time = round(time.time()) + 15.0
        result = run_command(
            "fleet",
            harness.run.phone_path,
            *("--data", write_data_file(tmp_path / "messages.jsonl", [5, 5, 5])),
            *("--state-dir", harness.phones_directory),
            *("--config", write_config_file(tmp_path / "fleet.toml", {"fleet.start_time": start_time})),
        )
        assert result.returncode == 0, result.stderr
        assert harness.ledger.read_status().sample_count == 15

    start_times = [event.time for event in read_events(harness.phones_directory, JoinEvent)]
    assert len(start_times) == 3
    assert min(start_times) >= start_time


def test_fleet_uses_the_cpu_when_the_settings_name_a_gpu(tmp_path):
    with start_harness(tmp_path, {"training.epochs": 1, "codec.name": "none"}) as harness:
        result = run_command(
            "fleet",
            harness.run.phone_path,
            *("--data", write_data_file(tmp_path / "messages.jsonl", [5])),
            *("--state-dir", harness.phones_directory),
            *("--config", write_config_file(tmp_path / "fleet.toml", {"compute.device": "cuda:99"})),
        )
        assert result.returncode == 0, result.stderr
        assert harness.ledger.read_status().sample_count == 5


@pytest.mark.parametrize(("arrivals", "expected_count"), [("steered", 4), ("unsteered", 1)])
def test_only_a_steered_phone_releases_its_slot_when_deferred(tmp_path, arrivals, expected_count):
    with start_harness(tmp_path, {"training.epochs": 1, "codec.name": "none"}) as harness:
        harness.ledger.set_run_state(RunState.PAUSED)
        config_path = write_config_file(
            tmp_path / "fleet.toml", {"fleet.arrivals": arrivals, "fleet.active_phones": 1}
        )
        options = ["--data", write_data_file(tmp_path / "messages.jsonl", [5] * 4), "--config", config_path]
        harness.cluster.start_process(
            "fleet", ["fleet", harness.run.phone_path, "--state-dir", harness.phones_directory, *options]
        )

        wait_until(
            lambda: (
                sum(
                    event.code == "run_paused"
                    for event in read_events(harness.phones_directory, RefusalEvent)
                )
                >= 5
            )
        )
        assert len(list(harness.phones_directory.glob("0*"))) == expected_count

        harness.ledger.set_run_state(RunState.OPEN)
        assert harness.cluster.processes["fleet"].wait() == 0
        assert harness.ledger.read_status().sample_count == 20


def test_harmful_phones_send_impossible_or_unrelated_gradients(tmp_path):
    # Without an aggregator, every step is computed on version 0.
    values = {
        "training.epochs": 1,
        "codec.name": "none",
        "samples.max_phrase_repetitions": 0,
    }
    data_path = write_data_file(tmp_path / "messages.jsonl", [2])
    updates = {}
    with start_harness(tmp_path, values, has_aggregator=False) as harness:
        for fraction, harm in ((0, "flipped"), (1, "flipped"), (1, "scaled"), (1, "garbage")):
            config_path = write_config_file(
                tmp_path / "fleet.toml", {"fleet.harmful_fraction": fraction, "fleet.harm": harm}
            )
            options = [
                "--data",
                data_path,
                "--config",
                config_path,
                "--state-dir",
                tmp_path / f"{harm}-{fraction}",
            ]
            assert run_command("fleet", harness.run.phone_path, *options).returncode == 0
            updates |= {update.phone_id: update for update in harness.ledger.iterate_updates()}

    honest, flipped, scaled, garbage = updates.values()
    assert flipped.weight == scaled.weight == 0 < min(honest.weight, garbage.weight)
    assert np.linalg.norm(garbage.sketch - honest.sketch) > 0.05 * np.linalg.norm(honest.sketch)


def test_every_phone_of_the_data_trains_whatever_the_evaluating_fraction(tmp_path):
    values = {
        "training.epochs": 1,
        "codec.name": "none",
        "evaluation.phone_fraction": 0.5,
        "evaluation.min_training_phone_count": 0,
    }
    with start_harness(tmp_path, values) as harness:
        options = ["--data", write_data_file(tmp_path / "messages.jsonl", [2] * 10), "--active-phones", "2"]
        harness.cluster.start_process(
            "fleet", ["fleet", harness.run.phone_path, "--state-dir", harness.phones_directory, *options]
        )
        wait_until(lambda: harness.cluster.processes["fleet"].poll() == 0)
        assert harness.ledger.read_status().sample_count == 20


def test_large_phone_computes_in_several_slots_and_saves_each_sample_once(tmp_path):
    with start_harness(tmp_path, {"training.epochs": 2}) as harness:
        values = {"compute.threads_per_step": 2, "fleet.compute_slots": 4}
        result = run_command(
            "fleet",
            harness.run.phone_path,
            *("--data", write_data_file(tmp_path / "messages.jsonl", [100, 5])),
            *("--state-dir", harness.phones_directory),
            *("--config", write_config_file(tmp_path / "fleet.toml", values)),
        )
        assert result.returncode == 0, result.stderr
        assert harness.ledger.read_status().sample_count == 210


def test_restarted_fleet_trains_no_message_twice(tmp_path):
    data_path = write_data_file(tmp_path / "messages.jsonl", [3, 4])
    rows = data_path.read_text()
    new_row = '{"user": "new", "text": "see you soon"}\n'
    with start_harness(tmp_path, {"training.epochs": 1, "codec.name": "none"}) as harness:
        for content, options, expected_count in (
            (rows, (), 7),
            (new_row + rows, (), 8),
            (rows + "\n" + new_row, ("--phones", 1), 8),
        ):
            data_path.write_text(content)
            paths = ("--data", data_path, "--state-dir", harness.phones_directory)
            result = run_command("fleet", harness.run.phone_path, *paths, *options)
            assert result.returncode == 0, result.stderr
            assert ("keep their 3 phones" in result.stderr) == bool(options)
            assert harness.ledger.read_status().sample_count == expected_count


def test_revoked_phone_does_not_stop_the_fleet(tmp_path):
    with start_harness(tmp_path, {"training.epochs": 1, "codec.name": "none"}) as harness:
        data_path = write_data_file(tmp_path / "messages.jsonl", [2])
        arguments = (
            "fleet",
            harness.run.phone_path,
            "--data",
            data_path,
            "--state-dir",
            harness.phones_directory,
        )
        assert run_command(*arguments).returncode == 0
        [join] = read_events(harness.phones_directory, JoinEvent)
        harness.ledger.revoke_phone(bytes.fromhex(join.phone_id))
        write_data_file(data_path, [4, 3])
        result = run_command(*arguments)
        assert "1 phones finished, 1 abandoned" in result.stdout, result.stderr
        assert harness.ledger.read_status().sample_count == 5


def test_parts_of_a_fleet_can_write_their_status_at_once(tmp_path, monkeypatch):
    replace_path = Path.replace

    def write_from_another_process_first(path, target):
        monkeypatch.setattr(Path, "replace", replace_path)
        monkeypatch.setattr(os, "getpid", lambda: 0)
        write_fleet_status(tmp_path, FleetStatus())
        return replace_path(path, target)

    monkeypatch.setattr(Path, "replace", write_from_another_process_first)
    write_fleet_status(tmp_path, FleetStatus(active_phone_count=3))
    monkeypatch.undo()
    assert read_fleet_status(tmp_path).active_phone_count == 3


def test_parts_that_share_a_state_directory_both_download_and_train(tmp_path):
    data_path = write_data_file(tmp_path / "messages.jsonl", [3, 4])
    with start_harness(tmp_path, {"training.epochs": 1, "codec.name": "none"}) as harness:
        options = ["--data", data_path, "--state-dir", harness.phones_directory]
        processes = harness.cluster.processes
        # The first download lasts until the second part has reached its own.
        shard = psutil.Process(processes["shard-0"].pid)
        shard.suspend()
        try:
            for name in ("0", "1"):
                command = ["fleet", harness.run.enrolment_path, *options, "--part", f"{name}/2"]
                harness.cluster.start_process(name, command)
            parts = [processes["0"], processes["1"]]
            wait_until(
                lambda: any(part.poll() is not None or is_waiting_for_lock(part.pid) for part in parts)
            )
        finally:
            shard.resume()
        assert [part.wait() for part in parts] == [0, 0]
        assert harness.ledger.read_status().sample_count == 7


def is_waiting_for_lock(process_id):
    return re.search(rf"-> FLOCK +\w+ +WRITE +{process_id} ", Path("/proc/locks").read_text())
