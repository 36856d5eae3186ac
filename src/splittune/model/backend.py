"""The device, the precision and the floating-point mode of the computation."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

import torch

from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError


@dataclass(frozen=True)
class Backend:
    device: torch.device
    matrix_dtype: torch.dtype
    """Type of the frozen matrices and of their operands. The residual stream is always float32."""


def select_backend(settings: ComputeSettings) -> Backend:
    device = torch.device(settings.device)
    if device.type == "cuda":
        if (device.index or 0) >= torch.cuda.device_count():
            raise ConfigurationError(
                f"device is {settings.device!r}, but PyTorch finds {torch.cuda.device_count()} CUDA devices; "
                "use cpu, or install a CUDA build of PyTorch"
            )
        has_native_bfloat16 = torch.cuda.get_device_capability(device) >= (8, 0)
    else:
        capabilities = torch.cpu.get_capabilities()
        has_native_bfloat16 = any(capabilities.get(name) for name in ("avx512_bf16", "amx_bf16"))
    uses_bfloat16 = has_native_bfloat16 if settings.precision == "auto" else settings.precision == "bfloat16"
    return Backend(device, torch.bfloat16 if uses_bfloat16 else torch.float32)


@contextlib.contextmanager
def flush_denormals() -> Iterator[None]:
    """Treat denormals as zero on this thread. Softmax tails produce them, and they are slow."""
    torch.set_flush_denormal(True)
    try:
        yield
    finally:
        torch.set_flush_denormal(False)


@contextlib.contextmanager
def use_single_thread() -> Iterator[None]:
    """Keep PyTorch from starting its OpenMP pool, on which a forked child would deadlock."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)
