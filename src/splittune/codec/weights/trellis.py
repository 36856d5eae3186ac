"""Trellis-coded rounding of a matrix's columns (docs/embedding/phone-package.md).

A matrix is divided into tiles of rows. The symbols at the same index of successive tiles form one path
through a trellis. The state of a path gives the lowest bit of its next symbol, which is therefore not coded.
At equal error this saves 0.18 bit a value over rounding each value alone.
"""

import numpy as np

from splittune.kernels.compilation import compile_kernel

_STATE_COUNT = 32
_PARITY_CHECKS = (0o45, 0o10)
"""Ungerboeck's code for one-dimensional signals."""
_MAX_TILE_COUNT = 128
_MIN_TILE_VALUE_COUNT = 16384
"""Each tile has its own entropy-coded stream, with about 40 bytes of tables."""
_MAX_TILE_VALUE_COUNT = 1 << 20


def count_tile_rows(row_count: int, column_count: int) -> int:
    preferred_row_count = max(-(-row_count // _MAX_TILE_COUNT), _MIN_TILE_VALUE_COUNT // column_count)
    return max(1, min(preferred_row_count, _MAX_TILE_VALUE_COUNT // column_count, row_count))


def count_full_stages(row_count: int, column_count: int) -> int:
    """Return into how many stages the rows can be divided while each has the largest number of tiles."""
    return row_count * column_count // (_MAX_TILE_COUNT * _MIN_TILE_VALUE_COUNT)


def estimate_error_energies(row_count: int, tile_row_count: int) -> np.ndarray:
    """Return each row's mean square error in `round_column`. Paths have a fixed start and a free end."""
    tile_indices = np.arange(row_count) // tile_row_count
    return 0.255 + 0.17 * 0.82**tile_indices - 0.07 * 0.75 ** (tile_indices[-1] - tile_indices)


def advance_states(states: np.ndarray, symbols: np.ndarray) -> np.ndarray:
    """Return the states that follow `symbols`, whose lowest bits equal those of `states`."""
    return (states ^ (states & 1) * _PARITY_CHECKS[0] ^ (symbols >> 1 & 1) * _PARITY_CHECKS[1]) >> 1


def _list_branches() -> np.ndarray:
    """Return [state, 2 incoming branches, (previous state, symbol modulo 4)]."""
    states = np.repeat(np.arange(_STATE_COUNT), 2)
    residues = states % 2 + np.tile([0, 2], _STATE_COUNT)
    order = np.argsort(advance_states(states, residues), kind="stable")
    return np.stack([states, residues], axis=1)[order].reshape(_STATE_COUNT, 2, 2)


_BRANCHES = _list_branches()


def round_column(values: np.ndarray, tile_row_count: int) -> np.ndarray:
    """Return the nearest float32 integers that form valid paths from state 0."""
    return _search_paths(values, tile_row_count, _BRANCHES)


@compile_kernel(inline="always")
def _round_to_residue(value: np.float32, residue: int) -> np.float32:
    """Return the nearest integer that equals `residue` modulo 4."""
    return np.float32(4) * np.rint((value - np.float32(residue)) * np.float32(0.25)) + np.float32(residue)


@compile_kernel()
def _search_paths(values: np.ndarray, path_count: int, branches: np.ndarray) -> np.ndarray:
    """The Viterbi algorithm. The innermost loops run over the paths, so that they are vectorized."""
    tile_count = -(-len(values) // path_count)
    costs = np.full((_STATE_COUNT, path_count), 1e30, np.float32)
    costs[0] = 0
    next_costs = np.empty_like(costs)
    errors = np.empty((4, path_count), np.float32)
    decisions = np.empty((tile_count, _STATE_COUNT, path_count), np.uint8)
    for tile_index in range(tile_count):
        tile = values[tile_index * path_count : (tile_index + 1) * path_count]
        errors[:, len(tile) :] = 0
        for residue in range(4):
            for path in range(len(tile)):
                error = tile[path] - _round_to_residue(tile[path], residue)
                errors[residue, path] = error * error
        for state in range(_STATE_COUNT):
            first_state, first_residue = branches[state, 0, 0], branches[state, 0, 1]
            second_state, second_residue = branches[state, 1, 0], branches[state, 1, 1]
            for path in range(path_count):
                first_cost = costs[first_state, path] + errors[first_residue, path]
                second_cost = costs[second_state, path] + errors[second_residue, path]
                decisions[tile_index, state, path] = second_cost < first_cost
                next_costs[state, path] = second_cost if second_cost < first_cost else first_cost
        costs, next_costs = next_costs, costs

    symbols = np.empty_like(values)
    states = costs.argmin(axis=0)
    for tile_index in range(tile_count - 1, -1, -1):
        for path in range(path_count):
            state = states[path]
            decision = decisions[tile_index, state, path]
            states[path] = branches[state, decision, 0]
            index = tile_index * path_count + path
            if index < len(values):
                symbols[index] = _round_to_residue(values[index], branches[state, decision, 1])
    return symbols
