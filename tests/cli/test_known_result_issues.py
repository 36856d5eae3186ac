"""Open bugs in exports, audits, simulations and the phone API."""

import pytest

from splittune.run.directory import RunDirectory
from splittune.run.privacy_guarantee import GUARANTEE_FILE_NAME, read_privacy_guarantee
from tests.audit.test_privacy import create_observer, measure_random_text
from tests.cluster_harness import run_command
from tests.tiny_models import create_tiny_model


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uplink tensors reveal tokens to the shard")
def test_shard_cannot_recover_tokens(tmp_path):
    results = measure_random_text(create_observer("gpt2", tmp_path))
    assert max(result.token_share for result in results) < 0.2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="init ignores differential_privacy.json")
def test_run_from_a_private_export_is_private_or_warned_about(tmp_path):
    options = ["--model", create_tiny_model("gpt2", tmp_path / "model"), "--codec", "none"]
    options += ["--shard-url", "https://localhost:1", "--planned-tokens", "1000000"]
    run_command("init", tmp_path / "private", *options, "--epsilon", "5").check_returncode()
    run_command("export", tmp_path / "private", "--output-dir", tmp_path / "export").check_returncode()
    assert (tmp_path / "export" / GUARANTEE_FILE_NAME).exists()
    result = run_command("init", tmp_path / "next", *options, "--initial-adapter", tmp_path / "export")
    if "--epsilon" not in result.stdout + result.stderr:
        result.check_returncode()
        if read_privacy_guarantee(RunDirectory(tmp_path / "next")) is None:
            pytest.fail("the new run is not private, and the output of init does not mention --epsilon")
