"""Write a quantized phone package, and what its release computes from it. Run it as `create_fixture.py`."""

import sys
import tarfile
import tempfile
from pathlib import Path

import safetensors.torch

from splittune import load_phone_runtime
from splittune.codec.weights import builder
from tests.phone.test_runtime import FLOAT32, compute_step, create_run
from tests.tiny_models import create_tiny_model


def main():
    builder.MIN_COMPRESSED_VALUE_COUNT = 0
    with tempfile.TemporaryDirectory() as directory, tarfile.open(sys.argv[1], "w:xz") as archive:
        model_directory = create_tiny_model("gpt_neox", Path(directory, "model"))
        run = create_run(Path(directory, "run"), model_directory, noise_factor=1000)
        tensors = compute_step(load_phone_runtime(run.phone_path, FLOAT32).model)
        safetensors.torch.save_file(
            dict(zip("012", tensors, strict=True)), run.phone_path / "step.safetensors"
        )
        archive.add(run.phone_path, ".", filter=lambda member: member.replace(uname="", gname="", deep=False))


if __name__ == "__main__":
    main()
