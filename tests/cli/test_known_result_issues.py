"""Open bugs in exports, audits, simulations and the phone API."""

import pytest

from splittune.config.training import TrainingSettings
from splittune.training.update_weight import UpdateWeigher
from tests.audit.test_privacy import create_observer, measure_random_text
from tests.training.test_update_weight import weigh_update


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uplink tensors reveal tokens to the shard")
def test_shard_cannot_recover_tokens(tmp_path):
    results = measure_random_text(create_observer("gpt2", tmp_path))
    assert max(result.token_share for result in results) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="weights ignore a gradient's direction")
def test_sign_flipped_gradient_gets_a_lower_weight():
    weigher = UpdateWeigher(TrainingSettings())
    weights = [weigh_update(weigher, index) for index in range(100)]
    assert weigh_update(weigher, 100, -1.0) < weights[-1]
