import json
import os
import shutil
import signal
import subprocess
import sys
from argparse import Namespace
from dataclasses import replace

import msgspec
import pytest

from splittune import build_settings
from splittune.cli import export
from splittune.cli.main import build_parser
from splittune.config.model import ModelSettings
from splittune.errors import ConfigurationError
from splittune.model.export import check_export_directory, export_adapter, export_merged_model
from splittune.model.spec import inspect_model
from splittune.protocol.manifest import PhoneBundle
from splittune.run.initialization import initialize_run
from splittune.run.privacy_guarantee import (
    GUARANTEE_FILE_NAME,
    export_privacy_guarantee,
    read_privacy_guarantee,
)
from tests.cluster_harness import run_command
from tests.model.reference import create_random_adapters
from tests.model.test_export import create_spec
from tests.model.test_tokenizer import create_run
from tests.tiny_models import create_tiny_model

KILLED_PROGRAM = """
import os, signal, sys
from splittune.cli.main import main

sys.addaudithook(
    lambda event, arguments: event == "os.rename"
    and str(arguments[1]).endswith(".safetensors")
    and os.kill(os.getpid(), signal.SIGKILL)
)
main(sys.argv[1:])
"""


def test_export_does_not_replace_another_model(tmp_path):
    create_tiny_model("gpt2", tmp_path / "model")
    weight_path = create_tiny_model("llama", tmp_path / "other") / "model.safetensors"
    expected = weight_path.read_bytes()
    result = run_command("export", create_run(tmp_path).path, "--merged", "--output-dir", weight_path.parent)
    assert f"would overwrite {weight_path}" in result.stderr
    assert weight_path.read_bytes() == expected


def test_repeated_export_deletes_the_files_of_a_killed_one(tmp_path):
    create_tiny_model("gpt2", tmp_path / "model")
    (tmp_path / "README.md").write_text("notes")
    arguments = ["export", create_run(tmp_path).path, "--output-dir", tmp_path]
    assert run_command(*arguments).returncode == 0
    killed = subprocess.run([sys.executable, "-c", KILLED_PROGRAM, *arguments], check=False)
    assert killed.returncode == -signal.SIGKILL
    assert list(tmp_path.glob(".*"))
    assert run_command(*arguments).returncode == 0
    assert not list(tmp_path.glob(".*"))


def test_export_deletes_the_chat_template_of_another_model(tmp_path):
    specs = [create_spec(family, tmp_path / family) for family in ("llama", "gpt2")]
    (specs[0].directory / "chat_template.jinja").write_text("{{ messages[0].content }}")
    for spec in specs:
        export_adapter(spec, create_random_adapters(spec), tmp_path / "export", tokenizer_target="chat")
        assert (tmp_path / "export" / "chat_template.jinja").exists() == (spec is specs[0])


def test_export_does_not_claim_zero_epsilon_for_a_non_private_adapter(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path / "model"))))
    export_adapter(spec, create_random_adapters(spec), tmp_path / "initial")
    settings = build_settings(
        {
            "model.name": str(spec.directory),
            "codec.name": "none",
            "training.differential_privacy.epsilon": 1.0,
            "training.planned_token_count": 1_000_000,
        }
    )
    run = initialize_run(
        tmp_path / "run",
        settings.get_run_settings(),
        settings.store,
        shard_urls=["https://localhost:1"],
        initial_adapter=tmp_path / "initial",
    )
    export_privacy_guarantee(read_privacy_guarantee(run), tmp_path)
    path = tmp_path / GUARANTEE_FILE_NAME
    assert not path.exists() or json.loads(path.read_text())["epsilon"] != 0


