"""Adds the kernels to the phone's wheel, compiled for the build machine's architecture."""

import os
import platform
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from llvmlite import binding


class KernelBuildHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self._directory = tempfile.TemporaryDirectory()
        output_directory = Path(self._directory.name, "compiled")
        # Zig's linker comes from PyPI with stubs of the C library, so the build needs no system package.
        link_command = [sys.executable, "-m", "ziglang", "cc", "-s"]
        if platform.libc_ver()[0] == "glibc":
            link_command += ["-target", f"{platform.machine()}-linux-gnu.2.17", "-Wl,-z,defs"]
        # `-m` finds the package in `cwd`. PYTHONPATH belongs to pip's build isolation.
        command = [sys.executable, "-B", "-m", "splittune.kernels.library_builder"]
        subprocess.run(
            [*command, output_directory, binding.get_process_triple(), *link_command],
            cwd=Path(self.root, "../../src"),
            env=os.environ
            | dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), self._directory.name)
            | {"PYTHONSAFEPATH": ""},
            check=True,
        )
        build_data["force_include"][str(output_directory)] = "splittune/kernels/compiled"
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_").replace(".", "_")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._directory.cleanup()
