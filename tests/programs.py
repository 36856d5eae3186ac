"""Locates the external programs that tests start."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

INSTALLATION_DIRECTORIES = ("/usr/sbin", "/opt/splittune-minio/bin", "/opt/splittune-kubernetes/bin")


def find_program(name):
    """Return the program's path. A missing program fails the test in CI, and skips it elsewhere."""
    path = shutil.which(name, path=os.pathsep.join([os.environ["PATH"], *INSTALLATION_DIRECTORIES]))
    if path is None:
        end_test = pytest.fail if os.environ.get("CI") else pytest.skip
        end_test(f"{name} is not installed; `.ci/run` has the installation commands")
    return path


def require_namespaces():
    find_program("nft")
    result = subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True)
    if result.returncode or not Path("/dev/loop-control").exists():
        pytest.skip("needs the right to create namespaces and loop devices")
