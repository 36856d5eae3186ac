import fcntl
import os
import shutil
import subprocess
import sys

import pytest

from splittune import kernels

KERNEL_SOURCE = (
    "from kernels.numba_compilation import compile_kernel\n{}\n@compile_kernel()\ndef {}():\n    return {}\n"
)


def test_cached_kernel_sees_a_change_in_a_kernel_of_another_file(tmp_path):
    shutil.copytree(kernels.__path__[0], tmp_path / "kernels")
    (tmp_path / "caller.py").write_text(
        KERNEL_SOURCE.format("import callee", "call_other", "callee.get_value()")
    )
    command = [sys.executable, "-B", "-c", "import caller; print(caller.call_other())"]
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    for value in (1, 2):
        (tmp_path / "callee.py").write_text(KERNEL_SOURCE.format("", "get_value", value))
        assert int(subprocess.check_output(command, cwd=tmp_path, env=environment)) == value
        assert list(tmp_path.rglob("caller.*.nbc"))


def test_kernel_runs_without_a_writable_cache_directory(tmp_path):
    shutil.copytree(kernels.__path__[0], tmp_path / "kernels")
    (tmp_path / "callee.py").write_text(KERNEL_SOURCE.format("", "get_value", 7))
    # A regular file in a directory's position prevents writes by root too.
    (tmp_path / "__pycache__").touch()
    names = ("HOME", "XDG_CACHE_HOME", "NUMBA_CACHE_DIR")
    environment = os.environ | dict.fromkeys(names, str(tmp_path / "__pycache__"))
    command = [sys.executable, "-c", "import callee; print(callee.get_value())"]
    assert int(subprocess.check_output(command, cwd=tmp_path, env=environment)) == 7


def run_cached_kernel(directory, preamble="pass"):
    """Return the kernel's result and its number of cache hits."""
    if not (directory / "kernels").exists():
        shutil.copytree(kernels.__path__[0], directory / "kernels", ignore=shutil.ignore_patterns("*.nb?"))
        (directory / "callee.py").write_text(KERNEL_SOURCE.format("", "get_value", 7))
    script = f"{preamble}; from callee import get_value; print(get_value(), len(get_value.stats.cache_hits))"
    environment = os.environ | {"NUMBA_CACHE_DIR": str(directory / "cache")}
    output = subprocess.check_output([sys.executable, "-B", "-c", script], cwd=directory, env=environment)
    return tuple(map(int, output.split()))


@pytest.mark.parametrize("pattern", ["callee.*.nbi", "callee.*.nbc"])
def test_truncated_cache_file_is_replaced(tmp_path, pattern):
    run_cached_kernel(tmp_path)
    [path] = tmp_path.rglob(pattern)
    for size in (0, 20):
        os.truncate(path, size)
        assert run_cached_kernel(tmp_path) == (7, 0)
    assert run_cached_kernel(tmp_path) == (7, 1)


def test_kernel_runs_if_its_cache_cannot_be_saved(tmp_path):
    limit_file_size = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))"
    assert run_cached_kernel(tmp_path, limit_file_size) == (7, 0)
    assert not list(tmp_path.rglob("*.nbc"))


def test_only_one_process_saves_to_the_cache_at_a_time(tmp_path):
    run_cached_kernel(tmp_path)
    [index_path] = tmp_path.rglob("callee.*.nbi")
    index_path.unlink()
    descriptor = os.open(index_path.parent, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert run_cached_kernel(tmp_path) == (7, 0)
    os.close(descriptor)
    assert not index_path.exists()
    assert [run_cached_kernel(tmp_path) for _ in range(2)] == [(7, 0), (7, 1)]
