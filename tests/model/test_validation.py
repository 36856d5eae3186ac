import json

import pytest

from splittune.config.model import ModelSettings
from splittune.errors import ModelError
from splittune.model.spec import inspect_model
from tests.model.reference import load_stock_model
from tests.tiny_models import create_tiny_model


def edit_json_file(path, changes):
    path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | changes))


@pytest.mark.parametrize(
    ("family", "file_name", "changes", "message"),
    [
        ("llama", "config.json", {"is_causal": False}, "is_causal is False"),
        ("llama", "config.json", {"transformers_weights": "other.safetensors"}, "transformers_weights"),
        ("llama", "config.json", {"mlp_bias": True}, "lacks the tensor layers.0.mlp.gate_proj.bias"),
        ("llama", "config.json", {"num_attention_heads": 0}, "num_attention_heads in config.json is 0"),
        ("llama", "config.json", {"rms_norm_eps": "1e-5"}, "rms_norm_eps in config.json is '1e-5'"),
        ("llama", "config.json", {"model_type": ["llama"]}, "model_type is"),
        ("gpt_neox", "config.json", {"attention_bias": False}, "has the tensor .*query_key_value.bias"),
        ("gpt_neox", "config.json", {"use_parallel_residual": "false"}, "use_parallel_residual"),
        ("gpt_neox", "config.json", {"partial_rotary_factor": 1.0}, "partial_rotary_factor is 1.0"),
        ("gpt2", "adapter_config.json", {"r": 8}, "--initial-adapter"),
        ("gpt2", "tokenizer_config.json", {"add_prefix_space": True}, "add_prefix_space .* is True"),
        ("gpt2", "tokenizer_config.json", {"bos_token": "a"}, "bos_token in tokenizer_config.json"),
        ("gpt2", "special_tokens_map.json", {"bos_token": {"content": "<s>"}}, "'<s>', with ID None"),
        ("gpt2", "tokenizer_config.json", {"added_tokens_decoder": {"9": {"content": "lol"}}}, "'lol'"),
        ("gpt2", "added_tokens.json", {"lol": 257}, "added_tokens.json adds the token 'lol'"),
    ],
)
def test_field_that_changes_the_stock_model_is_refused(tmp_path, family, file_name, changes, message):
    edit_json_file(create_tiny_model(family, tmp_path) / file_name, changes)
    with pytest.raises(ModelError, match=message):
        inspect_model(ModelSettings(name=str(tmp_path)))


def test_random_tokenization_is_refused(tmp_path):
    path = create_tiny_model("gpt2", tmp_path) / "tokenizer.json"
    edit_json_file(path, {"model": json.loads(path.read_text())["model"] | {"dropout": 0.1}})
    with pytest.raises(ModelError, match=r"dropout in tokenizer\.json is 0\.1"):
        inspect_model(ModelSettings(name=str(tmp_path)))


def test_gpt2_aliases_override_their_fields_as_in_transformers(tmp_path):
    create_tiny_model("gpt2", tmp_path, num_attention_heads=2, num_hidden_layers=3)

    architecture = inspect_model(ModelSettings(name=str(tmp_path))).architecture

    blocks = load_stock_model(tmp_path).transformer.h
    assert architecture.head_count == blocks[0].attn.num_heads == 2
    assert architecture.block_count == len(blocks) == 3
