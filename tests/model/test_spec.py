import json
import shutil

import huggingface_hub
import pytest
import torch
from safetensors.torch import load_file, save_file

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import ConfigurationError, ModelError
from splittune.model.adapters import initialize_adapters
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import inspect_checkpoint, inspect_model, load_tokenizer
from tests.model.reference import create_random_adapters, load_stock_model, run_split_step
from tests.tiny_models import END_OF_TEXT, FAMILIES, create_random_samples, create_tiny_model


def inspect_directory(directory, **settings):
    return inspect_model(ModelSettings(name=str(directory), **settings))


def compute_step(directory):
    spec = inspect_directory(directory)
    phone = PhoneModel(spec, ComputeSettings())
    shard = ShardModel(spec, ComputeSettings())
    return run_split_step(phone, shard, create_random_adapters(spec), create_random_samples([5, 9]))


def edit_config(directory, **changes):
    path = directory / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


@pytest.mark.parametrize(
    ("family", "changes", "message"),
    [
        ("gpt2", {"model_type": "bert"}, "model_type is 'bert'"),
        ("gpt2", {"scale_attn_by_inverse_layer_idx": True}, "scale_attn_by_inverse_layer_idx is True"),
        ("gpt2", {"activation_function": "relu2"}, "activation_function is 'relu2'"),
        ("gpt2", {"n_embd": 64}, "config.json implies"),
        ("gpt2", {"n_layer": 5}, "lacks the tensor h.4"),
        ("gpt2", {"eos_token_id": 999}, "eos_token_id in config.json is 999"),
        ("gpt_neox", {"rope_scaling": {"type": "longrope"}}, "rope_type is 'longrope'.*llama3"),
        ("gpt_neox", {"rotary_pct": 0.4}, "covers 3 values"),
        ("gemma3_text", {"final_logit_softcapping": 30.0}, "final_logit_softcapping is 30.0"),
        ("gemma3_text", {"layer_types": ["full_attention"]}, "layer_types in config.json"),
        ("smollm3", {"no_rope_layers": "all"}, "no_rope_layers in config.json"),
        ("llama", {"model_type": "qwen2"}, "lacks the tensor layers.0.self_attn.q_proj.bias"),
        ("llama", {"rope_scaling": "llama3"}, "must be a JSON object"),
        ("llama", {"rope_parameters": {"rope_type": "yarn"}}, "rope_type is 'yarn'"),
        ("llama", {"quantization_config": {"bits": 4}}, "quantization_config"),
        ("llama", {"tie_word_embeddings": False}, "lacks the tensor lm_head.weight"),
    ],
)
def test_unsupported_configuration_is_refused(tmp_path, family, changes, message):
    edit_config(create_tiny_model(family, tmp_path), **changes)
    with pytest.raises(ModelError, match=message):
        inspect_directory(tmp_path)


@pytest.mark.parametrize("file_name", ["config.json", "tokenizer.json", "model.safetensors"])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_missing_or_truncated_file_is_named(tmp_path, file_name, is_truncated):
    path = create_tiny_model("gpt2", tmp_path) / file_name
    if is_truncated:
        path.write_bytes(path.read_bytes()[:-9])
    else:
        path.unlink()
    with pytest.raises(ModelError, match=file_name):
        load_tokenizer(inspect_directory(tmp_path))


def test_cut_after_the_last_block_is_refused(tmp_path):
    with pytest.raises(ModelError, match=r"cut_block is 4.*from 1 to 3"):
        inspect_directory(create_tiny_model("llama", tmp_path), cut_block=4)


def test_unknown_model_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", True)
    with pytest.raises(ModelError, match=r"'example/absent'.*check the name"):
        inspect_directory("example/absent")
    with pytest.raises(ModelError, match="not a directory"):
        inspect_directory(tmp_path / "absent")


@pytest.mark.parametrize(
    ("settings_class", "field", "value"),
    [
        (ModelSettings, "cut_block", 0),
        (ModelSettings, "lora_rank", 0),
        (ComputeSettings, "device", "gpu"),
        (ComputeSettings, "precision", "float16"),
    ],
)
def test_invalid_setting_is_refused(settings_class, field, value):
    with pytest.raises(ConfigurationError, match=field):
        settings_class(**{field: value})


