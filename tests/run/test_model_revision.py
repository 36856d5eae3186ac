"""A run keeps the base model's commit when the Hub's branch moves. The Hub's cache is a local directory."""

import json

import huggingface_hub.constants
import pytest

from splittune import build_settings, simulate
from splittune.config.model import ModelSettings
from splittune.errors import ModelError
from splittune.model.adapters import initialize_adapters
from splittune.model.export import export_adapter
from splittune.model.spec import inspect_model
from splittune.run.initialization import initialize_run
from tests.cluster_harness import SMALL_SETTINGS, write_data_file
from tests.tiny_models import create_tiny_model

NAME = "example/tiny"
FIRST_COMMIT = "a" * 40
SECOND_COMMIT = "b" * 40


def add_commit(cache_directory, commit, seed):
    repository = cache_directory / "models--example--tiny"
    create_tiny_model("gpt2", repository / "snapshots" / commit, seed=seed)
    (repository / "refs").mkdir(exist_ok=True)
    (repository / "refs" / "main").write_text(commit)


def test_manifest_and_export_pin_the_commit(tmp_path, monkeypatch):
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path / "hub"))
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", True)
    add_commit(tmp_path / "hub", FIRST_COMMIT, seed=0)
    settings = build_settings({"model.name": NAME, "codec.name": "none"})
    run = initialize_run(
        tmp_path / "run", settings.get_run_settings(), settings.store, shard_urls=["https://localhost:1"]
    )
    add_commit(tmp_path / "hub", SECOND_COMMIT, seed=1)

    spec = run.bundle.inspect_model()
    export_adapter(spec, initialize_adapters(spec, 0), tmp_path / "adapter")

    assert inspect_model(settings.model).revision == SECOND_COMMIT
    assert run.bundle.manifest.model_revision == FIRST_COMMIT
    assert json.loads((tmp_path / "adapter" / "adapter_config.json").read_text())["revision"] == FIRST_COMMIT


def test_repeated_simulation_reports_and_exports_the_pinned_commit(tmp_path, monkeypatch):
    for name, value in {"HF_HUB_CACHE": str(tmp_path / "hub"), "HF_HUB_OFFLINE": "1"}.items():
        monkeypatch.setattr(huggingface_hub.constants, name, value)
        monkeypatch.setenv(name, value)
    data_path = write_data_file(tmp_path / "data.jsonl", [5, 5])
    values = {"model.name": NAME, "codec.name": "none", "cluster.shards": 1, "cluster.aggregators": 1}
    perplexities = []
    for seed, commit in enumerate((FIRST_COMMIT, SECOND_COMMIT)):
        add_commit(tmp_path / "hub", commit, seed)
        perplexities.append(
            simulate(data_path, tmp_path / "run", build_settings(SMALL_SETTINGS | values)).perplexity
        )

    config = json.loads((tmp_path / "run" / "adapter" / "adapter_config.json").read_text())
    assert config["revision"] == FIRST_COMMIT and perplexities[1] == pytest.approx(perplexities[0])


def test_revision_of_a_directory_is_refused(tmp_path):
    with pytest.raises(ModelError, match="revision is 'main'"):
        inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path)), revision="main"))
