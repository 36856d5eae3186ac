"""Offline measurement of the tokens that a shard's operator could recover from each uplink tensor.

It runs first-epoch steps in one process, on text that the caller supplies. No server module imports it.
"""

import itertools
import random
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import torch

from splittune.audit.privacy_probes import (
    AdapterGradientProbe,
    RowProbe,
    compute_activation_prototypes,
    find_probed_matrix,
    load_head_prototypes,
)
from splittune.codec.interface import Codec, Reference, StepContext
from splittune.config.data import SampleSettings
from splittune.config.model import ComputeSettings
from splittune.errors import DataError
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.phone.data.batches import group_samples, tokenize_messages
from splittune.training.step import run_step

MAX_FIT_BATCH_COUNT = 12
MAX_TEST_BATCH_COUNT = 4
MIN_BATCH_COUNT = 4
UP_MATRIX_DEVIATION = 0.005


@dataclass(frozen=True, kw_only=True)
class TokenRecovery:
    """What a probe recovered from one tensor. A stronger probe may recover more."""

    tensor: str
    token_count: int
    token_share: float
    control_share: float
    """The same probe's `token_share` when it is given the tensor of unrelated tokens."""
    sample_share: float | None
    """Samples whose rows were all correct. None if the probe does not recover the order of tokens."""


@dataclass(frozen=True, kw_only=True)
class Uplink:
    """One step as the shard decodes it, without the BOS row, and the tokens behind it."""

    batch: TokenBatch
    cut_activation: torch.Tensor
    label_rows: torch.Tensor
    """`softmax(h W^T) W` minus the head gradient: the label's row of `W`, plus coding noise."""
    adapter_gradient: torch.Tensor


class StepObserver:
    """Runs both sides of a step through a codec."""

    def __init__(self, spec: ModelSpec, codec: Codec, compute: ComputeSettings, seed: int) -> None:
        self.phone = PhoneModel(spec, compute)
        self.shard = ShardModel(spec, compute, head=self.phone.head)
        self._codec = codec
        self._random_generator = np.random.default_rng(seed)
        weights = initialize_adapters(spec, seed)
        # While B is zero, which is only in the first round, the gradient of A is zero too.
        for up_matrix in spec.full_layout.split_matrices(weights)[1::2]:
            up_matrix.numpy()[:] = self._random_generator.normal(0, UP_MATRIX_DEVIATION, up_matrix.shape)
        self.phone_adapters = weights[: spec.phone_layout.value_count]
        self.shard_adapters = weights[spec.phone_layout.value_count :]

    def observe_step(self, batch: TokenBatch) -> Uplink:
        context = StepContext(
            layout=batch.layout, reference=Reference(), epoch_index=0, random_generator=self._random_generator
        )
        result = run_step(
            batch,
            phone_model=self.phone,
            shard_model=self.shard,
            phone_coder=self._codec.open_step(context),
            shard_coder=self._codec.open_step(context),
            phone_adapters=self.phone_adapters,
            shard_adapters=self.shard_adapters,
        )
        frame = self._codec.adapters.encode_gradient(result.phone_gradient.numpy(), self._random_generator)
        return Uplink(
            batch=batch,
            cut_activation=result.cut_activation[1:],
            label_rows=(self.shard.head.compute_expected_rows(result.final_hidden) - result.head_gradient)[
                1:
            ],
            adapter_gradient=torch.from_numpy(self._codec.adapters.decode_gradient(frame)),
        )