def test_merged_export_deletes_only_the_files_of_the_earlier_one(tmp_path):
    specs = [create_spec(family, tmp_path / family) for family in ("llama", "gpt2")]
    (specs[0].directory / "generation_config.json").write_text('{"eos_token_id": 7}')
    (specs[1].directory / "generation_config.json").unlink(missing_ok=True)
    export_merged_model(specs[0], create_random_adapters(specs[0]), tmp_path / "export")
    (tmp_path / "export" / "chat_template.jinja").write_text("the user's")
    export_merged_model(specs[1], create_random_adapters(specs[1]), tmp_path / "export")
    assert not (tmp_path / "export" / "generation_config.json").exists()
    assert (tmp_path / "export" / "chat_template.jinja").exists()


def test_remaining_model_card_does_not_permit_replacing_foreign_weights(tmp_path):
    spec = create_spec("gpt2", tmp_path / "model")
    export_merged_model(spec, create_random_adapters(spec), tmp_path / "export")
    shutil.copy(spec.directory / "model.safetensors", tmp_path / "export")
    with pytest.raises(ConfigurationError, match="would overwrite"):
        check_export_directory(tmp_path / "export")


def test_export_from_a_local_copy_names_the_pinned_commit(tmp_path, monkeypatch):
    model_directory = create_tiny_model("gpt2", tmp_path / "model")
    run = create_run(tmp_path)
    manifest = run.bundle.manifest
    settings = replace(manifest.settings, model=replace(manifest.settings.model, name="owner/model"))
    pinned = msgspec.structs.replace(manifest, settings=settings, model_revision="abc123")
    monkeypatch.setattr(PhoneBundle, "manifest", pinned)
    arguments = {
        "version": "best",
        "merged": False,
        "tokenizer_target": "messages",
        "force": False,
        "model": str(model_directory),
    }
    export.run_command(Namespace(run_directory=run.path, output_dir=tmp_path / "adapter", **arguments))
    config = json.loads((tmp_path / "adapter" / "adapter_config.json").read_text())
    assert (config["base_model_name_or_path"], config["revision"]) == ("owner/model", "abc123")
    assert 'base_model: "owner/model"' in (tmp_path / "adapter" / "README.md").read_text()
    assert "revision `abc123`" in (tmp_path / "adapter" / "README.md").read_text()


@pytest.mark.parametrize("is_merged", [False, True])
def test_export_that_fails_at_its_privacy_guarantee_does_not_load(tmp_path, is_merged):
    create_tiny_model("gpt2", tmp_path / "model")
    output_directory = tmp_path / "export"
    values = {
        "version": "best",
        "merged": is_merged,
        "tokenizer_target": "messages",
        "force": False,
        "model": None,
    }
    arguments = Namespace(run_directory=create_run(tmp_path).path, output_dir=output_directory, **values)
    export.run_command(arguments)
    (output_directory / GUARANTEE_FILE_NAME).mkdir()
    with pytest.raises(IsADirectoryError):
        export.run_command(arguments)
    assert not (output_directory / ("config.json" if is_merged else "adapter_config.json")).exists()


def test_export_is_on_the_disk_when_the_command_ends(tmp_path, monkeypatch):
    create_tiny_model("gpt2", tmp_path / "model")
    run, directory, synced_inodes = create_run(tmp_path), tmp_path / "adapter", set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    export.run_command(build_parser().parse_args(["export", str(run.path), "--output-dir", str(directory)]))
    assert (directory / "adapter_model.safetensors").exists()
    assert {path.stat().st_ino for path in (*directory.iterdir(), directory, tmp_path)} <= synced_inodes


def test_second_export_cannot_put_its_weights_under_the_model_card_of_the_first(tmp_path, monkeypatch):
    create_tiny_model("gpt2", tmp_path / "model")
    run, directory = create_run(tmp_path), tmp_path / "adapter"
    arguments = build_parser().parse_args(["export", str(run.path), "--output-dir", str(directory)])

    def export_again(*_):
        monkeypatch.undo()
        export.run_command(arguments)

    monkeypatch.setattr("splittune.model.export.write_tokenizer", export_again)
    with pytest.raises(ConfigurationError, match="another export"):
        export.run_command(arguments)
    export.run_command(arguments)
