"""An outlying gradient from a plausible head gradient is clipped instead of discarded."""

import math

import pytest
import torch

from splittune.codec.frames import build_frame, split_frame
from splittune.codec.half_precision import (
    decode_half_precision,
    encode_half_precision,
)
from splittune.codec.interface import TensorKind
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model
from splittune.training.update_weight import MAX_RATIO_TO_MEDIAN, MIN_NORM_COUNT, OUTLIER_EXPONENT
from tests.cluster_harness import start_harness
from tests.end_to_end.manual_phone import SHAPE, ManualPhone
from tests.tiny_models import create_random_samples, create_tiny_model


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with start_harness(
        tmp_path_factory.mktemp("outliers"), {"codec.name": "none"}, has_aggregator=False
    ) as harness:
        yield harness


def send_step(harness, factor):
    """Return the weight of a new phone's step. A positive `factor` lowers its estimated loss."""
    with ManualPhone(harness) as phone:
        reply = phone.start_step()
        hidden = decode_half_precision(split_frame(reply.frame, TensorKind.FINAL_HIDDEN)[1], *SHAPE)
        frame = build_frame(TensorKind.HEAD_GRADIENT, encode_half_precision(-0.005 * factor * hidden))
        assert phone.backward(reply, frame=frame).receipt
    updates = harness.ledger.iterate_updates()
    return next(update.weight for update in updates if update.phone_id == phone.phone_id)


@pytest.mark.parametrize(("factor", "exponent"), [(20, 1), (-20, OUTLIER_EXPONENT), (2000, OUTLIER_EXPONENT)])
def test_only_plausible_outlier_is_clipped(harness, factor, exponent):
    """The second case has an implausible loss, and the third has implausible rows."""
    for _ in range(MIN_NORM_COUNT + 1):
        assert send_step(harness, 1) == 1
    expected_weight = (MAX_RATIO_TO_MEDIAN / abs(factor)) ** exponent
    assert send_step(harness, factor) == pytest.approx(expected_weight, rel=0.2, abs=0)


@pytest.mark.parametrize(
    ("factor", "loss_ratio", "is_plausible"),
    [(1, 0.65, True), (1, 0.68, False), (10, 0.5, False), (-10, 0.5, False), (math.nan, 0.5, False)],
)
def test_plausibility_bounds_the_rows_and_the_loss(tmp_path, factor, loss_ratio, is_plausible):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path, hidden_size=64))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    batch = build_token_batch(create_random_samples([1, 5, 40, 11]))
    # Confident, wrong predictions have the largest gradients.
    hidden = 100 * torch.randn(batch.layout.row_count, 64, generator=torch.Generator().manual_seed(0))
    _, gradient = head.compute_loss_gradient(hidden, batch)
    loss_sum = loss_ratio * batch.layout.token_count * math.log(spec.architecture.vocabulary_size)
    assert head.is_gradient_plausible(factor * gradient, loss_sum, batch.layout) == is_plausible
