"""The tokenizer and the model card of an export."""

import json
import shutil
from pathlib import Path
from typing import Any, NamedTuple

from tokenizers import processors

from splittune.model.checkpoint import (
    TOKENIZER_FILE_PATTERNS,
    read_json_object,
)
from splittune.model.spec import ModelSpec, load_tokenizer

_MODEL_CARD = """\
---
library_name: {library}
base_model: {quoted_base_model}
pipeline_tag: text-generation
tags: [lora, splittune]
---

# {title} of {base_model}

Trained with splittune by split federated LoRA: rank {rank}, alpha {alpha:g}, on `{targets}`.
The base model's licence applies.

Each training sample starts with the BOS token, and each message ends with the EOS token. **Without BOS, the
predictions are much worse.** The tokenizer in this directory adds it; the base model's may not.
To stop at the end of a message, pass `eos_token_id=tokenizer.eos_token_id` to `generate`.
For llama.cpp, export a merged model with `--merged --llama-cpp`, and run it or the adapter with
`--override-kv tokenizer.ggml.add_bos_token=bool:true`.

```python
from {library} import {model_class}
from transformers import AutoTokenizer

tokenizer = AutoTokenizer.from_pretrained(".")
model = {model_class}.from_pretrained(".", dtype="float32")
logits = model(**tokenizer("See you", return_tensors="pt")).logits
print([tokenizer.decode(token_id) for token_id in logits[0, -1].topk(3).indices])
```
"""


class HubModel(NamedTuple):
    name: str
    commit: str


def write_json_object(path: Path, content: dict[str, Any]) -> None:
    path.write_text(json.dumps(content, indent=2) + "\n", encoding="utf-8")


def list_tokenizer_files(directory: Path) -> list[str]:
    paths = (path for pattern in TOKENIZER_FILE_PATTERNS for path in directory.glob(pattern))
    return [path.relative_to(directory).as_posix() for path in paths]


def write_tokenizer(spec: ModelSpec, directory: Path) -> None:
    """Write the base model's tokenizer and chat templates, changed to encode text as training does."""
    file_names = list_tokenizer_files(spec.directory)
    for name in file_names:
        (directory / name).parent.mkdir(exist_ok=True)
        shutil.copyfile(spec.directory / name, directory / name)
    tokenizer = load_tokenizer(spec)
    bos_token = tokenizer.id_to_token(spec.bos_token_id)
    tokenizer.post_processor = processors.TemplateProcessing(
        single=[bos_token, "$A"],
        pair=[bos_token, "$A", bos_token, "$B"],
        special_tokens=[(bos_token, spec.bos_token_id)],
    )
    (directory / "tokenizer.json").write_text(tokenizer.to_str(), encoding="utf-8")
    config_path = spec.directory / "tokenizer_config.json"
    config = read_json_object(config_path) if config_path.is_file() else {}
    special_tokens = {"bos_token": bos_token, "eos_token": tokenizer.id_to_token(spec.eos_token_id)}
    config.update(
        special_tokens,
        # A family's own class would replace the normalizer and the pre-tokenizer of tokenizer.json.
        tokenizer_class="PreTrainedTokenizerFast",
        add_bos_token=True,
        add_eos_token=False,
        model_input_names=["input_ids", "attention_mask"],
    )
    # A chat template spells its special tokens, so it would break if they were split.
    if not (config.get("chat_template") or any(name.endswith(".jinja") for name in file_names)):
        config["split_special_tokens"] = True
    write_json_object(directory / config_path.name, config)
    if (map_path := directory / "special_tokens_map.json").is_file():
        write_json_object(map_path, read_json_object(map_path) | special_tokens)


def restore_base_tokenizer(spec: ModelSpec, directory: Path) -> None:
    """llama.cpp's converter identifies a tokenizer by its output, and refuses one whose BOS was added.

    It still reads `add_bos_token` from `tokenizer_config.json`, which transformers ignores.
    """
    shutil.copyfile(spec.directory / "tokenizer.json", directory / "tokenizer.json")


def has_own_model_card(directory: Path) -> bool:
    path = directory / "README.md"
    return path.is_file() and b"\ntags: [lora, splittune]\n" in path.read_bytes()


def has_legacy_model_card(directory: Path) -> bool:
    """Release 0.2.0 marked only its model card, and not its weights."""
    return (
        has_own_model_card(directory) and b"To stop at the end" not in (directory / "README.md").read_bytes()
    )


def write_model_card(spec: ModelSpec, directory: Path, origin: HubModel | None, *, is_merged: bool) -> None:
    """Write `README.md`, unless the directory has one that splittune did not write."""
    path = directory / "README.md"
    if path.exists() and not has_own_model_card(directory):
        return
    base_model = origin.name if origin else spec.directory.name
    card = _MODEL_CARD.format(
        library="transformers" if is_merged else "peft",
        model_class="AutoModelForCausalLM" if is_merged else "AutoPeftModelForCausalLM",
        title="A fine-tuned copy" if is_merged else "A LoRA adapter",
        base_model=base_model,
        quoted_base_model=json.dumps(base_model),
        rank=spec.settings.lora_rank,
        alpha=spec.settings.lora_alpha,
        targets="`, `".join(spec.lora_targets),
    )
    path.write_text(card, encoding="utf-8")
