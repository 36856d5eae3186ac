"""Refuses checkpoints whose files contradict each other, since transformers would load another model."""

from pathlib import Path

from tokenizers import Tokenizer

from splittune.errors import ModelError
from splittune.model.checkpoint import Checkpoint
from splittune.model.checkpoint_files import ADAPTER_CONFIG_FILE, read_json_object

_SPACE_MARKERS = ("Ġ", "▁")
"""A leading space in the tokens of a byte-level and of a SentencePiece vocabulary."""
_VERSIONED_FILE_FIELDS = {
    "config.json": "configuration_files",
    "tokenizer_config.json": "fast_tokenizer_files",
}
_LEGACY_BUFFER_SUFFIXES = (".attn.bias", ".attention.bias", ".masked_bias", ".inv_freq")


def check_redirections(directory: Path) -> None:
    """Raise if transformers would read other files than splittune does."""
    for file_name, field in _VERSIONED_FILE_FIELDS.items():
        if _read_optional_object(directory / file_name).get(field):
            raise ModelError(
                f"{field} in {file_name} makes transformers read another file; "
                "load the model and its tokenizer, and save them with save_pretrained"
            )
    if (directory / ADAPTER_CONFIG_FILE).exists():
        raise ModelError(
            f"{directory} also holds {ADAPTER_CONFIG_FILE}, which transformers would apply to the model; "
            "use a copy of the model without it, and pass an unmerged adapter as --initial-adapter"
        )


def check_weight_files(checkpoint: Checkpoint) -> None:
    architecture = checkpoint.architecture
    names = checkpoint.architecture.names
    block_biases = (
        dict.fromkeys(names.attention_inputs, architecture.has_attention_bias)
        | {names.attention_output: architecture.has_attention_output_bias}
        | dict.fromkeys((*names.mlp_inputs, names.mlp_output), architecture.has_mlp_bias)
        | dict.fromkeys(architecture.norm_sizes, not architecture.has_rms_norm)
    )
    expected_biases = {names.final_norm: not architecture.has_rms_norm, checkpoint.get_head_module(): False}
    for index in range(architecture.block_count):
        for module, has_bias in block_biases.items():
            expected_biases[f"{names.blocks}.{index}.{module}"] = has_bias
    for module, has_bias in expected_biases.items():
        if (f"{module}.bias" in checkpoint) != has_bias:
            raise ModelError(
                f"the checkpoint {'lacks' if has_bias else 'has'} the tensor {module}.bias, which "
                "contradicts model_type, attention_bias or mlp_bias in config.json"
            )


def check_unused_tensors(checkpoint: Checkpoint) -> None:
    """A block with a further parameter was trained as another architecture than `model_type`."""
    architecture = checkpoint.architecture
    block_indices = range(architecture.block_count)
    prefixes = tuple(f"{architecture.names.blocks}.{index}." for index in block_indices)
    modules = checkpoint.list_weight_shapes(block_indices)
    for name in checkpoint.list_tensors():
        module, _, kind = name.rpartition(".")
        is_used = module in modules and kind in ("weight", "bias")
        if name.startswith(prefixes) and not (is_used or name.endswith(_LEGACY_BUFFER_SUFFIXES)):
            raise ModelError(
                f"the checkpoint has the tensor {name}, which the model_type {architecture.family!r} in "
                "config.json would ignore; correct model_type, or use the model's unquantized checkpoint"
            )


def read_special_tokens(directory: Path, field: str) -> dict[str, str]:
    """Return the token in `field` of each tokenizer file that sets it. transformers uses the first."""
    contents = {
        name: _read_optional_object(directory / name)
        for name in ("special_tokens_map.json", "tokenizer_config.json")
    }
    names = reversed(contents) if "added_tokens_decoder" in contents["tokenizer_config.json"] else contents
    return {
        name: str(token.get("content") if isinstance(token, dict) else token)
        for name in names
        if (token := contents[name].get(field))
    }


def check_tokenizer_files(
    directory: Path, tokenizer: Tokenizer, bos_token_id: int, vocabulary_size: int
) -> None:
    """`tokenizer` is that of `tokenizer.json`. transformers also applies the files that are checked here."""
    # No text encodes to an added special token, such as Gemma 3's for images, so it needs no embedding.
    text_token_ids = [
        *tokenizer.get_vocab(with_added_tokens=False).values(),
        *(token_id for token_id, token in tokenizer.get_added_tokens_decoder().items() if not token.special),
    ]
    if (token_count := max(text_token_ids, default=0) + 1) > vocabulary_size:
        raise ModelError(f"tokenizer.json has {token_count} tokens, but vocab_size is {vocabulary_size}")
    if dropout := getattr(tokenizer.model, "dropout", None):
        raise ModelError(f"dropout in tokenizer.json is {dropout:g}; set it to null")
    if tokenizer.id_to_token(bos_token_id) is None:
        raise ModelError(f"config.json implies the BOS token ID {bos_token_id}, which tokenizer.json lacks")
    for file_name, bos_text in read_special_tokens(directory, "bos_token").items():
        if (token_id := tokenizer.token_to_id(bos_text)) != bos_token_id:
            raise ModelError(
                f"bos_token in {file_name} is {bos_text!r}, with ID {token_id}, but config.json implies "
                f"{bos_token_id}; correct bos_token or bos_token_id"
            )
    config = _read_optional_object(directory / "tokenizer_config.json")
    adds_prefix_space = "".join(tokenizer.encode("a").tokens).startswith(_SPACE_MARKERS)
    if config.get("add_prefix_space") not in (None, adds_prefix_space):
        raise ModelError(
            f"add_prefix_space in tokenizer_config.json is {config['add_prefix_space']!r}, but "
            f"tokenizer.json implies {adds_prefix_space}; save the tokenizer again with save_pretrained"
        )
    added_tokens = dict.fromkeys(_read_optional_object(directory / "added_tokens.json"), "added_tokens.json")
    if isinstance(entries := config.get("added_tokens_decoder"), dict):
        contents = (str(entry.get("content")) for entry in entries.values() if isinstance(entry, dict))
        added_tokens |= dict.fromkeys(contents, "tokenizer_config.json")
    for token, file_name in added_tokens.items():
        if tokenizer.token_to_id(token) is None:
            raise ModelError(
                f"{file_name} adds the token {token!r}, which tokenizer.json lacks; "
                "save the tokenizer again with save_pretrained"
            )


def _read_optional_object(path: Path) -> dict[str, object]:
    return read_json_object(path) if path.is_file() else {}
