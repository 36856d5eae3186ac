"""Three statistics that might detect a sign-flipped gradient, in an emulated run of honest phones.

    python -m experiments.sign_detection --data train.jsonl --set model.name=EleutherAI/pythia-14m

A flip negates each statistic, so the negative fraction is both the rate of false alarms and that of misses
(journal/bug-flipped-outlier.md).
"""

import argparse
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import torch

from benchmarks.accuracy.corpora import select_users, truncate_users
from benchmarks.accuracy.emulated_run import Capacity, EmulatedStream, StepReply, StepRequest, Update
from benchmarks.accuracy.emulation import StepWorker, create_worker, train_adapters
from splittune.codec.interface import StepCoder, TensorKind
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.phone.data.reader import read_messages
from splittune.training import head_correction

RECENT_UPDATE_COUNT = 32
SAMPLED_ROW_COUNT = 64


def print_scores(name: str, scores: list[tuple[int, float]]) -> None:
    """`scores` holds a phone's index and a statistic for each update."""
    phone_indices, values = np.array(scores).T
    means = np.array([values[phone_indices == index].mean() for index in np.unique(phone_indices)])
    print(
        f"{name}: negative for {(values < 0).sum()} of {len(values)} updates and {(means < 0).sum()} of "
        f"{len(means)} phones; minimum {values.min():.3f}, median {np.median(values):.3f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--users", type=int, default=32)
    parser.add_argument("--messages", type=int, default=20, help="per user")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    arguments = parser.parse_args()
    settings = build_settings(dict(assignment.split("=", 1) for assignment in arguments.set))
    messages = select_users(read_messages(arguments.data, DataFileSettings()), arguments.users, None)
    worker = create_worker(settings, truncate_users(messages, arguments.messages))
    head = worker.phone_model.head
    head_rows = head._read_rows(torch.arange(head._vocabulary_size)).float()
    updates: dict[EmulatedStream, list[tuple[int, np.ndarray]]] = defaultdict(list)
    cosines: dict[EmulatedStream, list[tuple[int, float]]] = defaultdict(list)
    label_scores: list[float] = []
    add_update, serve_request = EmulatedStream.add_update, StepWorker.serve_request
    decode_label_term = head_correction.decode_label_term

    def score_update(stream: EmulatedStream, update: Update, *rest: Any) -> None:
        recent = updates[stream] = updates[stream][-RECENT_UPDATE_COUNT:]
        if norm := np.linalg.norm(update.gradient):
            direction = update.gradient / norm
            if others := [other for phone_index, other in recent if phone_index != update.phone_index]:
                total = np.sum(others, axis=0)
                cosines[stream].append((update.phone_index, direction @ total / np.linalg.norm(total)))
            recent.append((update.phone_index, direction))
        add_update(stream, update, *rest)

    def score_label_term(coder: StepCoder, frame: bytes | None, *rest: Any) -> torch.Tensor:
        label_term = decode_label_term(coder, frame, *rest)
        if frame is not None:
            rows = 1 + torch.randperm(len(label_term) - 1)[:SAMPLED_ROW_COUNT]
            flipped_term = label_term - 2 * torch.from_numpy(coder.decode_latest(TensorKind.HEAD_GRADIENT))
            error, flipped_error = (
                torch.cdist(-term[rows], head_rows).amin(1).square().sum()
                for term in (label_term, flipped_term)
            )
            label_scores.append(float((flipped_error / error).log()))
        return label_term

    def serve_and_record(step_worker: StepWorker, request: StepRequest) -> StepReply:
        reply = serve_request(step_worker, request)
        if label_scores:
            print(request.step.phone_index, label_scores.pop(), file=score_file, flush=True)
        return reply

    with (
        tempfile.TemporaryFile("a+") as score_file,
        mock.patch.object(EmulatedStream, "add_update", score_update),
        mock.patch.object(StepWorker, "serve_request", serve_and_record),
        mock.patch.object(head_correction, "decode_label_term", score_label_term),
    ):
        _, run = train_adapters(settings, worker, Capacity(), "steered", None, 1)
        score_file.seek(0)
        print_scores("head rows", [(int(index), float(score)) for index, score in map(str.split, score_file)])
    print_scores("cosine, shard stream", cosines[run.shard_stream])
    print_scores("cosine, phone stream", cosines[run.phone_stream])


if __name__ == "__main__":
    main()
