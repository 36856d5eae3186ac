"""Measures exported adapters with stock PEFT. Nothing here imports splittune.

    python -m benchmarks.promises.adapters EXPORTS OUTPUT_FILE

EXPORTS has `RUN/latest` and `RUN/last_version` for each run.
"""

import json
import sys
from pathlib import Path

import numpy as np
import torch
from peft import AutoPeftModelForCausalLM, PeftModel
from safetensors.numpy import load_file
from tokenizers import Tokenizer
from transformers import AutoTokenizer, PreTrainedTokenizerBase

from benchmarks.promises.deployment import RUN_PLANS
from benchmarks.promises.json_lines import Row
from benchmarks.promises.messages import MESSAGE_TOKEN_COUNTS, create_message
from benchmarks.promises.record import digest_sorted_values


@torch.no_grad()
def measure_perplexity(model: PeftModel, tokenizer: PreTrainedTokenizerBase, messages: list[str]) -> float:
    losses = []
    for message in messages:
        token_ids = torch.tensor([*tokenizer(message).input_ids, tokenizer.eos_token_id])
        logits = model(token_ids[None, :-1]).logits[0]
        losses.append(torch.nn.functional.cross_entropy(logits, token_ids[1:], reduction="none"))
    return float(torch.cat(losses).mean().exp())


def measure_run(directory: Path) -> Row:
    """The held-out text is the same for every seed. The base model is measured on the run's own locale."""
    model = AutoPeftModelForCausalLM.from_pretrained(directory / "latest", dtype="float32")
    tokenizer = AutoTokenizer.from_pretrained(directory / "latest")
    encoder = Tokenizer.from_file(str(directory / "latest" / "tokenizer.json"))
    row: Row = {"perplexities": {}, "base_perplexities": {}}
    own_locale = next(plan.locale for plan in RUN_PLANS if plan.name == directory.name)
    for locale in {plan.locale for plan in RUN_PLANS}:
        token_counts = MESSAGE_TOKEN_COUNTS if locale == own_locale else MESSAGE_TOKEN_COUNTS[::8]
        messages = [create_message(encoder, "held-out", locale, count) for count in token_counts]
        row["perplexities"][locale] = measure_perplexity(model, tokenizer, messages)
        if locale == own_locale:
            with model.disable_adapter():
                row["base_perplexities"][locale] = measure_perplexity(model, tokenizer, messages)
    tensors = load_file(directory / "last_version" / "adapter_model.safetensors").values()
    return row | {"last_version_digest": digest_sorted_values([np.ravel(tensor) for tensor in tensors])}


if __name__ == "__main__":
    exports_directory, output_path = map(Path, sys.argv[1:])
    output_path.write_text(json.dumps({path.name: measure_run(path) for path in exports_directory.iterdir()}))
