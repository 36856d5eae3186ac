"""The weight of an outlier whose head gradient has a flipped sign (journal/bug-flipped-outlier.md)."""

import dataclasses

import numpy as np
import pytest
import torch

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.config.training import TrainingSettings
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model
from splittune.training.head_correction import add_prediction_term
from splittune.training.progress import RunProgress
from splittune.training.update_weight import UpdateWeigher
from tests.tiny_models import create_random_samples, create_tiny_model

HIDDEN_SIZE = 64
LOGIT_DEVIATION = 4
"""The predictions' entropy is then positive, and below the limit on a plausible loss."""
RATIO_TO_MEDIAN = 4.2
"""Of a flipped phone's norm, as in runs of pythia-14m."""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a flipped head gradient counts as plausible")
def test_flipped_outlier_is_discarded(tmp_path):
    spec = inspect_model(
        ModelSettings(name=str(create_tiny_model("gpt2", tmp_path, hidden_size=HIDDEN_SIZE)))
    )
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    batch = build_token_batch(create_random_samples([40] * 8))
    layout = batch.layout
    generator = torch.Generator().manual_seed(0)
    hidden = torch.randn(layout.row_count, HIDDEN_SIZE, generator=generator)
    hidden *= LOGIT_DEVIATION / head.compute_logits(hidden).std()
    # Labels from the model's own distribution have the loss of text that it has learned.
    labels = torch.multinomial(head.compute_logits(hidden[1:]).softmax(1), 1, generator=generator)
    _, sent_gradient = head.compute_loss_gradient(hidden, dataclasses.replace(batch, labels=labels[:, 0]))
    cancelled_rows = head.compute_expected_rows(hidden)
    cancelled_rows[0] *= layout.first_label_count
    head_gradient, loss_sum, _ = add_prediction_term(-sent_gradient - cancelled_rows, hidden, head, layout)
    is_plausible = head.is_gradient_plausible(head_gradient, loss_sum, layout)

    weigher = UpdateWeigher(TrainingSettings())
    progress = RunProgress(phone_count=9)
    gradient = np.ones(4, np.float32)
    for index in range(8):
        weigher.record_update(b"%d" % index, gradient, layout.token_count, progress)
    weight = weigher.compute_weight(
        b"flipped", -RATIO_TO_MEDIAN * gradient, layout.token_count, progress, is_plausible=is_plausible
    )
    assert weight < 0.1
