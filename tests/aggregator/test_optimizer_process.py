import subprocess
import sys

import pytest

COMPARE_ROUNDS = """
import mmap, os, sys
import numpy as np
import psutil
from splittune.aggregator.optimizer_process import OptimizerProcesses
from splittune.config.training import TrainingSettings
from splittune.training.progress import RunProgress
from splittune.training.stream_optimizer import OptimizerState, RoundSum, StreamOptimizer

def apply_rounds(optimizer):
    weights, state = np.zeros(optimizer.value_count, np.float32), OptimizerState()
    progress = RunProgress(reported_token_count=10**6, acknowledged_token_count=100, phone_count=9)
    for gradient in np.random.default_rng(0).standard_normal((3, weights.size)):
        total = RoundSum(gradient_sum=gradient, token_count=100, weighted_token_count=100)
        step = optimizer.apply_round(weights, state, total, progress)
        weights, state = step.weights, step.state
    return weights

optimizer = StreamOptimizer(TrainingSettings(learning_rate=0.01), [(8, 2048), (6144, 8)] * 4)
expected = apply_rounds(optimizer)
if "--kill-before-reply" in sys.argv:
    serve_round, has_exited = OptimizerProcesses._serve_round, mmap.mmap(-1, 1)
    def exit_after_first_round(*arguments):
        result = serve_round(*arguments)
        if not has_exited[0]:
            has_exited[0] = 1
            os._exit(1)
        return result
    OptimizerProcesses._serve_round = exit_after_first_round
OptimizerProcesses().attach_optimizer(optimizer)
map_matrices, optimizer.map_matrices = optimizer.map_matrices, None
assert expected.any() and np.array_equal(apply_rounds(optimizer), expected)
if "--kill" in sys.argv:
    optimizer.map_matrices = map_matrices
    for child in psutil.Process().children():
        child.kill()
    assert np.array_equal(apply_rounds(optimizer), expected)
"""


def test_child_process_computes_the_same_weights_and_exits_with_its_parent():
    # Capturing the output waits for the child too, which inherits the pipes.
    result = subprocess.run([sys.executable, "-c", COMPARE_ROUNDS], capture_output=True, timeout=120)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("option", ["--kill", "--kill-before-reply"])
def test_parent_computes_the_same_weights_after_its_children_are_killed(option):
    result = subprocess.run([sys.executable, "-c", COMPARE_ROUNDS, option], capture_output=True, timeout=120)
    assert result.returncode == 0, result.stderr
