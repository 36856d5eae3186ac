"""Bytes, peak memory and storage of a phone that starts with only the enrolment file. For Linux.

    unshare --net --map-root-user sh -c \
        'ip link set lo up && python -m benchmarks.package.new_phone --data messages.jsonl'

The kernel's count covers the whole loopback interface, so it needs a network namespace of its own.
The output is a JSON object.
"""

import contextlib
import json
import re
import subprocess
from pathlib import Path

import psutil

from benchmarks.package.deployment import build_parser, start_deployment
from splittune.phone.history import HISTORY_FILE_NAME
from splittune.report.traffic import sum_histories

PACKET_HEADER_BYTES = 52
"""IPv4, and TCP with timestamps."""


def read_loopback_payload_bytes() -> int:
    """Leave out the servers' open connections, which before and after the phone's run are between them."""
    sockets = subprocess.check_output(
        ["ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"], text=True
    )
    server_ids = {process.pid for process in psutil.Process().children(recursive=True)}
    counts = re.findall(r"pid=(\d+).*bytes_sent:(\d+)", sockets)
    open_bytes = sum(int(count) for process_id, count in counts if int(process_id) in server_ids)
    counters = psutil.net_io_counters(pernic=True)["lo"]
    return counters.bytes_recv - PACKET_HEADER_BYTES * counters.packets_recv - open_bytes


def read_memory_bytes(process_id: int, field: str) -> int:
    match = re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return 1024 * int(match[1]) if match else 0


def measure_storage_bytes(process_id: int, state_directory: Path) -> int:
    """Count the state directory and the process's unnamed temporary files."""
    open_files = [path.stat() for path in Path(f"/proc/{process_id}/fd").iterdir()]
    stored_files = [path.stat() for path in state_directory.rglob("*")]
    return sum(file.st_size for file in [*stored_files, *(file for file in open_files if not file.st_nlink)])


def main() -> None:
    with start_deployment(build_parser(__doc__).parse_args()) as deployment:
        state_directory = deployment.directory / "phone"
        initial_bytes = read_loopback_payload_bytes()
        resident_bytes = library_bytes = storage_bytes = 0
        for process_id in deployment.run_phone(deployment.run.enrolment_path, state_directory):
            with contextlib.suppress(OSError):
                resident_bytes = max(resident_bytes, read_memory_bytes(process_id, "VmHWM"))
                library_bytes = max(library_bytes, read_memory_bytes(process_id, "RssFile"))
                storage_bytes = max(storage_bytes, measure_storage_bytes(process_id, state_directory))
        traffic = sum_histories([state_directory / HISTORY_FILE_NAME])
        bundle = deployment.run.bundle
        result = {
            "kernel_bytes": read_loopback_payload_bytes() - initial_bytes,
            "download_bytes": bundle.count_download_bytes(bundle.inspect_model()),
            "training_bytes": traffic.uplink_bytes + traffic.downlink_bytes,
            "peak_resident_bytes": resident_bytes,
            "resident_library_bytes": library_bytes,
            "peak_storage_bytes": storage_bytes,
            "step_count": traffic.step_counts.total(),
            "file_bytes": {name: entry.byte_count for name, entry in bundle.manifest.files.items()},
        }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
