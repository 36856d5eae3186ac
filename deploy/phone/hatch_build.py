"""Adds the compiled kernels to the phone's wheel.

SPLITTUNE_PLATFORM names the wheel's platform tag, one of `library_targets.TARGETS`. Default: this machine.
"""

import os
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class KernelBuildHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self._directory = tempfile.TemporaryDirectory()
        output_directory = Path(self._directory.name, "compiled")
        platform_tag = os.environ.get("SPLITTUNE_PLATFORM")
        # `-m` finds the package in `cwd`. PYTHONPATH belongs to pip's build isolation.
        command = [sys.executable, "-B", "-m", "splittune.kernels.library_builder"]
        subprocess.run(
            [*command, f"{platform_tag or 'native'}={output_directory}"],
            cwd=Path(self.root, "../../src"),
            env=os.environ | {"PYTHONSAFEPATH": ""},
            check=True,
        )
        build_data["force_include"][str(output_directory)] = "splittune/kernels/compiled"
        build_data["pure_python"] = False
        native_tag = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data["tag"] = f"py3-none-{platform_tag or native_tag}"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._directory.cleanup()
