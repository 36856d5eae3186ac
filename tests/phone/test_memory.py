import platform
import subprocess
import sys

import pytest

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
