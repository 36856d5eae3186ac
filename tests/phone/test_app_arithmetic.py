"""An app's settings of PyTorch and NumPy do not affect its phone."""

import subprocess
import sys

import numpy as np
import pytest

from tests.cluster_harness import start_harness

PROGRAM = """
import sys, numpy, torch
dtype_name, package, directory = sys.argv[1:]
torch.set_default_dtype(getattr(torch, dtype_name))
numpy.seterr(all="warn" if dtype_name == "float32" else "raise")
import splittune
messages = [f"see you at {index}, or later" for index in range(12)]
with torch.autocast("cpu", enabled=dtype_name != "float32"):
    runtime = splittune.load_phone_runtime(package, decoded_directory=directory + "-decoded")
    assert splittune.train_phone(runtime, messages, directory).is_finished
    settings = splittune.build_settings({"phone.role": "evaluate", "phone.max_wait_seconds": 0})
    assert splittune.train_phone(runtime, messages, directory + "-evaluating", settings).is_evaluating
assert torch.get_default_dtype() == getattr(torch, dtype_name)
"""


@pytest.mark.parametrize("codec", ["none", "svd", "calibrated"])
def test_phone_trains_under_any_default_dtype_and_autocast(tmp_path, codec):
    # Without an aggregator, every step is computed on version 0.
    with start_harness(
        tmp_path,
        {"codec.name": codec, "training.epochs": 2, "samples.max_phrase_repetitions": 0},
        has_aggregator=False,
    ) as harness:
        for name in ("float32", "bfloat16", "float64"):
            arguments = [sys.executable, "-c", PROGRAM, name, harness.run.phone_path, tmp_path / name]
            result = subprocess.run(arguments, capture_output=True, text=True, check=False)
            assert result.returncode == 0, result.stderr[-3000:]
        if codec == "none":
            sums = {}
            for update in harness.ledger.iterate_updates():
                sums[update.phone_id] = sums.get(update.phone_id, 0) + update.sketch / update.weight
            first, *others = sums.values()
            assert all(np.linalg.norm(other - first) < 0.05 * np.linalg.norm(first) for other in others)
