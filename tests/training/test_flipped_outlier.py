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
from splittune.training.update_weight import MAX_RATIO_TO_MEDIAN, UpdateWeigher
from tests.tiny_models import create_random_samples, create_tiny_model

HIDDEN_SIZE = 64
LOGIT_DEVIATION = 4
"""The predictions' entropy is then positive, and below the limit on a plausible loss."""
RATIO_TO_MEDIAN = 4.2
"""Of a flipped phone's norm, as in runs of pythia-14m."""


def test_flipped_outlier_is_discarded(tmp_path):
    assert weigh_outlier(tmp_path, factor=-1) < 0.1


@pytest.mark.parametrize("noise_ratio", [0, 0.5])
def test_honest_outlier_is_only_clipped(tmp_path, noise_ratio):
    """The noise gives many rows a negative estimated loss, as the `svd` codec does."""
    weight = weigh_outlier(tmp_path, factor=1, noise_ratio=noise_ratio)
    assert weight == pytest.approx(MAX_RATIO_TO_MEDIAN / RATIO_TO_MEDIAN)


def weigh_outlier(tmp_path, factor, noise_ratio=0):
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
    noise = noise_ratio * sent_gradient[1:].std() * torch.randn(hidden.shape, generator=generator)
    label_term = factor * sent_gradient + noise - cancelled_rows
    is_plausible = add_prediction_term(label_term, hidden, head, layout).is_plausible

    weigher = UpdateWeigher(TrainingSettings())
    progress = RunProgress(phone_count=9)
    gradient = np.ones(4, np.float32)
    for index in range(8):
        weigher.record_update(b"%d" % index, gradient, layout.token_count, progress)
    outlier = factor * RATIO_TO_MEDIAN * gradient
    return weigher.compute_weight(
        b"outlier", outlier, layout.token_count, progress, is_plausible=is_plausible
    )
