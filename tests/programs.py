"""Locates the external programs that tests start."""

import os
import shutil

import pytest

INSTALLATION_DIRECTORIES = ("/usr/sbin", "/opt/splittune-minio/bin", "/opt/splittune-kubernetes/bin")


def find_program(name):
    """Return the program's path. A missing program fails the test in CI, and skips it elsewhere."""
    path = shutil.which(name, path=os.pathsep.join([os.environ["PATH"], *INSTALLATION_DIRECTORIES]))
    if path is None:
        end_test = pytest.fail if os.environ.get("CI") else pytest.skip
        end_test(f"{name} is not installed; `.ci/run` has the installation commands")
    return path
