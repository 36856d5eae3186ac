import platform
import subprocess
import sys

import pytest

from splittune.phone import memory

SCRIPT = """
import sys
from concurrent.futures import ThreadPoolExecutor

import psutil

from splittune.phone.memory import HeapTrimmer
from splittune.processes import configure_allocator

configure_allocator()
trimmer, initial_bytes = HeapTrimmer(), psutil.Process().memory_info().rss
with ThreadPoolExecutor(1) as executor:
    for _ in range(2):
        executor.submit(lambda: len([b"x" * (16 << 20) for _ in range(int(sys.argv[1]) // 16)])).result()
    getattr(trimmer, sys.argv[2])()
    print((psutil.Process().memory_info().rss - initial_bytes) >> 20)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc's heap is trimmed")
@pytest.mark.parametrize(
    ("freed_mebibytes", "method_name", "expected_mebibytes"),
    [(48, "trim_heap", 0), (48, "limit_growth", 48), (192, "limit_growth", 0)],
)
def test_memory_freed_by_a_thread_stays_resident_only_below_the_growth_limit(
    freed_mebibytes, method_name, expected_mebibytes
):
    output = subprocess.check_output([sys.executable, "-c", SCRIPT, str(freed_mebibytes), method_name])
    assert int(output) == pytest.approx(expected_mebibytes, abs=10)


def test_phone_command_runs_the_kernels_without_the_optional_imports_of_numba(tmp_path):
    # The command stops at the missing data file, after it has configured the process.
    script = """
import contextlib, sys
from splittune.cli.main import main

with contextlib.suppress(SystemExit):
    main(["phone", "package", "--data", "missing.jsonl", "--state-dir", "state"])
from splittune.codec.calibrated.codec import PROVIDER

PROVIDER.compile_kernels()
print(*(name for name, module in sys.modules.items() if module is not None))
"""
    modules = set(subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True).split())
    assert "numba.np.arraymath" in modules
    assert not modules & {"scipy", "cffi"}


def test_idle_phone_trims_only_a_heap_that_has_grown(monkeypatch):
    resident_bytes = 0
    monkeypatch.setattr(memory, "measure_resident_bytes", lambda: resident_bytes)
    trimmer = memory.HeapTrimmer()
    for resident_bytes in (memory.MAX_IDLE_GROWTH_BYTES, memory.MAX_IDLE_GROWTH_BYTES + 1):
        trimmer.limit_growth()
        assert trimmer.exceeds_idle_growth == (resident_bytes > memory.MAX_IDLE_GROWTH_BYTES)
    trimmer.trim_heap()
    assert not trimmer.exceeds_idle_growth
