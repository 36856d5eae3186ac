"""An export's tokenizer, loaded as a user loads it, gives the token IDs of training."""

import pytest
from tokenizers import Regex, Tokenizer, normalizers, pre_tokenizers
from transformers import AutoTokenizer
from transformers.models.qwen2.tokenization_qwen2 import PRETOKENIZE_REGEX

from splittune.errors import ModelError
from splittune.model.export import export_adapter, export_merged_model
from splittune.model.spec import load_tokenizer
from tests.model.reference import create_random_adapters
from tests.model.test_checkpoint_disagreements import inspect_directory
from tests.model.test_export import create_spec
from tests.model.test_tokenizer import END_OF_TURN, create_model
from tests.model.test_validation import edit_json_file
from tests.tiny_models import END_OF_TEXT, FAMILIES, LLAMA_VARIANTS, create_tiny_model

TEXT = f"In 2027 {END_OF_TEXT} a {END_OF_TURN} game, cafe\N{COMBINING ACUTE ACCENT}"


def assert_export_matches_training(spec, export, directory):
    export(spec, create_random_adapters(spec), directory)
    tokenizer = AutoTokenizer.from_pretrained(directory)
    assert tokenizer.encode(TEXT) == [spec.bos_token_id, *load_tokenizer(spec).encode(TEXT).ids]
    return tokenizer


@pytest.mark.parametrize("export", [export_adapter, export_merged_model])
@pytest.mark.parametrize("is_template_in_config", [False, True])
def test_spelled_special_token_is_text_and_no_chat_template_is_misencoded(
    tmp_path, export, is_template_in_config
):
    spec = create_spec("llama", tmp_path / "model")
    template = "{{ messages[0].content }}" + END_OF_TEXT
    if is_template_in_config:
        edit_json_file(spec.directory / "tokenizer_config.json", {"chat_template": template})
    else:
        (spec.directory / "chat_template.jinja").write_text(template)
    export(spec, create_random_adapters(spec), tmp_path / "export", tokenizer_target="chat")
    chat = [{"role": "user", "content": "hi"}]
    encoding = AutoTokenizer.from_pretrained(tmp_path / "export").apply_chat_template(chat, return_dict=True)
    assert encoding["input_ids"] == [*load_tokenizer(spec).encode("hi").ids, spec.eos_token_id]

    tokenizer = assert_export_matches_training(spec, export, tmp_path / "export")
    with pytest.raises(ValueError, match="chat_template"):
        tokenizer.apply_chat_template(chat)


@pytest.mark.parametrize("family", sorted({*FAMILIES, *LLAMA_VARIANTS} - {"qwen2"}))
@pytest.mark.parametrize(
    "changes",
    [
        {"added_tokens_decoder": {"1": {"content": END_OF_TURN, "special": False}}},
        {"fix_mistral_regex": True, "pad_token": "[PAD]", "extra_special_tokens": ["<new>"]},
    ],
)
def test_tokenizer_configuration_does_not_change_the_token_ids(tmp_path, family, changes):
    create_model(family, tmp_path / "model")
    edit_json_file(tmp_path / "model" / "tokenizer_config.json", changes)
    assert_export_matches_training(
        inspect_directory(tmp_path / "model"), export_merged_model, tmp_path / "export"
    )


def test_merged_qwen2_with_another_pipeline_is_refused_and_keeps_the_earlier_export(tmp_path):
    earlier = create_spec("llama", tmp_path / "earlier")
    export_merged_model(earlier, create_random_adapters(earlier), tmp_path / "export")
    expected = {path: path.read_bytes() for path in (tmp_path / "export").iterdir()}
    spec = create_spec("qwen2", tmp_path / "model")
    with pytest.raises(ModelError, match=r"Qwen2Tokenizer, would encode .*without --merged"):
        export_merged_model(spec, create_random_adapters(spec), tmp_path / "export")
    assert {path: path.read_bytes() for path in (tmp_path / "export").iterdir()} == expected
    assert_export_matches_training(spec, export_adapter, tmp_path / "adapter")


def test_merged_qwen2_with_its_own_pipeline_is_exported(tmp_path):
    path = str(create_tiny_model("qwen2", tmp_path / "model") / "tokenizer.json")
    tokenizer = Tokenizer.from_file(path)
    tokenizer.normalizer = normalizers.NFC()
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [
            pre_tokenizers.Split(Regex(PRETOKENIZE_REGEX), "isolated"),
            pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False),
        ]
    )
    tokenizer.save(path)
    assert_export_matches_training(
        inspect_directory(tmp_path / "model"), export_merged_model, tmp_path / "export"
    )
