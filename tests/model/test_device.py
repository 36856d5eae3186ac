"""The selection of a CUDA device, with PyTorch's device queries replaced. No kernel runs."""

import pytest
import torch

from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError
from splittune.model.backend import select_backend


@pytest.fixture(autouse=True)
def emulate_one_device(monkeypatch):
    monkeypatch.setattr(torch.cuda, "device_count", lambda: 1)
    monkeypatch.setattr(torch.cuda, "get_device_capability", lambda device: (9, 0))
    yield
    torch.set_float32_matmul_precision("highest")


@pytest.mark.parametrize("precision", ["auto", "float32", "bfloat16", "int8"])
@pytest.mark.parametrize(("name", "value"), [("allow_tf32", True), ("fp32_precision", "tf32")])
def test_tf32_is_disabled(precision, name, value):
    setattr(torch.backends.cuda.matmul, name, value)
    select_backend(ComputeSettings(device="cuda", precision=precision))
    assert torch.backends.cuda.matmul.fp32_precision == "ieee"


@pytest.mark.parametrize(
    "device",
    ["cuda:00", "cuda:01", "cuda:1", "cuda:128", "cuda:256", f"cuda:{10**30}", "cuda:\u0660", "cuda:", "mps"],
)
def test_invalid_device_is_named(device):
    with pytest.raises(ConfigurationError, match=f"device is '{device}'"):
        select_backend(ComputeSettings(device=device))


def test_driver_error_is_a_configuration_error(monkeypatch):
    def raise_driver_error(device):
        raise RuntimeError("The NVIDIA driver on your system is too old")

    monkeypatch.setattr(torch.cuda, "get_device_capability", raise_driver_error)
    with pytest.raises(ConfigurationError, match=r"device is 'cuda:0'.*too old"):
        select_backend(ComputeSettings(device="cuda:0"))
