import time

from splittune.phone.history import StartEvent
from tests.cluster_harness import read_events, run_command, start_harness, write_config_file, write_data_file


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

    start_times = [event.time for event in read_events(harness.phones_directory, StartEvent)]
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
