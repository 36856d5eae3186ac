"""Training and exports use the same token IDs."""

import dataclasses
import json

import pytest
from tokenizers import Regex, Tokenizer, models, normalizers, pre_tokenizers
from transformers import AutoTokenizer, GenerationConfig

from splittune import build_settings, load_phone_runtime
from splittune.config.model import ModelSettings
from splittune.errors import ModelError
from splittune.model.export import export_adapter, export_merged_model
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.runtime import PhoneRuntime
from splittune.run.directory import RunDirectory
from splittune.run.initialization import initialize_run
from tests.model.reference import create_random_adapters
from tests.model.test_validation import edit_json_file
from tests.tiny_models import END_OF_TEXT, FAMILIES, LLAMA_VARIANTS, create_tiny_model

END_OF_TURN = "<eot>"


def create_model(family, directory):
    """Its tokenizer has a second special token, with ID 1, a normalizer, and splits digits in threes."""
    create_tiny_model(family, directory)
    merges = [("2", "0"), ("2", "7"), ("20", "2")]
    tokens = [END_OF_TEXT, END_OF_TURN, *"Ġ0127<>abegimn", *map("".join, merges)]
    vocabulary_size = json.loads((directory / "config.json").read_text())["vocab_size"]
    tokens += [f"unused{index}" for index in range(len(tokens), vocabulary_size)]
    tokenizer = Tokenizer(models.BPE({token: index for index, token in enumerate(tokens)}, merges))
    tokenizer.normalizer = normalizers.Lowercase()
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [
            pre_tokenizers.Split(Regex(r"\p{N}{1,3}| ?\p{L}+"), "isolated"),
            pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False),
        ]
    )
    tokenizer.add_special_tokens(tokens[:2])
    tokenizer.save(str(directory / "tokenizer.json"))
    return tokenizer


def create_run(directory):
    settings = build_settings({"model.name": str(directory / "model"), "codec.name": "none"})
    return initialize_run(
        directory / "run", settings.get_run_settings(), settings.store, shard_urls=["https://localhost:1"]
    )


@pytest.mark.parametrize("tokenizer_class", ["GPT2Tokenizer", "GPTNeoXTokenizer", "Qwen2Tokenizer"])
@pytest.mark.parametrize("family", FAMILIES + LLAMA_VARIANTS)
def test_adapter_tokenizer_gives_the_token_ids_of_training(tmp_path, family, tokenizer_class):
    create_model(family, tmp_path / "model")
    edit_json_file(tmp_path / "model" / "tokenizer_config.json", {"tokenizer_class": tokenizer_class})
    spec = inspect_model(ModelSettings(name=str(tmp_path / "model")))
    export_adapter(spec, create_random_adapters(spec), tmp_path / "adapter")
    expected = [spec.bos_token_id, *load_tokenizer(spec).encode("In 2027").ids]
    assert AutoTokenizer.from_pretrained(tmp_path / "adapter").encode("In 2027") == expected


@pytest.mark.parametrize("config_value", [0, [0, 1]])
@pytest.mark.parametrize(
    ("file_name", "token"),
    [("tokenizer_config.json", END_OF_TURN), ("special_tokens_map.json", {"content": END_OF_TURN})],
)
def test_messages_end_with_the_eos_token_of_the_tokenizer(tmp_path, config_value, file_name, token):
    create_model("llama", tmp_path / "model")
    for name in ("config.json", "generation_config.json"):
        edit_json_file(tmp_path / "model" / name, {"eos_token_id": config_value})
    edit_json_file(tmp_path / "model" / file_name, {"eos_token": token})
    run = create_run(tmp_path)
    spec = run.bundle.inspect_model()
    export_merged_model(spec, create_random_adapters(spec), tmp_path / "merged")

    assert load_phone_runtime(run.phone_path).spec.eos_token_id == spec.eos_token_id == 1
    assert AutoTokenizer.from_pretrained(tmp_path / "merged").eos_token_id == 1
    assert sorted(GenerationConfig.from_pretrained(tmp_path / "merged").eos_token_id) == [0, 1]


def test_run_whose_manifest_names_no_eos_token_keeps_that_of_the_configuration(tmp_path):
    create_model("llama", tmp_path / "model")
    edit_json_file(tmp_path / "model" / "special_tokens_map.json", {"eos_token": END_OF_TURN})
    manifest_path = create_run(tmp_path).phone_path / "manifest.json"
    manifest = json.loads(manifest_path.read_text())
    del manifest["eos_token_id"]
    manifest_path.write_text(json.dumps(manifest))
    spec = RunDirectory(tmp_path / "run").bundle.inspect_model()
    export_adapter(spec, create_random_adapters(spec), tmp_path / "adapter")

    assert load_phone_runtime(manifest_path.parent).spec.eos_token_id == spec.eos_token_id == 0
    assert AutoTokenizer.from_pretrained(tmp_path / "adapter").eos_token_id == 0


def test_eos_token_outside_the_vocabulary_is_refused(tmp_path):
    create_model("llama", tmp_path)
    edit_json_file(tmp_path / "tokenizer_config.json", {"eos_token": "</s>"})
    with pytest.raises(ModelError, match=r"eos_token in tokenizer_config\.json is '</s>'"):
        inspect_model(ModelSettings(name=str(tmp_path)))


def test_only_a_special_token_may_lie_beyond_the_embedding(tmp_path):
    tokenizer = create_model("gemma3_text", tmp_path)
    tokenizer.add_special_tokens(["<image>"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    spec = inspect_model(ModelSettings(name=str(tmp_path)))
    assert max(load_tokenizer(spec).encode("an <image>").ids) < spec.vocabulary_size

    tokenizer.add_tokens(["game"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    with pytest.raises(ModelError, match=f"has {spec.vocabulary_size + 2} tokens, but vocab_size is"):
        inspect_model(ModelSettings(name=str(tmp_path)))


@pytest.mark.parametrize("has_package", [False, True])
def test_message_that_spells_an_unflagged_eos_token_is_plain_text(tmp_path, has_package):
    path = create_tiny_model("gpt2", tmp_path / "model") / "tokenizer.json"
    content = json.loads(path.read_text())
    for token in content["added_tokens"]:
        token["special"] = False
    path.write_text(json.dumps(content))
    bundle = create_run(tmp_path).bundle
    assert bundle.has_package
    if not has_package:
        manifest = json.loads(bundle.manifest_json) | {"files": {}}
        bundle = dataclasses.replace(bundle, manifest_json=json.dumps(manifest).encode())
    runtime = PhoneRuntime(bundle)
    [[sample]] = runtime.build_batches([f"a {END_OF_TEXT} b"])
    assert runtime.spec.eos_token_id not in sample[1:-1]
