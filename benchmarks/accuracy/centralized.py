"""Single-process LoRA training with stock transformers and PEFT: the reference for accuracy and speed.

    python -m benchmarks.accuracy.centralized train --data messages.jsonl --mode stock
    python -m benchmarks.accuracy.centralized evaluate --data messages.jsonl --adapter run/adapter

`stock` uses the libraries' defaults: float32, with the model's dropout, and 8 padded samples in each forward
pass. `tuned` uses splittune's precision, no dropout, and passes of samples of equal or similar length, which
is fastest. `shuffled` draws each step's samples at random and uses float32, which is most accurate: bfloat16
costs pythia-14m 40% of perplexity. All take one clipped Adam step for about `--round-tokens` tokens. Only the
data handling and the choice of precision come from splittune. The last line of output is a JSON object.
"""

import argparse
import itertools
import json
import math
import random
import time
from collections.abc import Iterator
from pathlib import Path

import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM, get_linear_schedule_with_warmup

from splittune.config.data import DataFileSettings, SampleSettings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.backend import select_backend
from splittune.model.spec import ModelSpec, inspect_model, load_tokenizer
from splittune.phone.data.batches import Sample, group_samples, tokenize_messages
from splittune.phone.data.reader import hold_out_users, read_messages

STOCK_BATCH_SIZE = 8
"""The default `per_device_train_batch_size` of transformers' Trainer."""
TUNED_PASS_TOKEN_COUNT = 1024
SHUFFLED_PASS_TOKEN_COUNT = 384
MAX_GRADIENT_NORM = 1.0
"""The default of transformers' Trainer."""
IGNORED_LABEL = -100


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "command", choices=["train", "time", "evaluate"], help="`time` trains without evaluating"
    )
    parser.add_argument("--model", default=ModelSettings().name)
    parser.add_argument("--data", type=Path, help="training data, of which a tenth of the users is held out")
    parser.add_argument("--eval-data", type=Path, help="held-out data; then all of --data is trained on")
    parser.add_argument("--adapter", type=Path, help="directory that train writes and evaluate reads")
    parser.add_argument("--mode", choices=["stock", "tuned", "shuffled"], default="stock")
    parser.add_argument("--phones", type=int, help="train on this many users only")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--learning-rate", type=float, default=2e-3)
    parser.add_argument("--round-tokens", type=int, default=4096)
    parser.add_argument("--pack", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=torch.get_num_threads())
    arguments = parser.parse_args()
    if not arguments.data and (arguments.command != "evaluate" or not arguments.eval_data):
        parser.error("--data is required")
    return arguments


def load_samples(arguments: argparse.Namespace, spec: ModelSpec) -> tuple[list[Sample], list[Sample]]:
    """Return the training samples and the held-out samples."""
    messages = read_messages(arguments.data, DataFileSettings()) if arguments.data else {}
    if arguments.eval_data:
        held_out = read_messages(arguments.eval_data, DataFileSettings())
    else:
        messages, held_out = hold_out_users(messages, arguments.seed)
    tokenizer = load_tokenizer(spec)
    training_samples, held_out_samples = (
        [sample for texts in users for sample in tokenize_messages(texts, tokenizer, spec, settings)]
        for users, settings in (
            (itertools.islice(messages.values(), arguments.phones), SampleSettings(pack=arguments.pack)),
            (held_out.values(), SampleSettings()),
        )
    )
    return training_samples, held_out_samples


def count_tokens(samples: list[Sample]) -> int:
    return sum(len(sample) - 1 for sample in samples)


def iterate_stock_passes(samples: list[Sample]) -> Iterator[list[Sample]]:
    return (samples[start : start + STOCK_BATCH_SIZE] for start in range(0, len(samples), STOCK_BATCH_SIZE))


def iterate_sorted_passes(
    samples: list[Sample], max_token_count: int = TUNED_PASS_TOKEN_COUNT
) -> Iterator[list[Sample]]:
    """Group samples of similar length, so that almost nothing is padding."""
    current: list[Sample] = []
    for sample in sorted(samples, key=len):
        if current and (len(current) + 1) * (len(sample) - 1) > max_token_count:
            yield current
            current = []
        current.append(sample)
    yield current


def compute_loss_sum(model: torch.nn.Module, samples: list[Sample]) -> torch.Tensor:
    """Padding is on the right, where a causal model cannot see it, so no attention mask is needed."""
    width = max(map(len, samples))
    padded = torch.tensor([sample + [IGNORED_LABEL] * (width - len(sample)) for sample in samples])
    logits = model(input_ids=padded[:, :-1].clamp(min=0), use_cache=False).logits
    return torch.nn.functional.cross_entropy(
        logits.flatten(0, 1).float(), padded[:, 1:].flatten(), reduction="sum"
    )


