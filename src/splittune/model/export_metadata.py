"""The model card of an export."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from splittune.model.spec import ModelSpec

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

{facts}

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


def has_own_model_card(directory: Path) -> bool:
    path = directory / "README.md"
    return path.is_file() and b"\ntags: [lora, splittune]\n" in path.read_bytes()


def has_legacy_model_card(directory: Path) -> bool:
    """Release 0.2.0 marked only its model card, and not its weights."""
    return (
        has_own_model_card(directory) and b"To stop at the end" not in (directory / "README.md").read_bytes()
    )


def write_model_card(
    spec: ModelSpec, directory: Path, origin: HubModel | None, facts: Sequence[str], *, is_merged: bool
) -> None:
    """Write `README.md`, unless the directory has one that splittune did not write."""
    path = directory / "README.md"
    if path.exists() and not has_own_model_card(directory):
        return
    base_model = origin.name if origin else spec.directory.name
    revision = (
        f"revision `{origin.commit}`" if origin else f"a directory with the digest `{spec.digest.hex()}`"
    )
    card = _MODEL_CARD.format(
        library="transformers" if is_merged else "peft",
        model_class="AutoModelForCausalLM" if is_merged else "AutoPeftModelForCausalLM",
        title="A fine-tuned copy" if is_merged else "A LoRA adapter",
        base_model=base_model,
        quoted_base_model=json.dumps(base_model),
        facts="\n".join(f"- {fact}" for fact in (f"Base model: {base_model}, {revision}.", *facts)),
        rank=spec.settings.lora_rank,
        alpha=spec.settings.lora_alpha,
        targets="`, `".join(spec.lora_targets),
    )
    path.write_text(card, encoding="utf-8")
