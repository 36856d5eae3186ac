"""The model, prior file and planned tokens of `init --after`."""

import dataclasses
import os
from unittest import mock

import pytest

from splittune.cli.main import build_parser
from splittune.errors import ConfigurationError
from splittune.run import initialization
from splittune.run.directory import RunDirectory
from tests.run.test_succession import seal_run
from tests.tiny_models import create_tiny_model


@pytest.fixture
def create_sealed_run(tmp_path):
    """Each call follows the run of the previous call."""
    runs = []
    model_directory = create_tiny_model("gpt2", tmp_path / "model")

    def create_run(*options):
        first_options = ["--model", model_directory, "--codec", "none", "--shard-url", "https://localhost:1"]
        path = tmp_path / f"run-{len(runs)}"
        options = ["init", path, *(["--after", runs[-1].path] if runs else first_options), *options]
        arguments = build_parser().parse_args(list(map(str, options)))
        arguments.run_command(arguments)
        runs.append(RunDirectory(path))
        seal_run(runs[-1])
        return runs[-1]

    return create_run


def test_local_copy_keeps_the_hub_name_and_commit(create_sealed_run, tmp_path, monkeypatch):
    inspect_model = initialization.inspect_model

    def inspect_hub_model(settings):
        spec = inspect_model(dataclasses.replace(settings, name=str(tmp_path / "model")))
        return dataclasses.replace(spec, settings=settings, revision="abc123")

    monkeypatch.setattr(initialization, "inspect_model", inspect_hub_model)
    create_sealed_run("--model", "owner/model")
    manifest = create_sealed_run("--model", tmp_path / "model").bundle.manifest
    assert (manifest.settings.model.name, manifest.model_revision) == ("owner/model", "abc123")


def test_package_is_rebuilt_only_for_new_text_in_the_prior_file(create_sealed_run, tmp_path, monkeypatch):
    path = tmp_path / "prior.txt"
    built_texts = []
    build_model_files = initialization.build_model_files

    def record_build(*arguments):
        built_texts.append(path.read_text())
        return build_model_files(*arguments)

    monkeypatch.setattr(initialization, "build_model_files", record_build)
    for text in ("first", "first", "second", None, "second"):
        path.unlink(missing_ok=True)
        if text:
            path.write_text(text)
        create_sealed_run("--prior-file", path)
    assert built_texts == ["first", "second"]


def test_package_is_rebuilt_for_a_piped_prior_file(create_sealed_run, tmp_path, monkeypatch):
    os.mkfifo(path := tmp_path / "pipe")
    read_messages = mock.Mock(return_value=["hello"])
    monkeypatch.setattr("splittune.codec.weights.builder.read_public_messages", read_messages)
    for _ in range(2):
        create_sealed_run("--prior-file", path)
    assert read_messages.call_count == 2
    create_sealed_run()
    assert read_messages.call_count == 2


def test_profile_is_rebuilt_only_for_new_calibration_text(create_sealed_run, tmp_path, monkeypatch):
    path, configuration_path = tmp_path / "calibration.txt", tmp_path / "run.toml"
    configuration_path.write_text(f"codec.calibrated.calibration_file = '{path}'")
    build_profile = mock.Mock(wraps=initialization.build_profile)
    monkeypatch.setattr(initialization, "build_profile", build_profile)
    for text, expected_count in (("first", 1), ("first", 1), ("second", 2)):
        path.write_text(text)
        create_sealed_run("--config", configuration_path)
        assert build_profile.call_count == expected_count


@pytest.mark.parametrize(
    ("setting", "expected_count"),
    [("lora_rank = 2", 0), ("lora_targets = 'all-linear'", 1), ("cut_block = 1", 1)],
)
def test_profile_is_shared_among_ranks(create_sealed_run, tmp_path, monkeypatch, setting, expected_count):
    first = create_sealed_run()
    (path := tmp_path / "run.toml").write_text(f"model.{setting}")
    build_profile = mock.Mock(wraps=initialization.build_profile)
    monkeypatch.setattr(initialization, "build_profile", build_profile)
    options = ["init", tmp_path / "other", "--deployment", first.path, "--config", path]
    arguments = build_parser().parse_args(list(map(str, options)))
    arguments.run_command(arguments)
    assert build_profile.call_count == expected_count


def test_private_run_needs_its_own_planned_tokens(create_sealed_run):
    create_sealed_run("--planned-tokens", 1_000_000)
    assert create_sealed_run().bundle.manifest.settings.training.planned_token_count == 1_000_000
    with pytest.raises(ConfigurationError, match="--planned-tokens"):
        create_sealed_run("--epsilon", 8)
    run = create_sealed_run("--epsilon", 8, "--planned-tokens", 100_000)
    assert run.bundle.manifest.settings.training.planned_token_count == 100_000
    with pytest.raises(ConfigurationError, match="--planned-tokens"):
        create_sealed_run()


def test_inherited_descriptor_path_is_not_read_if_it_is_now_a_file(create_sealed_run, tmp_path, monkeypatch):
    read_messages = mock.Mock(return_value=["hello"])
    monkeypatch.setattr("splittune.codec.weights.builder.read_public_messages", read_messages)
    (tmp_path / "prior.txt").write_text("hello")
    (tmp_path / "monthly.sh").write_text("splittune init")
    with (tmp_path / "prior.txt").open() as prior_file, (tmp_path / "monthly.sh").open() as script_file:
        create_sealed_run("--prior-file", f"/dev/fd/{prior_file.fileno()}")
        os.dup2(script_file.fileno(), prior_file.fileno())
        create_sealed_run()
    assert read_messages.call_count == 1
