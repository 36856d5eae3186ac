"""A vector of 16 float32 lanes for kernels. LLVM lowers it to the registers that the processor has.

numba vectorizes plain loops, but it neither keeps an array in registers nor permutes lanes efficiently. The
trellis search and the Hadamard transform need both (journal/codec-speed.md). No index is checked.

The compiler may fuse the operator `*` with a following `+` or `-`, which changes the rounding. A decoder
therefore uses `multiply_unfused` and `add_unfused`. `simd_intrinsics` defines each operation.
"""

import importlib
from typing import Any

import numpy as np

from splittune.kernels.compilation import USES_LIBRARY, compile_kernel

LANE_COUNT = 16


def _import_intrinsic(name: str) -> Any:
    """With a library, no kernel's source is run or compiled, and numba may be missing."""
    return None if USES_LIBRARY else getattr(importlib.import_module(f"{__name__}_intrinsics"), name)


add_unfused = _import_intrinsic("add_unfused")
broadcast_value = _import_intrinsic("broadcast_value")
compare_greater = _import_intrinsic("compare_greater")
compute_magnitudes = _import_intrinsic("compute_magnitudes")
count_set_bits = _import_intrinsic("count_set_bits")
count_trailing_zeros = _import_intrinsic("count_trailing_zeros")
find_max_lane = _import_intrinsic("find_max_lane")
interleave_vectors = _import_intrinsic("interleave_vectors")
load_vector = _import_intrinsic("load_vector")
load_bit_mask = _import_intrinsic("load_bit_mask")
multiply_unfused = _import_intrinsic("multiply_unfused")
negate_lanes = _import_intrinsic("negate_lanes")
prefetch_vector = _import_intrinsic("prefetch_vector")
select_larger_magnitudes = _import_intrinsic("select_larger_magnitudes")
select_maxima = _import_intrinsic("select_maxima")
split_exponents = _import_intrinsic("split_exponents")
store_vector = _import_intrinsic("store_vector")
sum_lanes = _import_intrinsic("sum_lanes")


@compile_kernel()
def allocate_aligned(value_count: int) -> np.ndarray:
    """Return uninitialized float32 [value_count] in which no vector straddles two cache lines."""
    values = np.empty(value_count + LANE_COUNT, np.float32)
    start = -(np.int64(values.ctypes.data) // 4) % LANE_COUNT
    return values[start : start + value_count]
