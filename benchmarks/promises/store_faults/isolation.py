"""Private namespaces, with packet filters and ext4 disks that can lose power. Needs root."""

import contextlib
import fcntl
import os
import struct
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

_ISOLATION_VARIABLE = "STORE_FAULTS_IS_ISOLATED"
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
DISK_BYTES = 512 * 2**20


def enter_namespaces() -> None:
    """Restart this program with its own loopback interface, mounts and processes, which all end with it."""
    if _ISOLATION_VARIABLE not in os.environ:
        environment = os.environ | {_ISOLATION_VARIABLE: "1", "OMP_NUM_THREADS": "1"}
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", *sys.orig_argv],
            environment,
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class PacketFilter:
    """Drops packets silently. TCP retransmits them, so a request can arrive long after its timeout."""

    def __init__(self) -> None:
        self._matches: list[str] = []

    @contextlib.contextmanager
    def drop_packets(self, *matches: str) -> Iterator[None]:
        """Each of `matches` is an nftables expression on outgoing packets."""
        self._matches += matches
        self._load_rules()
        try:
            yield
        finally:
            for match in matches:
                self._matches.remove(match)
            self._load_rules()

    def _load_rules(self) -> None:
        # A drop in the output chain would return an error to the sender.
        lines = [
            "table ip faults",
            "delete table ip faults",
            "table ip faults {",
            "chain input { type filter hook input priority 0; meta mark 1 drop; }",
            "chain output { type filter hook output priority 0;",
            *(f"{match} meta mark set 1" for match in self._matches),
            "}\n}\n",
        ]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


class LoopDisk(contextlib.ExitStack):
    """An ext4 file system in a file, mounted at `path`."""

    def __init__(self, path: Path, size_bytes: int = DISK_BYTES) -> None:
        super().__init__()
        self.path = path
        self._image_path = path.with_suffix(".img")
        path.mkdir(parents=True)
        with self._image_path.open("wb") as image:
            image.truncate(size_bytes)
        self.callback(self._image_path.unlink)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", "-i4096", self._image_path], check=True)
        self._mount_image()
        self.callback(subprocess.run, ["umount", "--lazy", path], check=True)

    def cut_power(self) -> None:
        """Stop all writes without flushing the page cache or the journal, as xfstests does."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def restore_power(self) -> None:
        """Replay the journal. No process may have a file open."""
        subprocess.run(["umount", self.path], check=True)
        self._mount_image()

    def flush_writes(self) -> None:
        subprocess.run(["sync", "--file-system", self.path], check=True)

    @contextlib.contextmanager
    def fill_space(self) -> Iterator[None]:
        filler_path = self.path / "filler"
        with filler_path.open("ab") as filler:
            for chunk_bytes in (2**24, 2**18, 2**12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, chunk_bytes)
            os.fsync(filler.fileno())
        try:
            yield
        finally:
            filler_path.unlink(missing_ok=True)

    def _mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image_path, self.path], check=True)
