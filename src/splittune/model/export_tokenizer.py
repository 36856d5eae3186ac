"""The tokenizer of an export, which gives text the token IDs of training."""

import json
import shutil
import tempfile
from pathlib import Path
from typing import Any, Literal

from tokenizers import Tokenizer, processors

from splittune.errors import ModelError
from splittune.model.checkpoint_files import TOKENIZER_FILE_PATTERNS, read_json_object, write_json_object
from splittune.model.spec import ModelSpec, load_tokenizer

TokenizerTarget = Literal["messages", "chat", "llama_cpp"]
"""A chat template spells its special tokens, and a message's spelled tokens are text. No tokenizer of
transformers does both, so only the last two targets have the templates.
"""
_PIPELINE_FIELDS = ("auto_map", "fast_tokenizer_files", "fix_mistral_regex")
"""Fields of `tokenizer_config.json` with which transformers replaces parts of `tokenizer.json`."""
_PROBE_TEXTS = (
    "See you at 10:30, I'll bring 12345 or 2027 of them. DON'T!!! iPhoneXR a/b\n",
    "  two spaces,\ta tab\n\nand line breaks\r\n   ",
    "caf\xe9 cafe\u0301 \ufb01ne \uff21\u00a0\u2460 \u201cquoted\u201d \u0130\u00df",
    "\u041f\u0440\u0438\u0432\u0435\u0442 \u4f60\u597d\u3002",
    "\u0645\u0631\u062d\u0628\u0627 \u0928\u092e\u0938\u094d\u0924\u0947",
    "ok \U0001f44d\U0001f3fd \u2764\ufe0f",
)
_PROBE_TOKEN_COUNT = 2000


def list_tokenizer_files(directory: Path, target: TokenizerTarget) -> list[str]:
    paths = (path for pattern in TOKENIZER_FILE_PATTERNS for path in directory.glob(pattern))
    names = (path.relative_to(directory).as_posix() for path in paths)
    return [name for name in names if target != "messages" or not name.endswith(".jinja")]


def write_tokenizer(spec: ModelSpec, directory: Path, target: TokenizerTarget) -> None:
    """Write the base model's tokenizer, changed to encode text as training does."""
    for name in list_tokenizer_files(spec.directory, target):
        (directory / name).parent.mkdir(exist_ok=True)
        shutil.copyfile(spec.directory / name, directory / name)
    tokenizer = load_tokenizer(spec)
    bos_token = tokenizer.id_to_token(spec.bos_token_id)
    tokenizer.post_processor = processors.TemplateProcessing(
        single=[bos_token, "$A"],
        pair=[bos_token, "$A", bos_token, "$B"],
        special_tokens=[(bos_token, spec.bos_token_id)],
    )
    content = tokenizer.to_str()
    # llama.cpp's converter identifies a tokenizer by its output, and refuses one whose BOS was added. It
    # still reads `add_bos_token` from `tokenizer_config.json`, which transformers ignores.
    if target != "llama_cpp":
        (directory / "tokenizer.json").write_text(content, encoding="utf-8")
    config_path = spec.directory / "tokenizer_config.json"
    config = read_json_object(config_path) if config_path.is_file() else {}
    config = {field: value for field, value in config.items() if field not in _PIPELINE_FIELDS}
    if target == "messages":
        config.pop("chat_template", None)
    special_tokens = {"bos_token": bos_token, "eos_token": tokenizer.id_to_token(spec.eos_token_id)}
    config.update(
        special_tokens,
        # A family's own class would replace the normalizer and the pre-tokenizer of tokenizer.json.
        tokenizer_class="PreTrainedTokenizerFast",
        added_tokens_decoder={str(token.pop("id")): token for token in json.loads(content)["added_tokens"]},
        add_bos_token=True,
        add_eos_token=False,
        split_special_tokens=target == "messages",
        model_input_names=["input_ids", "attention_mask"],
    )
    write_json_object(directory / config_path.name, config)
    if (map_path := directory / "special_tokens_map.json").is_file():
        write_json_object(map_path, read_json_object(map_path) | special_tokens)


def check_exported_tokenizer(
    spec: ModelSpec, target: TokenizerTarget, model_config: dict[str, Any] | None = None
) -> None:
    """Raise ModelError unless `AutoTokenizer` gives an export's text the token IDs of training.

    `model_config` is a merged export's `config.json`, by which transformers can select another class.
    """
    if target == "llama_cpp":
        return
    # Imported here because it takes seconds, and only an export needs it.
    from transformers import AutoTokenizer

    tokenizer = load_tokenizer(spec)
    texts = _list_probe_texts(tokenizer)
    with tempfile.TemporaryDirectory() as directory:
        write_tokenizer(spec, Path(directory), target)
        if model_config is not None:
            write_json_object(Path(directory, "config.json"), model_config)
        try:
            loaded = AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
            keywords: dict[str, Any] = {"split_special_tokens": True} if target == "chat" else {}
            encodings = loaded(texts, verbose=False, **keywords)["input_ids"]
        except Exception as error:  # transformers has no common base class for its errors.
            raise ModelError(
                f"transformers cannot load the tokenizer of {spec.directory} ({error}); "
                "correct its tokenizer_config.json"
            ) from error
    for text, token_ids in zip(texts, encodings, strict=True):
        expected_ids = [spec.bos_token_id, *tokenizer.encode(text).ids]
        if token_ids != expected_ids:
            advice = (
                f"correct the special tokens in the tokenizer_config.json of {spec.directory}"
                if model_config is None
                else f"transformers selects that class for the model_type {spec.family!r}; "
                "export an adapter, without --merged"
            )
            raise ModelError(
                f"the export's tokenizer, a {type(loaded).__name__}, would encode {text!r} as {token_ids}, "
                f"but training used {expected_ids}; {advice}"
            )


def _list_probe_texts(tokenizer: Tokenizer) -> list[str]:
    """Return texts for each stage of the pipeline: added tokens, normalizer, pre-tokenizer and vocabulary."""
    added_texts = [
        f"a {token.content} b{token.content}c" for token in tokenizer.get_added_tokens_decoder().values()
    ]
    token_count = tokenizer.get_vocab_size(with_added_tokens=False)
    token_ids = list(range(0, token_count, max(token_count // _PROBE_TOKEN_COUNT, 1)))
    groups = [token_ids[start : start + 8] for start in range(0, len(token_ids), 8)]
    return [*_PROBE_TEXTS, *added_texts, *tokenizer.decode_batch(groups)]
