"""Print each held-out user's loss sum and token count, by stock PEFT on the original weights in float32.

python -m benchmarks.timeline.score --data held_out.jsonl [--adapter DIRECTORY]
"""

import argparse
import json
import math
from pathlib import Path

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from benchmarks.accuracy.centralized import compute_perplexity, count_tokens
from splittune.config.loading import build_settings
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import tokenize_messages
from splittune.phone.data.reader import read_messages


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--adapter", type=Path, help="default: the base model alone")
    parser.add_argument("--model", default="EleutherAI/pythia-1b")
    arguments = parser.parse_args()
    settings = build_settings({"model.name": arguments.model, "samples.pack": True})
    spec = inspect_model(settings.model)
    tokenizer = load_tokenizer(spec)
    model = AutoModelForCausalLM.from_pretrained(spec.directory, dtype=torch.float32)
    if arguments.adapter:
        model = PeftModel.from_pretrained(model, arguments.adapter)
    sums = {}
    for user, texts in read_messages(arguments.data, settings.data).items():
        samples = tokenize_messages(texts, tokenizer, spec, settings.samples)
        token_count = count_tokens(samples)
        sums[user] = (token_count * math.log(compute_perplexity(model, samples)), token_count)
    loss_sum, token_count = map(sum, zip(*sums.values(), strict=True))
    print(json.dumps({"perplexity": math.exp(loss_sum / token_count), "users": sums}))


if __name__ == "__main__":
    main()
