"""Open bugs in exports, audits, simulations and the phone API."""

import pytest

from tests.audit.test_privacy import create_observer, measure_random_text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uplink tensors reveal tokens to the shard")
def test_shard_cannot_recover_tokens(tmp_path):
    results = measure_random_text(create_observer("gpt2", tmp_path))
    assert max(result.token_share for result in results) < 0.2
