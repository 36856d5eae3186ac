"""Perplexity and next-token accuracy of the unsplit model."""

import math
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
import torch

from splittune.config.model import ComputeSettings
from splittune.errors import DataError
from splittune.model.backend import use_single_thread
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec
from splittune.processes import count_usable_cores

MAX_THREAD_COUNT = 32


@dataclass(frozen=True, kw_only=True)
class Evaluation:
    perplexity: float
    loss: float
    """Mean cross-entropy per token, in nats."""
    top1_accuracy: float
    top3_accuracy: float
    token_count: int


class Evaluator:
    """`weights` is the phone's adapter values followed by the shard's, or None for the base model.

    Precision `auto` is float32 here, because bfloat16 moves the perplexity of some models by 0.7%.
    """

    def __init__(self, spec: ModelSpec, compute: ComputeSettings) -> None:
        if compute.precision == "auto":
            compute = replace(compute, precision="float32")
        self._spec = spec
        self._phone = PhoneModel(spec, compute)
        self._shard = ShardModel(spec, compute, head=self._phone.head, is_forward_only=True)

    def evaluate(self, weights: torch.Tensor | None, batches: Sequence[TokenBatch]) -> Evaluation:
        return self.evaluate_all([weights], batches)[0]

    def evaluate_all(
        self, weight_sets: Sequence[torch.Tensor | None], batches: Sequence[TokenBatch]
    ) -> list[Evaluation]:
        token_count = sum(batch.layout.token_count for batch in batches)
        if token_count == 0:
            raise DataError("the evaluation data has no samples; add at least one message with text")
        # One thread for each batch: threads that share an operation stall each other on a busy machine.
        with use_single_thread(), ThreadPoolExecutor(min(count_usable_cores(), MAX_THREAD_COUNT)) as executor:
            score_sets = [
                executor.map(partial(self._score_batch, weights), batches) for weights in weight_sets
            ]
            means = [np.sum(list(scores), axis=0) / token_count for scores in score_sets]
        return [
            Evaluation(
                perplexity=math.inf if loss > 700 else math.exp(loss),
                loss=loss,
                top1_accuracy=top1_accuracy,
                top3_accuracy=top3_accuracy,
                token_count=token_count,
            )
            for loss, top1_accuracy, top3_accuracy in np.array(means).tolist()
        ]

    def _score_batch(self, weights: torch.Tensor | None, batch: TokenBatch) -> tuple[float, int, int]:
        """Return the summed loss, and the counts of labels that are the best and among the best three."""
        head, hidden = self._phone.head, self._compute_final_hidden(weights, batch)
        # Row 0 predicts the first token of every sample.
        hidden = torch.cat([hidden[:1].expand(batch.layout.sample_count, -1), hidden[1:]])
        labels = torch.cat([batch.first_labels, batch.labels])[:, None]
        loss_sum, top1_count, top3_count = 0.0, 0, 0
        for rows in head.iterate_row_chunks(len(hidden)):
            logits = head.compute_logits(hidden[rows])
            loss_sum -= float(logits.log_softmax(1).gather(1, labels[rows]).sum(dtype=torch.float64))
            matches = logits.topk(3).indices == labels[rows]
            top1_count += int(matches[:, 0].sum())
            top3_count += int(matches.sum())
        return loss_sum, top1_count, top3_count

    @use_single_thread()
    def suggest_tokens(self, weights: torch.Tensor | None, token_ids: Sequence[int], count: int) -> list[int]:
        """Return the `count` most likely tokens after `token_ids`, which starts with BOS, best first."""
        # A sample needs one input token after BOS and a label. By causality neither affects the result.
        padding = [self._spec.eos_token_id] * (2 if len(token_ids) == 1 else 1)
        hidden = self._compute_final_hidden(weights, build_token_batch([[*token_ids, *padding]]))
        logits = self._phone.head.compute_logits(hidden[len(token_ids) - 1][None])
        return logits[0].topk(count).indices.tolist()

    def _compute_final_hidden(self, weights: torch.Tensor | None, batch: TokenBatch) -> torch.Tensor:
        if weights is None:
            weights = torch.zeros(self._spec.full_layout.value_count)
        phone_value_count = self._spec.phone_layout.value_count
        cut_activation = self._phone.compute_output(batch, weights[:phone_value_count])
        return self._shard.compute_output(cut_activation, batch.layout, weights[phone_value_count:])
