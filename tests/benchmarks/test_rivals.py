import numpy as np
import pytest
import torch

from benchmarks.rivals.codec import RivalStepCoder
from benchmarks.rivals.configurations import RIVALS
from benchmarks.rivals.registration import write_distribution
from splittune.codec.interface import Reference, StepContext, TensorKind
from splittune.codec.registry import create_codec
from splittune.config.codec import CodecSettings
from splittune.config.model import ModelSettings
from splittune.config.training import TrainingSettings
from splittune.errors import ConfigurationError
from splittune.model.batch import BatchLayout
from splittune.model.spec import inspect_model
from tests.tiny_models import create_tiny_model

LAYOUT = BatchLayout((1, 40, 3))
HIDDEN_SIZE = 64


def send_visits(name, tensors):
    """Return the last visit's cut activation frame, and the tensor that it decodes to."""
    reference = Reference()
    for tensor in tensors:
        context = StepContext(
            layout=LAYOUT, reference=reference, epoch_index=0, random_generator=np.random.default_rng(0)
        )
        encoder, decoder = (RivalStepCoder(context, HIDDEN_SIZE, RIVALS[name]) for _ in range(2))
        frames = [encoder.encode(kind, tensor.numpy()) for kind in TensorKind]
        decoded = [decoder.decode(kind, frame) for kind, frame in zip(TensorKind, frames, strict=True)]
        if link := decoder.build_link():
            reference = Reference((*reference.links, link[0]), bytes(32))
    return frames[0], torch.from_numpy(decoded[0])


@pytest.mark.parametrize(
    ("name", "max_bits", "max_error"),
    [
        ("int8", 9.1, 0.007),
        ("int4", 5.1, 0.11),
        ("aq-4-4-8-8", 5.1, 0.006),
        ("rank-16-16-32-32", 4.2, 0.006),
        ("skip-0.2", 0.5, 0.06),
    ],
)
def test_rival_codes_a_small_low_rank_change_at_its_nominal_rate(name, max_bits, max_error):
    generator = torch.Generator().manual_seed(0)
    first = torch.randn(LAYOUT.row_count, HIDDEN_SIZE, generator=generator)
    second = first + 0.04 * torch.outer(first[:, 0], first[0])
    frame, decoded = send_visits(name, [first, second])
    assert 8 * len(frame) / second.numel() < max_bits
    assert (decoded - second).norm() < max_error * second.norm()


def test_registered_rival_is_a_valid_codec_name(tmp_path, monkeypatch):
    with pytest.raises(ConfigurationError, match="must be one of none, svd, calibrated"):
        CodecSettings(name="int8")
    write_distribution(tmp_path / "plugins")
    monkeypatch.syspath_prepend(tmp_path / "plugins")
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path / "model"))))
    assert create_codec(CodecSettings(name="int4"), spec, b"", TrainingSettings()).rival is RIVALS["int4"]
