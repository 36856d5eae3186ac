"""Emulate paired runs in which only one part of the phone's weights is quantized (journal/long-run-cost.md).

    python -m benchmarks.accuracy.package_parts --corpus corpora/forum --set samples.pack=true

The corpus is a directory with `train.jsonl` and `held_out.jsonl`. Frames are uncompressed, and the evaluation
uses the original base weights. Each run prints a JSON object.
"""

import argparse
import copy
import itertools
import json
from pathlib import Path

import torch

from benchmarks.accuracy.cases import CASE_SETTINGS
from benchmarks.accuracy.emulated_run import Capacity
from benchmarks.accuracy.emulation import build_batches, create_worker, load_phone_model, train_adapters
from splittune.codec.weights.shard_model import create_shard_model
from splittune.config.loading import Settings, build_settings
from splittune.model.backend import select_shard_precision
from splittune.model.checkpoint import Checkpoint
from splittune.model.spec import inspect_model
from splittune.phone.data.reader import read_messages
from splittune.report.evaluation import Evaluator

PART_CASES = {
    "none": ("none", "none"),
    "head": ("none", "package-alone"),
    "embedding-and-blocks": ("package-alone", "none"),
    "all": ("package-alone", "package-alone"),
}
"""For each quantized part, the case that supplies the embedding and the blocks, and that of the head."""


def emulate_part(settings: Settings, corpus: Path, part: str, worker_count: int) -> dict[str, float]:
    """Return the exported adapters' perplexity on packed samples and on single messages."""
    spec = inspect_model(settings.model)
    block_case, head_case = PART_CASES[part]
    models = {
        case: load_phone_model(build_settings(CASE_SETTINGS[case], settings), spec)
        for case in {block_case, head_case}
    }
    block_model, repair = models[block_case]
    phone_model = copy.copy(block_model)
    phone_model.head = models[head_case][0].head
    shard_head = phone_model.head.replace_logit_weights(Checkpoint(spec.directory, spec.architecture))
    worker = create_worker(
        settings,
        read_messages(corpus / "train.jsonl", settings.data),
        phone_model=phone_model,
        shard_model=create_shard_model(spec, select_shard_precision(settings.compute), repair, shard_head),
    )
    weights, _ = train_adapters(settings, worker, Capacity(), "steered", len(worker.phones), worker_count)
    held_out = read_messages(corpus / "held_out.jsonl", settings.data)
    evaluator = Evaluator(spec, settings.compute)
    perplexities = {}
    for name, is_packed in {"packed_perplexity": True, "message_perplexity": False}.items():
        users = build_batches(held_out, spec, build_settings({"samples.pack": is_packed}, settings))
        batches = list(itertools.chain.from_iterable(users))
        perplexities[name] = evaluator.evaluate(torch.from_numpy(weights), batches).perplexity
    return perplexities


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--part", choices=PART_CASES, nargs="+", default=list(PART_CASES))
    parser.add_argument("--seed", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--workers", type=int, default=1, help="steps computed at once")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    arguments = parser.parse_args()
    overrides = dict(assignment.split("=", 1) for assignment in arguments.set)
    for seed, part in itertools.product(arguments.seed, arguments.part):
        settings = build_settings(overrides | CASE_SETTINGS["none"] | {"seed": seed})
        perplexities = emulate_part(settings, arguments.corpus, part, arguments.workers)
        print(json.dumps({"part": part, "seed": seed} | perplexities), flush=True)


if __name__ == "__main__":
    main()
