"""Vectorized kernels agree with plain definitions, at sizes on both sides of their vectors and chunks."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from splittune.codec.calibrated.dictionary import RowDictionary, build_page
from splittune.codec.calibrated.predictor_search import _find_candidates
from splittune.codec.calibrated.row_groups import group_rows
from splittune.codec.calibrated.row_rotations import _search_rotations, rotate_rows
from splittune.codec.calibrated.variance_classes import classify_variances
from splittune.codec.levels import expand_levels, round_to_levels

ROW_COUNTS = [1, 15, 16, 17, 300]
LATE_KERNEL_PROGRAM = """
import gc
from numba.core.dispatcher import Dispatcher
from tests.codec import phone_program as program

def list_loaded_kernels():
    kernels = [item for item in gc.get_objects() if issubclass(type(item), Dispatcher) and item.signatures]
    return {kernel.py_func for kernel in kernels if kernel.py_func.__module__.startswith("splittune")}

profile = program.build_profile()
codec = program.create_codec(program.CodecSettings(), program.SPEC, profile, program.TrainingSettings())
loaded_kernels = list_loaded_kernels()
program.run_codec("calibrated")
program.run_predicted_steps(codec)
assert list_loaded_kernels() == loaded_kernels, list_loaded_kernels() - loaded_kernels
"""


def draw_similar_rows(row_count, width=24):
    generator = np.random.default_rng(row_count)
    rows = generator.choice(generator.standard_normal((20, width)), row_count)
    return (rows + 0.5 * generator.standard_normal(rows.shape)).astype(np.float32)


@pytest.mark.parametrize("row_count", [0, *ROW_COUNTS])
def test_row_with_the_most_neighbours_takes_those_without_a_group(row_count):
    rows = draw_similar_rows(row_count)
    rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    is_close = rows.astype(float) @ rows.T > 0.8
    leaders, is_free = np.arange(row_count), np.ones(row_count, bool)
    for row in np.argsort(-is_close.sum(axis=1), kind="stable"):
        if is_free[row]:
            members = np.flatnonzero(is_close[row] & is_free)
            leaders[members], is_free[members] = members[0], False
    np.testing.assert_array_equal(group_rows(rows, 0.8), np.unique(leaders, return_inverse=True)[1])


@pytest.mark.parametrize("width", [16, 48, 1024])
@pytest.mark.parametrize("decimal_count", [0, 6])
def test_candidates_are_the_largest_magnitudes_with_ties_in_order(width, decimal_count):
    scores = np.random.default_rng(0).standard_normal((40, width), np.float32).round(decimal_count)
    scores[0], scores[1, 3:], scores[2, ::16] = 0, 0, 9
    expected = np.argsort(-abs(scores), axis=1, kind="stable")[:, :10]
    expected[np.take_along_axis(scores, expected, axis=1) == 0] = 0
    np.testing.assert_array_equal(_find_candidates(scores, 10), expected)


@pytest.mark.parametrize("row_count", ROW_COUNTS[1:])
def test_rotation_search_tracks_the_energies_of_the_rotated_rows(row_count):
    rows = np.pad(draw_similar_rows(row_count), [(0, -row_count % 16), (0, 0)])
    gram = rows @ rows.T
    energies = gram.diagonal()[:row_count].copy()
    rotations = _search_rotations(gram, energies, 0.2, 4 * row_count)
    assert len(rotations) > row_count // 4
    rotate_rows(rows, rotations, False)
    np.testing.assert_allclose(energies, np.square(rows[:row_count]).sum(axis=1), atol=1e-3)


@pytest.mark.parametrize("row_count", ROW_COUNTS)
def test_row_class_is_twice_the_logarithm_of_the_variance_over_the_median(row_count):
    deviations = 1e4 * np.exp(np.random.default_rng(0).standard_normal(row_count))
    matrix = np.outer(deviations, np.ones(200)).astype(np.float32)
    expected = np.rint(2 * np.log2(deviations**2 / np.median(deviations**2)))
    classes = classify_variances(matrix, uses_bands=True)
    np.testing.assert_array_equal(classes.row_classes, [expected, expected])
    assert classes.column_classes.tolist() == [0] * 200


def test_clusters_are_ordered_by_member_count_and_then_by_recency():
    generator = np.random.default_rng(0)
    page_ids = [generator.integers(-200, 200, 300) << 24 for _ in range(3)]
    pages = [build_page(draw_similar_rows(300), ids) for ids in page_ids]
    recent_ids = dict.fromkeys(np.concatenate([np.unique(ids) for ids in reversed(page_ids)]).tolist())
    expected = sorted(recent_ids, key=lambda cluster_id: -np.count_nonzero(np.array(page_ids) == cluster_id))
    assert RowDictionary(pages, 24).cluster_ids.tolist() == expected


@pytest.mark.parametrize("levels_per_octave", [2, 16, 2048])
def test_levels_follow_the_exponent_and_the_mantissa(levels_per_octave):
    values = np.exp(np.random.default_rng(0).uniform(-690, 690, 1000))
    mantissas, exponents = np.frexp(values)
    levels = np.floor(levels_per_octave * (exponents + 2 * mantissas - 2) + 0.5).astype(int)
    np.testing.assert_array_equal(round_to_levels(values, 0.5, levels_per_octave), levels)
    expected = np.ldexp(1 + levels % levels_per_octave / levels_per_octave, levels // levels_per_octave)
    np.testing.assert_array_equal(expand_levels(levels, levels_per_octave), expected)


def test_steps_load_no_kernel_that_the_codec_has_not_loaded_before_a_fork():
    command = [sys.executable, "-c", LATE_KERNEL_PROGRAM]
    result = subprocess.run(
        command, cwd=Path(__file__).parents[3], capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, result.stderr
