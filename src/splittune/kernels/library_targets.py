"""The platforms of the phone's kernel library, and how each is linked.

The linker is Zig's, which comes from PyPI, so a build needs no system package and no NDK. Only iOS needs
Xcode's `ld`, or LLVM's `ld64.lld` on another system.
"""

import os
import platform
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from llvmlite import binding

_X86_PROCESSORS = ("x86-64-v2", "x86-64-v3", "x86-64-v4")
_IOS_SYSTEM_STUB = """--- !tapi-tbd
tbd-version: 4
targets: [ arm64-ios, arm64-ios-simulator ]
install-name: /usr/lib/libSystem.B.dylib
exports:
  - targets: [ arm64-ios, arm64-ios-simulator ]
    symbols: [ dyld_stub_binder, {symbols} ]
...
"""
SYSTEM_SYMBOLS = (
    *(
        "malloc",
        "free",
        "memcpy",
        "memmove",
        "memset",
        "memset_pattern16",
        "bzero",
        "__sincos_stret",
        "sincos",
    ),
    *(
        name + suffix
        for name in ("atan2", "exp", "exp2", "fmod", "ldexp", "log", "log2", "pow", "cos", "sin")
        for suffix in ("", "f")
    ),
)
"""What the kernels may use of a mobile system's C library. The linker refuses any other symbol."""


@dataclass(frozen=True)
class Target:
    triple: str
    """LLVM's name."""
    zig_triple: str | None = None
    """For a desktop system. Without it, the system's own `cc` links."""

    @property
    def processors(self) -> tuple[str, ...]:
        """LLVM's names, of which `library.select_processor` returns one."""
        return _X86_PROCESSORS if self.triple.startswith("x86_64") else ("generic",)

    def link_library(self, object_path: Path, output_path: Path) -> None:
        """Temporary files go beside the object file."""
        directory, files = object_path.parent, ("-o", output_path, object_path)
        if "android" in self.triple:
            # Android 15 needs pages of 16 kB.
            options = [
                "-s",
                "-shared",
                "-z",
                "defs",
                "-z",
                "max-page-size=16384",
                "-soname",
                output_path.name,
            ]
            _run_zig(directory, "ld.lld", *options, *files, *self._build_android_stubs(directory))
        elif "ios" in self.triple:
            stub_path = directory / "libSystem.tbd"
            symbols = ", ".join(f"_{symbol}" for symbol in SYSTEM_SYMBOLS)
            stub_path.write_text(_IOS_SYSTEM_STUB.format(symbols=symbols))
            system = (
                ["ios-simulator", "14.0", "14.0"] if "simulator" in self.triple else ["ios", "13.0", "13.0"]
            )
            options = [
                "-dylib",
                "-arch",
                "arm64",
                "-platform_version",
                *system,
                "-headerpad_max_install_names",
            ]
            linker = "ld" if sys.platform == "darwin" else "ld64.lld"
            subprocess.run(
                [linker, *options, "-install_name", output_path.name, *files, stub_path], check=True
            )
        elif self.zig_triple:
            options = ["-Wl,-z,defs"] if "linux" in self.triple else []
            _run_zig(directory, "cc", "-target", self.zig_triple, "-s", "-shared", *options, *files, "-lm")
        else:
            subprocess.run(["cc", "-shared", *files, "-lm"], check=True)

    def _build_android_stubs(self, directory: Path) -> list[str | Path]:
        """Return the linker's arguments for a dependency on `libc.so` and `libm.so`."""
        module = binding.parse_assembly(
            "\n".join(f"define void @{symbol}() {{ ret void }}" for symbol in SYSTEM_SYMBOLS)
        )
        machine = binding.Target.from_triple(self.triple).create_target_machine(
            reloc="pic", codemodel="small"
        )
        (directory / "stub.o").write_bytes(machine.emit_object(module))
        paths = [directory / "libc.so", directory / "libm.so"]
        for path in paths:
            _run_zig(directory, "ld.lld", "-shared", "-soname", path.name, "-o", path, directory / "stub.o")
        return [*paths]


TARGETS = {
    "android_24_arm64_v8a": Target("aarch64-unknown-linux-android24"),
    "android_24_x86_64": Target("x86_64-unknown-linux-android24"),
    "ios_13_0_arm64_iphoneos": Target("arm64-apple-ios13.0"),
    "ios_14_0_arm64_iphonesimulator": Target("arm64-apple-ios14.0-simulator"),
    "manylinux2014_aarch64": Target("aarch64-unknown-linux-gnu", "aarch64-linux-gnu.2.17"),
    "native": Target(
        binding.get_process_triple(),
        f"{platform.machine()}-linux-gnu.2.17" if platform.libc_ver()[0] == "glibc" else "native",
    ),
    "native_cc": Target(binding.get_process_triple()),
}
"""By the wheel's platform tag."""


def _run_zig(directory: Path, *arguments: str | Path) -> None:
    environment = os.environ | dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), str(directory))
    subprocess.run([sys.executable, "-m", "ziglang", *arguments], env=environment, check=True)
