"""A quantized package of release 0.2.0 has matrices of format 1, and no repair."""

import tarfile
from pathlib import Path

import safetensors.torch
import torch

from splittune import load_phone_runtime
from splittune.codec.weights.shard_model import load_shard_model
from splittune.model.parts import ShardModel
from tests.model.reference import compute_relative_error
from tests.phone.test_runtime import FLOAT32, compute_step
from tests.tiny_models import create_tiny_model


def test_phone_and_shard_compute_what_the_release_did(tmp_path):
    with tarfile.open(Path(__file__).with_name("package_0_2_0.tar.xz")) as archive:
        archive.extractall(tmp_path / "phone", filter="data")
    expected = safetensors.torch.load_file(tmp_path / "phone" / "step.safetensors")
    runtime = load_phone_runtime(tmp_path / "phone", FLOAT32)
    for index, tensor in enumerate(compute_step(runtime.model)):
        assert compute_relative_error(tensor, expected[str(index)]) < 1e-4

    spec = runtime.bundle.inspect_model(str(create_tiny_model("gpt_neox", tmp_path / "model")))
    shard, phone_head = load_shard_model(spec, FLOAT32, runtime.bundle.files, tmp_path / "absent")
    assert type(shard) is ShardModel
    hidden = expected["0"]
    logits = torch.from_numpy(runtime.model.head.compute_logits(hidden.numpy()))
    torch.testing.assert_close(phone_head.compute_logits(hidden).log_softmax(1), logits.log_softmax(1))
