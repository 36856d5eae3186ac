"""Products of float32 arrays on the model's device and kernels, for shards and calibrations."""

import dataclasses
from collections.abc import Callable

import numpy as np
import torch

from splittune.codec.products import compute_energy
from splittune.config.model import ComputeSettings
from splittune.model.backend import Backend, download_tensor, select_backend
from splittune.model.linear import FrozenLinear, pad_rows
from splittune.model.operations import round_up

FLOAT32_BACKEND = select_backend(ComputeSettings(precision="float32"))
_ROW_MULTIPLE = 16
"""Row counts are rounded up to a multiple of this, because oneDNN compiles a kernel for each shape."""


class FixedProduct:
    """Multiplies rows by a fixed matrix."""

    def __init__(self, matrix: np.ndarray, backend: Backend) -> None:
        self.backend = backend
        self.energy = compute_energy(matrix)
        self._linear = _create_linear(torch.from_numpy(matrix).T.contiguous(), backend)

    def multiply_rows(self, rows: np.ndarray) -> np.ndarray:
        return _download_rows(self._linear.forward(_upload_rows(rows, self.backend))[: len(rows)])


def multiply_transposed(
    left: np.ndarray, right: np.ndarray, backend: Backend = FLOAT32_BACKEND
) -> np.ndarray:
    """Return `left @ right.T`."""
    weight = _upload_rows(right, backend)
    linear = _create_linear(weight, backend)
    product = linear.forward(weight if left is right else _upload_rows(left, backend))
    return _download_rows(product[: len(left), : len(right)])


@dataclasses.dataclass(frozen=True)
class TorchProducts:
    """Implements `Products`."""

    backend: Backend

    def bind_matrix(self, build_matrix: Callable[[], np.ndarray], name: str) -> FixedProduct:
        return FixedProduct(build_matrix(), self.backend)

    def compute_gram(self, rows: np.ndarray) -> np.ndarray:
        return multiply_transposed(rows, rows, self.require_float32().backend)

    def require_float32(self) -> "TorchProducts":
        return TorchProducts(dataclasses.replace(self.backend, matrix_dtype=torch.float32))


def select_torch_products(compute: ComputeSettings) -> TorchProducts:
    products, capabilities = TorchProducts(select_backend(compute)), torch.cpu.get_capabilities()
    # Without AMX, Intel's bfloat16 products take 1.7 times as long as float32 (journal/codec-kernels.md).
    is_float32_faster = "Intel" in capabilities.get("cpu_name", "") and not capabilities.get("amx_bf16")
    if is_float32_faster and products.backend.device.type == "cpu" and compute.precision != "bfloat16":
        return products.require_float32()
    return products


def _create_linear(weight: torch.Tensor, backend: Backend) -> FrozenLinear:
    # Packing would gain 3%, and double the memory with a copy for the backward product.
    return FrozenLinear(weight, None, dataclasses.replace(backend, packs_weights=False))


def _upload_rows(rows: np.ndarray, backend: Backend) -> torch.Tensor:
    row_count = round_up(len(rows), _ROW_MULTIPLE)
    return pad_rows(torch.from_numpy(rows), row_count, backend.device, backend.matrix_dtype)


def _download_rows(rows: torch.Tensor) -> np.ndarray:
    return download_tensor(rows.float().contiguous()).numpy()
