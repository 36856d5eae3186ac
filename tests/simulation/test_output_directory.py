import hashlib
import json
import resource
import shutil
import subprocess
from types import SimpleNamespace

import pytest

import splittune
from splittune.config.data import DataFileSettings
from splittune.errors import ConfigurationError
from splittune.example import TRAIN_PATH
from splittune.files import lock_directory
from splittune.model.export import export_adapter
from splittune.model.spec import inspect_model
from splittune.phone.data.reader import read_messages
from splittune.simulation.corpus import compute_corpus_digest, read_corpus
from tests.cluster_harness import SMALL_SETTINGS, build_command, run_command, write_data_file
from tests.model.reference import create_random_adapters
from tests.tiny_models import create_tiny_model


@pytest.mark.parametrize("name", ["settings.toml", "held_out.jsonl", "summary.json", "adapter/notes.txt"])
def test_file_that_the_simulation_did_not_write_is_kept(tmp_path, name):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("original")
    with pytest.raises(ConfigurationError, match="would overwrite"):
        splittune.simulate(TRAIN_PATH, tmp_path)
    assert (tmp_path / name).read_text() == "original"


@pytest.mark.parametrize(
    ("option", "name"),
    [("--config", "settings.toml"), ("--eval-data", "held_out.jsonl"), ("--initial-adapter", "adapter")],
)
def test_input_that_is_an_output_of_a_resumed_run_is_refused(tmp_path, option, name):
    (tmp_path / "simulation.json").write_text(json.dumps({"the training data's digest": ""}))
    (tmp_path / name).touch()
    (tmp_path / "link").symlink_to(name)

    result = run_command("simulate", option, tmp_path / "link", "--output-dir", tmp_path)

    assert result.returncode == 2
    assert "would overwrite its input" in result.stderr


def test_directory_in_use_is_refused_before_the_data_is_read(tmp_path):
    with lock_directory(tmp_path), pytest.raises(ConfigurationError, match="another process"):
        splittune.simulate(tmp_path / "absent.jsonl", tmp_path)


def test_packed_corpus_has_the_messages_and_the_digest_of_plain_lists():
    messages = read_messages(TRAIN_PATH, DataFileSettings())
    corpus = read_corpus(TRAIN_PATH, DataFileSettings(), print)
    assert {user: list(texts) for user, texts in corpus.items()} == messages
    expected = hashlib.sha256(json.dumps(list(messages.values())).encode()).hexdigest()
    assert compute_corpus_digest(corpus) == expected


def test_reading_a_large_file_reports_progress(tmp_path):
    (tmp_path / "large.jsonl").write_text('{"user": "a", "text": "hi"}\n' * 250_000)
    fractions = []
    read_corpus(
        tmp_path / "large.jsonl", DataFileSettings(), lambda task, fraction: fractions.append(fraction)
    )
    assert fractions == pytest.approx([0.4, 0.8], abs=0.05)


def test_too_few_file_descriptors_are_refused(tmp_path):
    result = subprocess.run(
        build_command("simulate", "--output-dir", tmp_path / "run"),
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (40, 40)),
        capture_output=True,
        text=True,
        check=False,
    )
    assert "the limit on open files is 40" in result.stderr


def simulate_tiny_run(directory, values):
    values |= {"model.name": str(create_tiny_model("llama", directory / "model")), "codec.name": "none"}
    data_path = write_data_file(directory / "train.jsonl", [5, 5])
    splittune.simulate(data_path, directory / "run", splittune.build_settings(SMALL_SETTINGS | values))


def test_full_disk_ends_the_simulation_with_its_cause(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=4096))
    with pytest.raises(splittune.SplittuneError, match=r"the disk is full: .* 4,096 bytes"):
        simulate_tiny_run(tmp_path, {})


def test_simulation_without_progress_has_a_deadline(tmp_path):
    with pytest.raises(splittune.SplittuneError, match=r"(?s)stall_timeout_seconds=1.*shard-0\.log"):
        simulate_tiny_run(tmp_path, {"cluster.stall_timeout_seconds": 1, "fleet.start_time": 2.0**32})


def test_finished_simulation_is_not_reported_for_other_inputs(tmp_path, caplog):
    model_directory = create_tiny_model("llama", tmp_path / "model")
    spec = inspect_model(
        splittune.build_settings(SMALL_SETTINGS | {"model.name": str(model_directory)}).model
    )
    weights = create_random_adapters(spec)
    export_adapter(spec, weights, tmp_path / "initial")
    data_path = write_data_file(tmp_path / "train.jsonl", [5, 5])
    prior_path = write_data_file(tmp_path / "prior.jsonl", [50], seed=7)
    values = {"model.name": str(model_directory), "codec.name": "none", "package.prior_file": str(prior_path)}
    calibration_path = write_data_file(tmp_path / "calibration.jsonl", [50], seed=9)
    values["codec.calibrated.calibration_file"] = str(calibration_path)

    def simulate(link="wifi"):
        settings = splittune.build_settings(SMALL_SETTINGS | values | {"fleet.link": link})
        return splittune.simulate(data_path, tmp_path / "run", settings, initial_adapter=tmp_path / "initial")

    assert simulate().training_seconds == simulate().training_seconds
    assert "already finished" not in caplog.text
    # Releases up to 0.4.0 wrote this setting.
    settings_path = tmp_path / "run" / "settings.toml"
    settings_path.write_text(
        settings_path.read_text().replace("[training]", "[training]\nmax_update_norm = 1")
    )
    simulate("3g")
    assert "its figures are for fleet.link='wifi', not '3g'" in caplog.text
    assert 'link = "wifi"' in settings_path.read_text()
    export_adapter(spec, 2 * weights, tmp_path / "initial")
    with pytest.raises(ConfigurationError, match=r"initial adapter .* has changed"):
        simulate()
    write_data_file(calibration_path, [50], seed=10)
    with pytest.raises(ConfigurationError, match="calibration_file"):
        simulate()
    write_data_file(prior_path, [50], seed=8)
    with pytest.raises(ConfigurationError, match="prior_file"):
        simulate()
