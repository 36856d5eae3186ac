"""Bytes, perplexity, duration and step latency of the main job, for comparisons between any two commits.

    CHECKOUT/.venv/bin/python -m benchmarks.speed.main_job --data train.jsonl --eval-data held_out.jsonl

It imports nothing from the package, and runs the `splittune` of its interpreter with default settings.
Commits differ in the tokens that they evaluate, so `simulate` gets only one held-out user, and stock PEFT
scores the adapter here. Further options go to `simulate`.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.speed.small_run import write_random_users

MODEL_NAME = "distilbert/distilgpt2"
MAX_TOKEN_COUNT = 128
BATCH_SIZE = 16


@torch.inference_mode()
def compute_perplexity(adapter_directory: Path, data_path: Path) -> float:
    """Score the first MAX_TOKEN_COUNT tokens of each message, after the BOS token."""
    tokenizer = AutoTokenizer.from_pretrained(MODEL_NAME, pad_token="<|endoftext|>")
    model = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(MODEL_NAME), adapter_directory)
    texts = [tokenizer.bos_token + json.loads(line)["text"] for line in data_path.read_bytes().splitlines()]
    texts.sort(key=len)
    loss_sum = token_count = 0.0
    for start in range(0, len(texts), BATCH_SIZE):
        batch = tokenizer(
            texts[start : start + BATCH_SIZE],
            padding=True,
            truncation=True,
            max_length=MAX_TOKEN_COUNT + 1,
            return_tensors="pt",
        )
        labels = batch.input_ids.masked_fill(batch.attention_mask == 0, -100)
        batch_token_count = int(batch.attention_mask[:, 1:].sum())
        loss_sum += float(model(**batch, labels=labels).loss) * batch_token_count
        token_count += batch_token_count
    return math.exp(loss_sum / token_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True, help="JSON Lines with `user` and `text`")
    parser.add_argument("--eval-data", type=Path, required=True)
    parser.add_argument("--users", type=int, default=48)
    parser.add_argument("--user-seed", type=int, default=0, help="selects the users")
    arguments, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        data_path, sample_path, run_directory = (
            Path(directory, name) for name in ("users.jsonl", "held_out.jsonl", "run")
        )
        write_random_users(arguments.data, data_path, arguments.users, arguments.user_seed)
        write_random_users(arguments.eval_data, sample_path, 1, 0)
        command = [sys.executable, "-m", "splittune", "simulate", "--model", MODEL_NAME, "--epochs", "3"]
        command += ["--link", "4g", "--data", data_path, "--eval-data", sample_path]
        start_time = time.monotonic()
        subprocess.run([*command, "--output-dir", run_directory, *options], check=True)
        command_seconds = time.monotonic() - start_time
        summary = json.loads((run_directory / "summary.json").read_text())
        result = {
            "tokens": summary["acknowledged_token_count"],
            "training_bytes_per_phone": round(summary["bytes_per_phone_mean"]),
            "download_bytes": summary["one_time_download_bytes"],
            "perplexity": round(compute_perplexity(run_directory / "adapter", arguments.eval_data), 2),
            "training_seconds": round(summary["training_seconds"], 1),
            "command_seconds": round(command_seconds, 1),
            "p50_seconds": round(summary["step_latency_p50_seconds"], 1),
            "p99_seconds": round(summary["step_latency_p99_seconds"], 1),
        }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
