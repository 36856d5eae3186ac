"""The block quantizer's inner loops: a random rotation and a trellis path for each block."""

import numpy as np

from splittune.codec.calibrated.trellis import (
    align_labels,
    expand_lattice_point,
    expand_signs,
    search_lattice_point,
    search_signs,
)
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.hadamard import transform_hadamard
from splittune.kernels.signatures import (
    Float32Matrix,
    Float64Matrix,
    Float64Vector,
    Int32Matrix,
    Int64Vector,
    Uint8Vector,
    Uint16Matrix,
)
from splittune.kernels.simd import (
    LANE_COUNT,
    allocate_aligned,
    broadcast_value,
    load_vector,
    multiply_unfused,
    negate_lanes,
    store_vector,
)


@compile_kernel()
def _apply_signs(source: np.ndarray, signs: np.ndarray, destination: np.ndarray) -> None:
    """Copy with `signs` and with the factor that makes one Hadamard transform orthonormal."""
    factor = broadcast_value(np.float32(1 / np.sqrt(len(source))))
    for index in range(len(signs)):
        vector = multiply_unfused(factor, load_vector(source, LANE_COUNT * index))
        store_vector(destination, LANE_COUNT * index, negate_lanes(vector, signs[index]))


@compile_kernel(fastmath=True)
def _compute_inner_product(left: np.ndarray, right: np.ndarray) -> float:
    total = 0.0
    for index in range(len(left)):
        total += np.float64(left[index]) * right[index]
    return total


@export_kernel()
def search_blocks(
    blocks: Float32Matrix,
    bit_counts: Int64Vector,
    steps: Float64Vector,
    signs: Uint16Matrix,
    paths: Uint8Vector,
    magnitudes: Int32Matrix,
) -> Float64Matrix:
    """Fill `paths` for the blocks that have bits, and `magnitudes` for those that have a step.

    Return [2, block_count]: the means of `block * codeword` and of `codeword * codeword`.
    """
    block_size, moments, labels = blocks.shape[1], np.zeros((2, len(blocks))), align_labels()
    values, codeword = allocate_aligned(block_size), allocate_aligned(block_size)
    start = lattice_index = 0
    for block, bit_count in enumerate(bit_counts):
        if not (bit_count or steps[block]):
            continue
        _apply_signs(blocks[block], signs[0], values)
        transform_hadamard(values)
        _apply_signs(values, signs[1], values)
        transform_hadamard(values)
        if bit_count:
            search_signs(values, labels, paths, start, start + bit_count)
            expand_signs(codeword, 1.0, paths, start, start + bit_count)
            start += bit_count
        else:
            search_lattice_point(values, steps[block], magnitudes[lattice_index])
            expand_lattice_point(codeword, 1.0, magnitudes[lattice_index])
            lattice_index += 1
        moments[0, block] = _compute_inner_product(values, codeword) / block_size
        moments[1, block] = _compute_inner_product(codeword, codeword) / block_size
    return moments


@export_kernel()
def expand_blocks(
    bit_counts: Int64Vector,
    gains: Float64Vector,
    signs: Uint16Matrix,
    paths: Uint8Vector,
    magnitudes: Int32Matrix,
    blocks: Float32Matrix,
) -> None:
    """Fill `blocks`. A block that has a gain and no bits takes the next row of `magnitudes`."""
    values = allocate_aligned(blocks.shape[1])
    start = lattice_index = 0
    for block, gain in enumerate(gains):
        if gain == 0:
            blocks[block] = 0
            continue
        if bit_counts[block]:
            expand_signs(values, gain, paths, start, start + bit_counts[block])
            start += bit_counts[block]
        else:
            expand_lattice_point(values, gain, magnitudes[lattice_index])
            lattice_index += 1
        transform_hadamard(values)
        _apply_signs(values, signs[1], values)
        transform_hadamard(values)
        _apply_signs(values, signs[0], blocks[block])
