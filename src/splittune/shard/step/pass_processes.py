"""Runs a CPU shard's passes in child processes, each under its own GIL (journal/packed-passes.md)."""

import itertools
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import torch

from splittune.config.model import ModelSettings
from splittune.forking import ForkedWorkers, WorkerExitError
from splittune.model.backend import set_thread_count, use_threads
from splittune.model.batch import split_layout, split_rows
from splittune.model.spec import ModelSpec
from splittune.shard.step.model_passes import PassInput, PassKind, PassModel, PassOutput

MIN_CORE_ROW_COUNT = 64
"""A core that gets fewer rows of a pass mostly waits for the weights."""


class PassProcesses:
    """Stateless children that share the weights of `model`. Thread-safe. Construct it before any thread.

    The calling thread computes without children: on one core, on a GPU, whose context does not survive a
    fork, for a phone package that was loaded after the fork, and once all children have exited.
    """

    def __init__(self, model: PassModel, process_count: int) -> None:
        self._model = model
        self._worker_models: dict[ModelSettings, PassModel] = {}
        """In a child: the model with each run's adapter layout."""
        self._thread_seconds = 0.0
        self._lock = threading.Lock()
        # The children inherit what a first pass imports and compiles.
        model.run_test_pass()
        row = np.ones((1, model.shard.spec.hidden_size), np.float32)
        model.shard.head.estimate_censored_gradient(row, np.ones(1))
        self._workers = ForkedWorkers([self._run_in_worker], process_count)
        self._executor = ThreadPoolExecutor(max(process_count, 1), "part", set_thread_count, (1,))

    def collect_metrics(self) -> dict[str, float]:
        return {
            "cpu_seconds_total": self._workers.cpu_seconds,
            "model_cpu_seconds_total": self._workers.cpu_seconds + self._thread_seconds,
            "pass_processes": self._workers.process_count,
        }

    def run_pass(
        self,
        model: PassModel,
        kind: PassKind,
        steps: Sequence[PassInput],
        adapters: np.ndarray,
        core_count: int,
    ) -> list[PassOutput]:
        """Divide the steps' samples among up to `core_count` cores."""
        row_count = sum(step.layout.row_count for step in steps)
        core_count = max(1, min(core_count, row_count // MIN_CORE_ROW_COUNT))
        if not self._workers.process_count or model.package_digests != self._model.package_digests:
            return self._run_on_thread(model, kind, steps, adapters, core_count)
        parts, step_indexes = _divide_steps(steps, core_count)
        # A few long samples give fewer parts than cores.
        thread_count = core_count // len(parts)

        def run_part(pieces: list[PassInput]) -> list[PassOutput]:
            arguments = (kind, pieces, adapters, thread_count)
            try:
                return self._workers.call_function(self._run_in_worker, model.shard.spec, *arguments)
            except WorkerExitError:
                return self._run_on_thread(model, *arguments)

        outputs: list[list[PassOutput]] = [[] for _ in steps]
        part_outputs = self._executor.map(run_part, parts) if parts[1:] else map(run_part, parts)
        for index, output in zip(step_indexes, itertools.chain(*part_outputs), strict=True):
            outputs[index].append(output)
        return [_join_outputs(kind, pieces) for pieces in outputs]

    def _run_on_thread(
        self,
        model: PassModel,
        kind: PassKind,
        steps: Sequence[PassInput],
        adapters: np.ndarray,
        thread_count: int,
    ) -> list[PassOutput]:
        start_seconds = time.thread_time()
        with use_threads(thread_count):
            outputs = model.run_pass(kind, steps, adapters)
        with self._lock:
            self._thread_seconds += time.thread_time() - start_seconds
        return outputs

    def _run_in_worker(
        self,
        spec: ModelSpec,
        kind: PassKind,
        steps: Sequence[PassInput],
        adapters: np.ndarray,
        thread_count: int,
    ) -> list[PassOutput]:
        if spec.settings not in self._worker_models:
            shard = self._model.shard
            self._worker_models[spec.settings] = self._model._replace(
                shard=shard.share_weights(spec, shard.head)
            )
        torch.set_num_threads(thread_count)
        return self._worker_models[spec.settings].run_pass(kind, steps, adapters)


def _divide_steps(steps: Sequence[PassInput], part_count: int) -> tuple[list[list[PassInput]], list[int]]:
    """Return at most `part_count` lists of pieces with similar row counts, and each piece's step index."""
    part_row_count = sum(step.layout.row_count for step in steps) / part_count
    parts: dict[int, list[PassInput]] = {}
    step_indexes = []
    start_row = 0
    for step_index, step in enumerate(steps):
        for piece in _split_step(step, max(1, round(step.layout.row_count / part_row_count))):
            middle_row = start_row + (piece.layout.row_count - 1) / 2
            parts.setdefault(int(middle_row / part_row_count), []).append(piece)
            step_indexes.append(step_index)
            start_row += piece.layout.row_count - 1
        start_row += 1
    return list(parts.values()), step_indexes


def _split_step(step: PassInput, piece_count: int) -> list[PassInput]:
    """Each piece has a copy of the BOS row, and a share of that row's label term."""
    if piece_count == 1:
        return [step]
    layouts = split_layout(step.layout, piece_count)
    pieces = []
    for index, (layout, rows) in enumerate(zip(layouts, split_rows(step.rows, layouts), strict=True)):
        pieces.append(
            replace(step, layout=layout, rows=rows, gradient_sample=None if index else step.gradient_sample)
        )
    if step.label_term is not None:
        for index, label_term in enumerate(split_rows(step.label_term, layouts)):
            label_term[0] *= layouts[index].sample_count / step.layout.sample_count
            pieces[index] = replace(pieces[index], label_term=label_term)
    return pieces


def _join_outputs(kind: PassKind, pieces: list[PassOutput]) -> PassOutput:
    first, *others = pieces
    if not others:
        return first
    rows = np.concatenate([first.rows, *(piece.rows[1:] for piece in others)])
    if kind is PassKind.GRADIENT:
        rows[:1] += sum(piece.rows[:1] for piece in others)
    adapter_gradient = sum((piece.adapter_gradient for piece in others), first.adapter_gradient)
    return PassOutput(rows, adapter_gradient, sum(piece.loss_sum for piece in pieces), first.is_plausible)
