"""The backward pass of GELU in bfloat16 on the CPU. See journal/packed-passes.md for the gain."""

import numpy as np
import torch

from splittune.kernels.compilation import compile_kernel

_MAX_INPUT = 4.0
_COEFFICIENTS = tuple(
    np.array([-17.34462, 80.23489, -159.2544, 178.5217, -125.1706, 57.07873, -16.75214, 3.186378], np.float32)
)
"""Of an odd polynomial in `x / _MAX_INPUT`, highest degree first. It is within 6e-4 of `gelu'(x) - 0.5`."""


@compile_kernel(fastmath={"contract"})
def _multiply_derivatives(gradient_bits: np.ndarray, value_bits: np.ndarray) -> None:
    for index in range(len(value_bits)):
        value = np.uint32(np.uint32(value_bits[index]) << 16).view(np.float32) * np.float32(1 / _MAX_INPUT)
        value = min(max(value, np.float32(-1)), np.float32(1))
        polynomial = np.float32(0)
        for coefficient in _COEFFICIENTS:
            polynomial = polynomial * (value * value) + coefficient
        gradient = np.uint32(np.uint32(gradient_bits[index]) << 16).view(np.float32)
        product = np.float32(gradient * (polynomial * value + np.float32(0.5)))
        gradient_bits[index] = np.uint32(product.view(np.uint32) + np.uint32(0x8000)) >> 16


def backpropagate_gelu(gradient: torch.Tensor, values: torch.Tensor) -> torch.Tensor:
    """Overwrite and return `gradient`. Both tensors are contiguous."""
    _multiply_derivatives(*(tensor.view(torch.uint16).view(-1).numpy() for tensor in (gradient, values)))
    return gradient