@torch.no_grad()
def compute_perplexity(model: torch.nn.Module, samples: list[Sample]) -> float:
    model.eval()
    loss_sum = sum(compute_loss_sum(model, group).item() for group in iterate_sorted_passes(samples))
    return math.exp(loss_sum / count_tokens(samples))


def plan_rounds(samples: list[Sample], arguments: argparse.Namespace) -> list[list[list[Sample]]]:
    """Return the forward passes of each optimizer step."""
    random_generator = random.Random(arguments.seed)
    rounds = []
    for _ in range(arguments.epochs):
        shuffled = random_generator.sample(samples, len(samples))
        groups = group_samples(shuffled, SampleSettings(batch_token_count=arguments.round_tokens))
        if arguments.mode == "stock":
            rounds += [list(iterate_stock_passes(group)) for group in groups]
        elif arguments.mode == "shuffled":
            rounds += [list(iterate_sorted_passes(group, SHUFFLED_PASS_TOKEN_COUNT)) for group in groups]
        else:
            passes = list(iterate_sorted_passes(shuffled))
            random_generator.shuffle(passes)
            pass_count = max(1, arguments.round_tokens // TUNED_PASS_TOKEN_COUNT)
            rounds += [passes[start : start + pass_count] for start in range(0, len(passes), pass_count)]
    return rounds


def train_model(model: PeftModel, samples: list[Sample], arguments: argparse.Namespace) -> dict[str, float]:
    rounds = plan_rounds(samples, arguments)
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer = torch.optim.Adam(parameters, lr=arguments.learning_rate)
    schedule = get_linear_schedule_with_warmup(optimizer, len(rounds) // 20, len(rounds))
    model.train(arguments.mode == "stock")
    if arguments.command == "time":
        # The first pass loads the weights and starts the threads, which would distort a short run.
        compute_loss_sum(model, rounds[0][0]).backward()
        optimizer.zero_grad()
    start_time = time.perf_counter()
    for passes in rounds:
        round_token_count = sum(map(count_tokens, passes))
        for group in passes:
            (compute_loss_sum(model, group) / round_token_count).backward()
        torch.nn.utils.clip_grad_norm_(parameters, MAX_GRADIENT_NORM)
        optimizer.step()
        schedule.step()
        optimizer.zero_grad()
    training_seconds = time.perf_counter() - start_time
    token_count = arguments.epochs * count_tokens(samples)
    slot_count = sum(len(group) * (max(map(len, group)) - 1) for passes in rounds for group in passes)
    return {
        "token_count": token_count,
        "padding_share": 1 - token_count / slot_count,
        "round_count": len(rounds),
        "training_seconds": training_seconds,
        "tokens_per_second": token_count / training_seconds,
    }


def create_lora_model(spec: ModelSpec, dtype: torch.dtype) -> PeftModel:
    config = LoraConfig(
        task_type="CAUSAL_LM",
        r=spec.settings.lora_rank,
        lora_alpha=spec.settings.lora_alpha,
        fan_in_fan_out=spec.architecture.has_transposed_weights,
    )
    return get_peft_model(AutoModelForCausalLM.from_pretrained(spec.directory, dtype=dtype), config)


def main() -> None:
    arguments = parse_arguments()
    torch.set_num_threads(arguments.threads)
    torch.manual_seed(arguments.seed)
    spec = inspect_model(ModelSettings(name=arguments.model))
    training_samples, held_out_samples = load_samples(arguments, spec)
    result: dict[str, float] = {"held_out_token_count": count_tokens(held_out_samples)}
    # Every perplexity is computed in float32, whatever the precision of training.
    if arguments.command != "evaluate":
        is_tuned = arguments.mode == "tuned"
        torch.set_flush_denormal(arguments.mode != "stock")
        trained = create_lora_model(
            spec, select_backend(ComputeSettings()).matrix_dtype if is_tuned else torch.float32
        )
        result |= train_model(trained, training_samples, arguments)
        if arguments.command == "time":
            print(json.dumps(result))
            return
        if arguments.adapter:
            trained.save_pretrained(arguments.adapter)
        adapters = {name: value for name, value in trained.state_dict().items() if "lora_" in name}
        del trained
        model = create_lora_model(spec, torch.float32)
        model.load_state_dict(adapters, strict=False)
    elif arguments.adapter:
        base_model = AutoModelForCausalLM.from_pretrained(spec.directory, dtype=torch.float32)
        model = PeftModel.from_pretrained(base_model, arguments.adapter)
    else:
        model = create_lora_model(spec, torch.float32)
    result["perplexity"] = compute_perplexity(model, held_out_samples)
    with model.disable_adapter():
        result["base_perplexity"] = compute_perplexity(model, held_out_samples)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