def split_batches(
    messages: Mapping[str, list[str]], spec: ModelSpec, settings: SampleSettings, seed: int
) -> tuple[list[TokenBatch], list[TokenBatch]]:
    """Return disjoint batches to fit the probes and to test them, from users in random order."""
    tokenizer = load_tokenizer(spec)
    texts = [messages[user] for user in random.Random(seed).sample(sorted(messages), len(messages))]
    samples: list[list[int]] = []
    for user_texts in texts:
        samples += tokenize_messages(user_texts, tokenizer, spec, settings)
        if sum(map(len, samples)) > 4 * MAX_FIT_BATCH_COUNT * settings.batch_token_count:
            break
    groups = group_samples(samples, settings)
    if len(groups) < MIN_BATCH_COUNT:
        raise DataError(
            f"the data fills {len(groups)} batches of {settings.batch_token_count} tokens; "
            f"the privacy probe needs at least {MIN_BATCH_COUNT}, so use more text"
        )
    test_count = min(MAX_TEST_BATCH_COUNT, len(groups) // 2)
    fit_groups = groups[:-test_count][:MAX_FIT_BATCH_COUNT]
    test_groups = groups[-test_count:]
    return list(map(build_token_batch, fit_groups)), list(map(build_token_batch, test_groups))


def measure_row_recovery(
    tensor: str,
    prototypes: torch.Tensor,
    fit_uplinks: Sequence[Uplink],
    test_uplinks: Sequence[Uplink],
    get_labelled_rows: Callable[[Uplink], tuple[torch.Tensor, torch.Tensor]],
) -> TokenRecovery:
    fit_rows, fit_token_ids = map(torch.cat, zip(*map(get_labelled_rows, fit_uplinks), strict=True))
    rows, token_ids = map(torch.cat, zip(*map(get_labelled_rows, test_uplinks), strict=True))
    predicted_ids = RowProbe(prototypes, fit_rows, fit_token_ids).predict_tokens(rows)
    shuffled_ids = predicted_ids[np.random.default_rng(0).permutation(len(rows))]
    is_correct = predicted_ids == token_ids
    row_counts = [count for uplink in test_uplinks for count in uplink.batch.layout.sample_row_counts]
    return TokenRecovery(
        tensor=tensor,
        token_count=len(token_ids),
        token_share=float(is_correct.float().mean()),
        control_share=float((shuffled_ids == token_ids).float().mean()),
        sample_share=sum(bool(sample.all()) for sample in is_correct.split(row_counts)) / len(row_counts),
    )


def measure_set_recovery(spec: ModelSpec, uplinks: Sequence[Uplink], matrix_index: int) -> TokenRecovery:
    """Count the distinct tokens of each batch that are among as many guesses."""
    probe = AdapterGradientProbe(spec, matrix_index)
    token_count = recovered_count = control_count = 0
    for unrelated, uplink in itertools.pairwise([uplinks[-1], *uplinks]):
        token_ids = torch.from_numpy(uplink.batch.input_ids[1:]).unique()
        recovered_ids, control_ids = (
            probe.predict_token_set(source.adapter_gradient, len(token_ids)) for source in (uplink, unrelated)
        )
        token_count += len(token_ids)
        recovered_count += int(torch.isin(token_ids, recovered_ids).sum())
        control_count += int(torch.isin(token_ids, control_ids).sum())
    return TokenRecovery(
        tensor="adapter gradient",
        token_count=token_count,
        token_share=recovered_count / token_count,
        control_share=control_count / token_count,
        sample_share=None,
    )


def measure_token_recovery(
    observer: StepObserver,
    fit_batches: Sequence[TokenBatch],
    test_batches: Sequence[TokenBatch],
    on_progress: Callable[[str, float], None] = lambda *_: None,
) -> list[TokenRecovery]:
    """Probe the cut activation, the head gradient and the adapter gradient, each by itself."""
    batches = [*fit_batches, *test_batches]
    uplinks = []
    for index, batch in enumerate(batches):
        on_progress("running steps", index / len(batches))
        uplinks.append(observer.observe_step(batch))
    fit_uplinks = uplinks[: len(fit_batches)]
    test_uplinks = uplinks[len(fit_batches) :]
    on_progress("fitting probes", 0.0)
    results = [
        measure_row_recovery(
            "cut activation",
            compute_activation_prototypes(observer.phone, observer.phone_adapters),
            fit_uplinks,
            test_uplinks,
            lambda uplink: (uplink.cut_activation, torch.from_numpy(uplink.batch.input_ids[1:])),
        ),
        measure_row_recovery(
            "head gradient",
            load_head_prototypes(observer.phone.spec),
            fit_uplinks,
            test_uplinks,
            lambda uplink: (uplink.label_rows, torch.from_numpy(uplink.batch.labels)),
        ),
    ]
    if (matrix_index := find_probed_matrix(observer.phone.spec)) is not None:
        results.append(measure_set_recovery(observer.phone.spec, test_uplinks, matrix_index))
    return results
