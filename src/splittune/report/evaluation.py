"""Perplexity and next-word accuracy of the unsplit model."""

import contextlib
import itertools
import threading
from collections.abc import Sequence
from dataclasses import replace
from functools import cached_property, partial

import numpy as np
import torch

from splittune.config.model import ComputeSettings
from splittune.errors import DataError
from splittune.evaluation.keyboard import Keyboard
from splittune.evaluation.scoring import score_samples
from splittune.evaluation.sums import Evaluation, EvaluationSums
from splittune.model.backend import use_single_thread
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.model.task_pool import open_task_pool

MAX_THREAD_COUNT = 32
MAX_CONCURRENT_SAMPLE_ROWS = 2048
"""Attention's memory is quadratic in a sample's length, so longer samples are computed one at a time."""


class Evaluator:
    """`weights` is the phone's adapter values followed by the shard's, or None for the base model.

    Precision `auto` is float32 here, because bfloat16 moves the perplexity of some models by 0.7%.
    """

    def __init__(self, spec: ModelSpec, compute: ComputeSettings) -> None:
        if compute.precision == "auto":
            compute = replace(compute, precision="float32")
        self.spec = spec
        self._phone = PhoneModel(spec, compute)
        self._shard = ShardModel(spec, compute, head=self._phone.head, is_forward_only=True)
        self._long_sample_lock = threading.Lock()

    def evaluate(self, weights: torch.Tensor | None, batches: Sequence[TokenBatch]) -> Evaluation:
        return self.evaluate_all([weights], batches)[0]

    def evaluate_all(
        self, weight_sets: Sequence[torch.Tensor | None], batches: Sequence[TokenBatch]
    ) -> list[Evaluation]:
        return [
            sum(sums, EvaluationSums()).compute_evaluation()
            for sums in self.score_samples(weight_sets, batches)
        ]

    def score_samples(
        self, weight_sets: Sequence[torch.Tensor | None], batches: Sequence[TokenBatch]
    ) -> list[list[EvaluationSums]]:
        """Return each sample's sums, for each of `weight_sets`."""
        if not batches:
            raise DataError("the evaluation data has no samples; add at least one message with text")
        score = partial(self._score_batch, self._keyboard)
        # One thread for each batch: threads that share an operation stall each other on a busy machine.
        with open_task_pool(MAX_THREAD_COUNT) as executor:
            sum_sets = [executor.map(partial(score, weights), batches) for weights in weight_sets]
            return [list(itertools.chain.from_iterable(sums)) for sums in sum_sets]

    @use_single_thread()
    def suggest_words(self, weights: torch.Tensor | None, texts: Sequence[str]) -> list[list[str]]:
        """Return the words that a keyboard offers after each of `texts`, best first."""
        spec = self.spec

        def compute_logits(sequences: list[list[int]]) -> np.ndarray:
            sequences = [token_ids[2 - spec.max_position_count :] for token_ids in sequences]
            # A sample needs one input token after BOS and a label. By causality neither affects the result.
            suffix = [spec.eos_token_id] * 2
            batch = build_token_batch([[spec.bos_token_id, *token_ids, *suffix] for token_ids in sequences])
            rows = [
                batch.layout.get_sample_rows(index).stop - 2 if token_ids else 0
                for index, token_ids in enumerate(sequences)
            ]
            return self._phone.head.compute_logits(self._compute_final_hidden(weights, batch)[rows]).numpy()

        return self._keyboard.suggest_words(texts, compute_logits) if texts else []

    @cached_property
    def _keyboard(self) -> Keyboard:
        return Keyboard(load_tokenizer(self.spec), self.spec.vocabulary_size, self.spec.eos_token_id)

    def _score_batch(
        self, keyboard: Keyboard, weights: torch.Tensor | None, batch: TokenBatch
    ) -> list[EvaluationSums]:
        is_long = max(batch.layout.sample_row_counts) > MAX_CONCURRENT_SAMPLE_ROWS
        with self._long_sample_lock if is_long else contextlib.nullcontext():
            final_hidden = self._compute_final_hidden(weights, batch)
        return score_samples(self._phone.head, keyboard, final_hidden, batch)

    def _compute_final_hidden(self, weights: torch.Tensor | None, batch: TokenBatch) -> torch.Tensor:
        if weights is None:
            weights = torch.zeros(self.spec.full_layout.value_count)
        phone_value_count = self.spec.phone_layout.value_count
        cut_activation = self._phone.compute_output(batch, weights[:phone_value_count])
        return self._shard.compute_output(cut_activation, batch.layout, weights[phone_value_count:])
