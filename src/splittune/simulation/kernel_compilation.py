"""Fills numba's cache during a first run's calibration.

Otherwise every shard and the fleet would compile the same kernels afterwards, before the first step.
"""

import contextlib
import subprocess
import sys
from collections.abc import Callable, Iterator

import torch

from splittune.config.codec import find_codec_entry_point
from splittune.config.model import ComputeSettings
from splittune.model.backend import select_backend, select_shard_precision
from splittune.model.linear import create_block_linear
from splittune.model.softmax_sampling import SoftmaxSampler


@contextlib.contextmanager
def compile_during_calibration(
    codec_name: str, on_progress: Callable[[str, float], None]
) -> Iterator[Callable[[str, float], None]]:
    """Yield `on_progress`, extended to start the compilation. A cached calibration reports no progress."""
    processes: list[subprocess.Popen[bytes]] = []

    def report_progress(task: str, fraction: float) -> None:
        if not processes and find_codec_entry_point(codec_name).load().compile_kernels:
            # A failure recurs in the shards, which report it.
            command = [sys.executable, "-P", "-m", __name__, codec_name]
            processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        on_progress(task, fraction)

    try:
        yield report_progress
    finally:
        # numba writes each kernel atomically, so the finished ones stay usable.
        for process in processes:
            process.kill()
            process.wait()


def _compile_kernels(codec_name: str) -> None:
    find_codec_entry_point(codec_name).load().compile_kernels()
    backend = select_backend(select_shard_precision(ComputeSettings()))
    create_block_linear(torch.zeros(1024, 1024), None, backend)
    logits = torch.zeros(16, 16, dtype=backend.matrix_dtype)
    sampler = SoftmaxSampler(logits.float(), len(logits))
    sampler.estimate_expected_rows([sampler.sample_tile(logits, 0)], logits)


if __name__ == "__main__":
    _compile_kernels(sys.argv[1])
