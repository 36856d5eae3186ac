"""One pass through a shard's model for several steps of a run, on the calling thread."""

import enum
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import torch

from splittune.model.batch import BatchLayout, PackedLayout
from splittune.model.head import OutputHead, Prediction
from splittune.model.parts import ShardModel
from splittune.training.head_correction import add_prediction_term
from splittune.training.plausibility import GradientSample, check_gradient_samples, sample_head_gradient

TEST_LAYOUT = BatchLayout((10,) * 8)
"""It has enough rows for the products in int8."""


class PassKind(enum.Enum):
    FIRST = enum.auto()
    """Maps the cut activation to the final hidden state."""
    PHONE_HEAD = enum.auto()
    """Maps the hidden state that the phone received to the expected rows of the phone's head."""
    GRADIENT = enum.auto()
    """Maps the cut activation and the label term to the cut gradient and the adapters' gradient."""


@dataclass(frozen=True)
class PassInput:
    """A step's layout and float32 [row_count, hidden_size] rows. Only a gradient pass reads the rest."""

    layout: BatchLayout
    rows: np.ndarray
    label_term: np.ndarray | None = None
    gradient_sample: GradientSample | None = None
    needs_cut_gradient: bool = False


class PassOutput(NamedTuple):
    rows: np.ndarray
    """A cut gradient that is not needed has no rows."""
    adapter_gradient: np.ndarray = np.empty(0, np.float32)
    loss_sum: float = 0.0
    is_plausible: bool = True
    """Whether any labels can cause `gradient_sample`."""


class PassModel(NamedTuple):
    shard: ShardModel
    phone_head: OutputHead
    package_digests: frozenset[str] = frozenset()
    """A shard's models with equal digests differ only in the layout of their adapters."""

    def run_pass(self, kind: PassKind, steps: Sequence[PassInput], adapters: np.ndarray) -> list[PassOutput]:
        """No step's values change another's output."""
        layout = PackedLayout(tuple(step.layout for step in steps))
        rows = torch.from_numpy(np.concatenate([step.rows for step in steps]) if steps[1:] else steps[0].rows)
        if kind is PassKind.GRADIENT:
            return self._compute_gradients(steps, layout, rows, torch.from_numpy(adapters))
        if kind is PassKind.FIRST:
            rows = self.shard.compute_output(rows, layout, torch.from_numpy(adapters))
        else:
            rows = self.phone_head.compute_expected_rows(rows, layout.step_rows)
        return [PassOutput(rows[step_rows].numpy()) for step_rows in layout.step_rows]

    def run_test_pass(self) -> PassOutput:
        spec = self.shard.spec
        rows = np.random.default_rng(0).standard_normal((TEST_LAYOUT.row_count, spec.hidden_size), np.float32)
        step = PassInput(TEST_LAYOUT, rows, rows, sample_head_gradient(rows, rows), needs_cut_gradient=True)
        return self.run_pass(PassKind.GRADIENT, [step], np.zeros(spec.shard_layout.value_count, np.float32))[
            0
        ]

    def _compute_gradients(
        self,
        steps: Sequence[PassInput],
        layout: PackedLayout,
        activation: torch.Tensor,
        adapters: torch.Tensor,
    ) -> list[PassOutput]:
        head = self.shard.head
        needs_cut_gradient = any(step.needs_cut_gradient for step in steps)
        forward_pass = self.shard.forward(activation, layout, adapters, needs_cut_gradient)
        head_gradient, entropies = head.compute_prediction(forward_pass.output, layout.step_rows)
        loss_sums = []
        for step, rows in zip(steps, layout.step_rows, strict=True):
            # This turns the step's expected rows into its head gradient.
            prediction = Prediction(head_gradient[rows], entropies[rows])
            label_term, hidden = torch.from_numpy(step.label_term), forward_pass.output[rows]
            loss_sums.append(add_prediction_term(label_term, hidden, head, step.layout, prediction).loss_sum)
        cut_gradient, adapter_gradients = (tensor.numpy() for tensor in forward_pass.backward(head_gradient))
        samples = [step.gradient_sample for step in steps if step.gradient_sample]
        verdicts = iter(check_gradient_samples(samples, self.phone_head) if samples else ())
        return [
            PassOutput(
                cut_gradient[rows if step.needs_cut_gradient else slice(0)],
                adapter_gradient,
                loss_sum,
                next(verdicts) if step.gradient_sample else True,
            )
            for step, rows, adapter_gradient, loss_sum in zip(
                steps, layout.step_rows, adapter_gradients.reshape(len(steps), -1), loss_sums, strict=True
            )
        ]
