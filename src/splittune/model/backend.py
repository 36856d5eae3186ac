"""The device, the precision and the floating-point mode of the computation."""

import contextlib
import dataclasses
import os
from collections.abc import Iterator
from dataclasses import dataclass

import torch

from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError

_CAPABILITIES_BY_ISA_LIMIT: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(("SSE41", "AVX", "AVX2", "AVX512_CORE"), ()),
    **dict.fromkeys(("AVX2_VNNI", "AVX2_VNNI_2"), ("avx_vnni",)),
    "AVX512_CORE_VNNI": ("avx512_vnni",),
}
"""What oneDNN may still use under ONEDNN_MAX_CPU_ISA, which PyTorch's list of capabilities ignores."""


@dataclass(frozen=True)
class Backend:
    device: torch.device
    matrix_dtype: torch.dtype
    """Type of the frozen matrices and of their operands. The residual stream is always float32."""
    uses_onednn: bool
    """Call oneDNN directly. PyTorch's default for float32 is MKL, which is 2.3x slower on AMD processors."""
    packs_weights: bool
    """Hold each matrix twice, in oneDNN's blocked layout for the forward and for the backward product."""
    uses_int8: bool = False
    """Multiply by the blocks' large matrices in 8-bit integers. Operands and results stay `matrix_dtype`."""
    samples_softmax: bool = False
    """Replace the second product of a large head by a sum over sampled tokens."""

    @property
    def fuses_softmax(self) -> bool:
        """Whether `FusedSoftmax` is faster for a narrow head. It holds three more copies of the weight."""
        has_registers = torch.backends.cpu.get_cpu_capability() == "AVX512"
        return self.packs_weights and self.matrix_dtype is torch.float32 and has_registers


def select_backend(settings: ComputeSettings, allows_packing: bool = True) -> Backend:
    device = torch.device(settings.device)
    if device.type == "cuda":
        has_native_bfloat16 = _open_cuda_device(device) >= (8, 0)
    else:
        has_native_bfloat16 = _has_any_capability("avx512_bf16", "amx_bf16")
    uses_bfloat16 = {"float32": False, "bfloat16": True}.get(settings.precision, has_native_bfloat16)
    uses_onednn = (
        device.type == "cpu"
        and torch.backends.mkldnn.is_available()
        and torch.backends.cpu.get_cpu_capability() in ("AVX2", "AVX512")
        and (has_native_bfloat16 or not uses_bfloat16)
    )
    matrix_dtype = torch.bfloat16 if uses_bfloat16 else torch.float32
    packs_weights = uses_onednn and allows_packing
    uses_int8 = packs_weights and settings.precision == "int8"
    # Not under a phone's `auto`: the noise would add 5% to the bytes of its head gradient.
    samples_softmax = device.type == "cpu" and settings.precision == "int8"
    return Backend(device, matrix_dtype, uses_onednn, packs_weights, uses_int8, samples_softmax)


def _open_cuda_device(device: torch.device) -> tuple[int, int]:
    """Return the device's compute capability, and make the process's float32 products exact."""
    if (device.index or 0) >= torch.cuda.device_count():
        raise ConfigurationError(
            f"device is '{device}', but PyTorch finds {torch.cuda.device_count()} CUDA devices; "
            "use cpu or a lower index, or install a CUDA build of PyTorch"
        )
    # NVIDIA's containers turn on TF32, whose 10-bit operands corrupt the attention scores of some models.
    torch.set_float32_matmul_precision("highest")
    try:
        return torch.cuda.get_device_capability(device)
    except RuntimeError as error:
        raise ConfigurationError(f"device is '{device}', but CUDA cannot use it: {error}") from error


def select_shard_precision(settings: ComputeSettings) -> ComputeSettings:
    """Resolve `auto`."""
    return dataclasses.replace(settings, precision="int8") if settings.precision == "auto" else settings


def has_native_int8() -> bool:
    """Without these instructions, oneDNN adds each pair of 8-bit products in 16 bits."""
    return _has_any_capability("avx512_vnni", "avx_vnni", "amx_int8")


def _has_any_capability(*names: str) -> bool:
    capabilities = torch.cpu.get_capabilities()
    limit = (os.environ.get("ONEDNN_MAX_CPU_ISA") or os.environ.get("DNNL_MAX_CPU_ISA") or "").upper()
    allowed_names = _CAPABILITIES_BY_ISA_LIMIT.get(limit, names)
    return any(capabilities.get(name) for name in names if name in allowed_names)


def upload_tensor(tensor: torch.Tensor, device: torch.device) -> torch.Tensor:
    """Return a CPU tensor on `device`, without waiting for the device."""
    return tensor if device.type == "cpu" else tensor.pin_memory().to(device, non_blocking=True)


def download_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """Return `tensor` on the CPU. The thread sleeps meanwhile, whereas `Tensor.cpu` spins on a core."""
    if tensor.is_cpu:
        return tensor
    downloaded = tensor.to("cpu", non_blocking=True)
    event = torch.cuda.Event(blocking=True)
    event.record(torch.cuda.current_stream(tensor.device))
    event.synchronize()
    return downloaded


def limit_kernel_cache(kernel_count: int) -> None:
    """Bound oneDNN's cache, which takes 0.6 MB for each shape. Call it before the first product.

    PyTorch's own cache of kernel descriptors, 1,024 for each thread by default, saves no measurable time.
    """
    os.environ["ONEDNN_PRIMITIVE_CACHE_CAPACITY"] = str(kernel_count)
    os.environ["LRU_CACHE_CAPACITY"] = "1"


@contextlib.contextmanager
def flush_denormals() -> Iterator[None]:
    """Treat denormals as zero on this thread. Softmax tails produce them, and they are slow."""
    torch.set_flush_denormal(True)
    try:
        yield
    finally:
        torch.set_flush_denormal(False)


def set_thread_count(thread_count: int) -> None:
    """Set the calling thread's count, so that no other thread's call changes it.

    At a thread's first use, PyTorch overwrites its count with the one that any thread set last.
    """
    torch.get_num_threads()
    torch.set_num_threads(thread_count)


@contextlib.contextmanager
def use_threads(thread_count: int) -> Iterator[None]:
    previous_thread_count = torch.get_num_threads()
    torch.set_num_threads(thread_count)
    try:
        yield
    finally:
        torch.set_num_threads(previous_thread_count)


@contextlib.contextmanager
def use_single_thread() -> Iterator[None]:
    """Keep PyTorch from starting its OpenMP pool, on which a forked child would deadlock."""
    with use_threads(1):
        yield
