"""A new run starts only from an adapter of its own base weights."""

import dataclasses
import shutil

import pytest
import torch
from safetensors.torch import load_file, save_file

from splittune import build_settings
from splittune.errors import ModelError
from splittune.model.export import export_adapter, export_merged_model, load_initial_adapter
from splittune.run.initialization import initialize_run
from tests.model.reference import create_random_adapters, load_stock_model
from tests.model.test_checkpoint_disagreements import inspect_directory
from tests.model.test_validation import edit_json_file
from tests.tiny_models import create_tiny_model


@pytest.fixture
def spec(tmp_path):
    spec = inspect_directory(create_tiny_model("llama", tmp_path / "model"))
    export_adapter(spec, create_random_adapters(spec), tmp_path / "adapter")
    return spec


def delete_fingerprint(directory):
    """As in an adapter that PEFT or release 0.4.0 wrote."""
    path = directory / "adapter_model.safetensors"
    save_file({name: tensor.clone() for name, tensor in load_file(path).items()}, path)


@pytest.mark.parametrize("has_fingerprint", [True, False])
@pytest.mark.parametrize(("name", "advice"), [("other", "as --model"), ("merged", "omit --initial-adapter")])
def test_adapter_of_other_weights_is_refused(tmp_path, spec, has_fingerprint, name, advice):
    create_tiny_model("llama", tmp_path / "other", seed=1)
    export_merged_model(spec, create_random_adapters(spec), tmp_path / "merged")
    if not has_fingerprint:
        delete_fingerprint(tmp_path / "adapter")
    settings = build_settings({"model.name": str(tmp_path / name), "codec.name": "none"})
    arguments = (tmp_path / "run", settings.get_run_settings(), settings.store)
    keywords = {"shard_urls": ["https://localhost:1"], "initial_adapter": tmp_path / "adapter"}
    with pytest.raises(ModelError, match=f"their weights differ.*{advice}"):
        initialize_run(*arguments, **keywords)
    edit_json_file(tmp_path / "adapter" / "adapter_config.json", {"base_model_name_or_path": None})
    assert initialize_run(*arguments, **keywords).is_initialized


@pytest.mark.parametrize("has_fingerprint", [True, False])
@pytest.mark.parametrize("module", ["embed_tokens", "norm", "layers.2.input_layernorm"])
def test_base_with_one_other_embedding_row_or_norm_is_refused(tmp_path, spec, has_fingerprint, module):
    path = shutil.copytree(spec.directory, tmp_path / "other") / "model.safetensors"
    tensors = {name: tensor.clone() for name, tensor in load_file(path).items()}
    tensors[f"model.{module}.weight"][-1] += 0.1
    save_file(tensors, path)
    if not has_fingerprint:
        delete_fingerprint(tmp_path / "adapter")
    with pytest.raises(ModelError, match="their weights differ"):
        load_initial_adapter(inspect_directory(path.parent), tmp_path / "adapter")


def test_replaced_weights_in_the_same_directory_are_refused(tmp_path, spec):
    replaced = inspect_directory(create_tiny_model("llama", spec.directory, seed=1))
    with pytest.raises(ModelError, match="their weights differ"):
        load_initial_adapter(replaced, tmp_path / "adapter")


@pytest.mark.parametrize("has_fingerprint", [True, False])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_saved_copy_of_the_base_model_is_accepted(tmp_path, spec, caplog, has_fingerprint, dtype):
    load_stock_model(spec.directory).to(dtype).save_pretrained(tmp_path / "copy")
    shutil.copy(spec.directory / "tokenizer.json", tmp_path / "copy")
    if not has_fingerprint:
        delete_fingerprint(tmp_path / "adapter")
    weights = load_initial_adapter(inspect_directory(tmp_path / "copy"), tmp_path / "adapter")
    assert torch.equal(weights, create_random_adapters(spec))
    assert "not verified" not in caplog.text


@pytest.mark.parametrize(
    ("name", "revision", "expected"),
    [
        ("owner/Tiny-base", None, "accepted"),
        ("tiny-base", "abc123", "accepted"),
        ("owner/tiny-base", "def456", "unverified"),
        ("/absent/tiny-base", None, "unverified"),
        ("owner/tiny-instruct", None, "refused"),
        ("other/tiny-base", None, "refused"),
    ],
)
def test_absent_base_model_is_compared_by_name(tmp_path, spec, caplog, name, revision, expected):
    delete_fingerprint(tmp_path / "adapter")
    changes = {"base_model_name_or_path": name, "revision": revision}
    edit_json_file(tmp_path / "adapter" / "adapter_config.json", changes)
    settings = dataclasses.replace(spec.settings, name="owner/tiny-base")
    hub_spec = dataclasses.replace(spec, settings=settings, revision="abc123")
    if expected == "refused":
        with pytest.raises(ModelError, match="their names differ"):
            load_initial_adapter(hub_spec, tmp_path / "adapter")
    else:
        load_initial_adapter(hub_spec, tmp_path / "adapter")
        assert ("not verified" in caplog.text) == (expected == "unverified")