@pytest.mark.parametrize("family", FAMILIES)
def test_sharded_checkpoint_saved_by_transformers_gives_the_same_step(tmp_path, family):
    original = create_tiny_model(family, tmp_path / "original")
    sharded = shutil.copytree(original, tmp_path / "sharded", ignore=shutil.ignore_patterns("*.safetensors"))
    load_stock_model(original).save_pretrained(sharded, max_shard_size="40KB")
    assert len(list(sharded.glob("*.safetensors"))) > 1
    torch.testing.assert_close(compute_step(sharded), compute_step(original))


def test_checkpoint_without_the_family_prefix_gives_the_same_step(tmp_path):
    original = create_tiny_model("gpt2", tmp_path / "original")
    bare = shutil.copytree(original, tmp_path / "bare")
    tensors = load_file(original / "model.safetensors")
    renamed = {name.removeprefix("transformer."): tensor for name, tensor in tensors.items()}
    save_file(renamed, bare / "model.safetensors")
    torch.testing.assert_close(compute_step(bare), compute_step(original))


def test_digest_follows_the_content_and_not_the_path(tmp_path):
    digest = inspect_directory(create_tiny_model("gpt2", tmp_path / "first")).digest
    assert inspect_directory(create_tiny_model("gpt2", tmp_path / "second")).digest == digest
    assert inspect_directory(create_tiny_model("gpt2", tmp_path / "first", seed=1)).digest != digest
    edit_config(tmp_path / "second", layer_norm_epsilon=1e-3)
    assert inspect_directory(tmp_path / "second").digest != digest


def test_bos_defaults_to_the_first_eos(tmp_path):
    create_tiny_model("llama", tmp_path, bos_token_id=None, eos_token_id=[7, 8])
    (tmp_path / "tokenizer_config.json").unlink()
    spec = inspect_checkpoint(ModelSettings(name=str(tmp_path)))
    assert (spec.bos_token_id, spec.eos_token_id) == (7, 7)


def test_phone_weight_bytes_counts_a_tied_head_once(tmp_path):
    spec = inspect_directory(create_tiny_model("llama", tmp_path), cut_block=1)
    tensors = load_file(tmp_path / "model.safetensors")
    phone_names = [name for name in tensors if name.startswith(("model.embed_tokens", "model.layers.0."))]
    assert spec.phone_weight_bytes == sum(tensors[name].nbytes for name in phone_names)


def test_text_that_spells_a_special_token_stays_text(tmp_path):
    spec = inspect_directory(create_tiny_model("gpt2", tmp_path))
    tokenizer = load_tokenizer(spec)
    token_ids = tokenizer.encode(f"a {END_OF_TEXT} b").ids
    assert spec.eos_token_id not in token_ids
    assert tokenizer.decode(token_ids) == f"a {END_OF_TEXT} b"


def test_initial_adapters_have_the_distribution_of_peft(tmp_path):
    spec = inspect_directory(create_tiny_model("llama", tmp_path, hidden_size=64))
    weights = initialize_adapters(spec, seed=1)
    matrices = spec.full_layout.split_matrices(weights)
    assert not any(up_matrix.any() for up_matrix in matrices[1::2])
    down_values = torch.cat(matrices[::2])
    assert down_values.abs().max() == pytest.approx(1 / 8, rel=0.01)
    assert down_values.std() == pytest.approx(1 / 8 / 3**0.5, rel=0.05)
    assert torch.equal(weights, initialize_adapters(spec, seed=1))
    assert not torch.equal(weights, initialize_adapters(spec, seed=2))


@pytest.mark.parametrize("targets", ["proj", "q_proj,", ()])
def test_unknown_lora_target_is_refused_with_the_choices(tmp_path, targets):
    settings = ModelSettings(name=str(create_tiny_model("llama", tmp_path)), lora_targets=targets)
    with pytest.raises(ModelError, match=r"lora_targets has .*all-linear, self_attn.q_proj"):
        inspect_model(settings)
