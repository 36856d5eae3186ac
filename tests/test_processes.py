import os
import subprocess
import sys

import pytest

from splittune.processes import read_cpu_quotas


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/", {"cpu.max": "150000 100000"}, [1.5]),
        ("0::/a/b", {"a/cpu.max": "200000 100000", "a/b/cpu.max": "max 100000"}, [2]),
        (
            "3:cpu,cpuacct:/host/id",
            {"cpu/cpu.cfs_quota_us": "50000", "cpu/cpu.cfs_period_us": "100000"},
            [0.5],
        ),
        ("3:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, []),
        ("4:memory:/a\n0::/", {"a/cpu.max": "100000 100000"}, []),
    ],
)
def test_cpu_quotas_of_the_cgroup_and_its_ancestors(tmp_path, membership, files, expected):
    for name, content in (files | {"membership": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content + "\n")
    assert read_cpu_quotas(tmp_path, tmp_path / "membership") == expected


COMMAND_WITH_LARGE_PRODUCTS = """
import psutil
from splittune.cli import aggregator, main

def count_threads_after_products(arguments):
    import numpy, torch
    numpy.ones((512, 512)) @ numpy.ones((512, 512))
    torch.ones(512, 512) @ torch.ones(512, 512)
    print(psutil.Process().num_threads())

aggregator.run_command = count_threads_after_products
main.main(["aggregator", "run"])
"""


def test_aggregator_starts_no_library_threads():
    environment = {name: value for name, value in os.environ.items() if not name.endswith("_NUM_THREADS")}
    assert (
        int(subprocess.check_output([sys.executable, "-c", COMMAND_WITH_LARGE_PRODUCTS], env=environment))
        == 1
    )
