"""The compilation ahead of time, on a few small kernels. .ci/check-wheel runs the codec's."""

import os
import shutil
import subprocess
import sys

import numpy as np
import pytest

from splittune import kernels
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector
from tests.programs import find_program

KERNEL_SOURCE = """
import numpy as np
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector

@compile_kernel()
def flatten_matrix(matrix):
    return matrix.reshape(-1)

@export_kernel()
def scale_entries(
    matrix: Float32Matrix, addend: Float32Vector | None, factor: float, start: int, is_negated: bool
) -> tuple[int, Float32Vector, bool, float]:
    assert start < matrix.size
    values = flatten_matrix(matrix) * np.float32(-factor if is_negated else factor)
    if addend is not None:
        values += addend
    return start, values[start:], is_negated, factor
"""
PROGRAM = """
import sys, numpy as np, psutil, pytest
from splittune.example_kernels import flatten_matrix, scale_entries

matrix = np.arange(6, dtype=np.float32).reshape(2, 3)
start, values, is_negated, factor = scale_entries(matrix, None, 0.5, -2, True)
assert (start, values.tolist(), is_negated, factor) == (-2, [-2, -2.5], True, 0.5)
view = scale_entries(matrix, np.ones(6, np.float32), 2.0, np.int64(1), False)[1][1:]
for arguments in [(matrix.T, None), (matrix.astype(float), None), (matrix[0], None), (matrix, matrix)]:
    with pytest.raises(TypeError, match="scale_entries got"):
        scale_entries(*arguments, 1.0, 0, False)
with pytest.raises(RuntimeError, match="scale_entries"):
    scale_entries(matrix, None, 1.0, 6, False)
with pytest.raises(NotImplementedError, match="flatten_matrix"):
    flatten_matrix(matrix)

start_bytes = psutil.Process().memory_info().rss
for _ in range(200):
    scale_entries(np.ones((1024, 1024), np.float32), None, 1.0, 0, False)
    scale_entries(matrix, None, 9.0, 0, False)
assert psutil.Process().memory_info().rss - start_bytes < 100e6, "results are not freed"
assert view.tolist() == [5, 7, 9, 11], "a result was freed before its view"
assert not {"numba", "llvmlite"} & set(sys.modules)
"""


def build_library(directory, source):
    package = directory / "splittune"
    shutil.copytree(kernels.__path__[0], package / "kernels")
    (package / "__init__.py").touch()
    (package / "example_kernels.py").write_text(source)
    return run_python(
        directory, "-m", "splittune.kernels.library_builder", f"native_cc={package}/kernels/compiled"
    )


def run_python(directory, *arguments):
    environment = os.environ | {"PYTHONPATH": str(directory)}
    command = [sys.executable, "-P", *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def test_library_passes_every_type_and_frees_its_results_without_numba(tmp_path):
    find_program("cc")
    for result in (build_library(tmp_path, KERNEL_SOURCE), run_python(tmp_path, "-c", PROGRAM)):
        assert result.returncode == 0, result.stderr


def test_build_refuses_a_wrong_result_annotation(tmp_path):
    result = build_library(tmp_path, KERNEL_SOURCE.replace("[int, Float32Vector,", "[int, Float32Matrix,"))
    assert "TypeError: splittune.example_kernels.scale_entries returns" in result.stderr


def test_numba_refuses_the_arguments_that_the_library_would_refuse():
    @export_kernel()
    def copy_first_row(matrix: Float32Matrix) -> Float32Vector:
        return matrix[0].copy()

    matrix = np.eye(2, dtype=np.float32)
    assert copy_first_row(matrix).tolist() == [1, 0]
    for argument in (matrix.T, matrix.astype(np.float64)):
        with pytest.raises(TypeError, match="copy_first_row got"):
            copy_first_row(argument)
