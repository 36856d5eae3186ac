"""Measure the error that the codec's uplink tensors cause in the adapters' gradient, and its bias.

    python -m benchmarks.traffic.prediction_bias --data train.jsonl --set model.name=EleutherAI/pythia-70m

Each user sends some batches, and the last two are probed with one tensor coded. Errors are whitened, and in
percent of a batch's gradient energy. The bias is the mean product of different users' errors, with its
jackknife standard error. `same phone` is that product for the two batches of one user.
"""

import argparse
import collections
from pathlib import Path

import numpy as np
import torch

from benchmarks.accuracy.emulation import StepWorker, create_worker
from benchmarks.traffic.prediction import CodedPhone
from splittune.codec.interface import TensorKind
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import TokenBatch
from splittune.phone.data.reader import read_messages

ACTIVATION, _, HEAD_GRADIENT, CUT_GRADIENT = TensorKind
PROBED_BATCH_COUNT = 2
UP_MATRIX_DEVIATION = 0.01
WHITENING_FLOOR = 0.3


class Probe:
    def __init__(self, worker: StepWorker, epoch_count: int) -> None:
        self._worker, self._epoch_count = worker, epoch_count
        spec, generator = worker.shard_model.spec, torch.Generator().manual_seed(0)
        adapters = initialize_adapters(spec, 0)
        for matrix in spec.full_layout.split_matrices(adapters)[1::2]:
            matrix.normal_(0, UP_MATRIX_DEVIATION, generator=generator)
        self._adapters = adapters.split([spec.phone_layout.value_count, spec.shard_layout.value_count])
        self.gradients: dict[str, list[torch.Tensor]] = collections.defaultdict(list)
        self.byte_counts = collections.Counter[str]()

    def probe_user(self, batches: list[TokenBatch], seed: int) -> None:
        phones = {
            name: CodedPhone(self._worker.codec, self._epoch_count, seed, predicts_rows=name == "predicted")
            for name in ("plain", "predicted")
        }
        for index, batch in enumerate(batches):
            is_probed = index >= len(batches) - PROBED_BATCH_COUNT
            tensors, gradient = self._run_step(batch, {})
            if not is_probed:
                phones["predicted"].visit_batch(index, batch.layout, 0, tensors)
                continue
            self.gradients["exact"].append(gradient)
            for name, phone in phones.items():
                for epoch_index in range(self._epoch_count):
                    visit = phone.visit_batch(index, batch.layout, epoch_index, tensors)
                    for kind, decoded in visit.decoded.items():
                        if epoch_index == 0 or (kind == ACTIVATION and epoch_index + 1 == self._epoch_count):
                            case = f"{kind.name}, epoch {epoch_index + 1}, {name}"
                            self.gradients[case].append(self._run_step(batch, {kind: decoded})[1])
                            self.byte_counts[case] += visit.byte_counts[kind]

    def _run_step(
        self, batch: TokenBatch, replacements: dict[TensorKind, np.ndarray]
    ) -> tuple[dict[TensorKind, np.ndarray], torch.Tensor]:
        tensors = {}

        def transfer_tensor(kind: TensorKind, tensor: torch.Tensor) -> torch.Tensor:
            tensors[kind] = tensor.numpy().copy()
            return torch.tensor(replacements[kind]) if kind in replacements else tensor

        shard_model = self._worker.shard_model
        phone_pass = self._worker.phone_model.forward(batch, self._adapters[0])
        activation = transfer_tensor(ACTIVATION, phone_pass.output)
        shard_pass = shard_model.forward(activation, batch.layout, self._adapters[1])
        head_gradient = shard_model.head.compute_loss_gradient(shard_pass.output, batch)[1]
        cut_gradient, shard_gradient = shard_pass.backward(transfer_tensor(HEAD_GRADIENT, head_gradient))
        return tensors, torch.cat(
            [phone_pass.backward(transfer_tensor(CUT_GRADIENT, cut_gradient)), shard_gradient]
        )


def whiten_errors(worker: StepWorker, gradients: dict[str, list[torch.Tensor]]) -> dict[str, torch.Tensor]:
    """Return each case's errors, [batch, value], whitened along each matrix's long axis."""
    layout = worker.shard_model.spec.full_layout

    def split_matrices(vectors: list[torch.Tensor]) -> list[torch.Tensor]:
        stacks = map(torch.stack, zip(*map(layout.split_matrices, vectors), strict=True))
        return [stack if stack.shape[1] < stack.shape[2] else stack.mT for stack in stacks]

    exact, errors = split_matrices(gradients["exact"]), collections.defaultdict(list)
    coded = {case: split_matrices(vectors) for case, vectors in gradients.items() if case != "exact"}
    for index, matrices in enumerate(exact):
        _, values, axes = torch.linalg.svd(matrices.flatten(0, 1), full_matrices=False)
        floor = WHITENING_FLOOR * values.square().mean()
        whitening = torch.eye(axes.shape[1]) - axes.T * (1 - (1 + values.square() / floor).rsqrt()) @ axes
        whitening /= (matrices @ whitening).square().mean().sqrt()
        for case, parts in coded.items():
            errors[case].append(((parts[index] - matrices) @ whitening).flatten(1))
    return {case: torch.cat(parts, 1) for case, parts in errors.items()}


def format_errors(errors: torch.Tensor) -> str:
    errors = errors.double().unflatten(0, (-1, PROBED_BATCH_COUNT)) * (100 / errors.shape[1]) ** 0.5
    gram, count = errors.mean(1) @ errors.mean(1).T, len(errors)
    row_sums = gram.sum(1) - gram.diagonal()
    omitted = (row_sums.sum() - 2 * row_sums) / ((count - 1) * (count - 2))
    return (
        f"error {errors.square().sum(2).mean():6.2f}, bias {row_sums.mean() / (count - 1):6.3f} "
        f"± {omitted.std(correction=0) * (count - 1) ** 0.5:.3f}, "
        f"same phone {(errors[:, 0] * errors[:, 1]).sum(1).mean():6.3f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--users", type=int, default=16, help="those with the most text")
    parser.add_argument("--batches", type=int, default=10, help="of each user, at most")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    arguments = parser.parse_args()
    settings = build_settings(dict(assignment.split("=", 1) for assignment in arguments.set))
    users = sorted(read_messages(arguments.data, DataFileSettings()).items(), key=lambda item: -len(item[1]))
    worker = create_worker(settings, dict(users[: arguments.users]))
    probe = Probe(worker, settings.training.epochs)
    histories = [batches[:-1][: arguments.batches] for batches in worker.phones]
    for seed, batches in enumerate(histories):
        probe.probe_user(batches, seed)
    token_count = sum(
        batch.layout.token_count for batches in histories for batch in batches[-PROBED_BATCH_COUNT:]
    )
    phone_value_count = worker.shard_model.spec.phone_layout.value_count
    for case, errors in sorted(whiten_errors(worker, probe.gradients).items()):
        phone, shard = map(format_errors, errors.tensor_split([phone_value_count], dim=1))
        print(
            f"{case:36} {probe.byte_counts[case] / token_count:5.1f} bytes | phone: {phone} | shard: {shard}"
        )


if __name__ == "__main__":
    main()
