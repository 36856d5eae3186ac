"""Processor time, peak memory and storage of one phone, against a run whose servers are running.

    PHONE_PYTHON benchmarks/phone/resources.py run/phone MESSAGES.jsonl DIRECTORY [--tokens 4096]

It uses only the documented calls, so it runs in `splittune-phone` of any release. A first process decodes the
package into DIRECTORY, and a second one starts warm and trains. Each prints a JSON object.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

JOB_TOKEN_COUNT = 500 * 128
"""Of the reference job, in one epoch."""


def measure_peak_megabytes() -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0]) * 1024 // 10**6


def count_megabytes(directory: Path) -> float:
    return round(sum(path.stat().st_size for path in directory.rglob("*") if path.is_file()) / 1e6, 1)


def run_phone(arguments: argparse.Namespace) -> dict[str, object]:
    start_time = time.perf_counter()
    import splittune

    compute = splittune.build_settings(
        {"compute.threads_per_step": 1, "compute.precision": arguments.precision}
    )
    decoded_directory, train_phone = arguments.directory / "decoded", splittune.train_phone
    runtime = splittune.load_phone_runtime(arguments.package, compute, decoded_directory=decoded_directory)
    report = {
        "stage": arguments.stage,
        "start_seconds": round(time.perf_counter() - start_time, 2),
        "start_processor_seconds": round(time.process_time(), 2),
        "package_megabytes": count_megabytes(arguments.package),
        "decoded_megabytes": count_megabytes(decoded_directory),
    }
    if arguments.stage == "train":
        messages, token_count = [], 0
        with arguments.messages.open() as file:
            while token_count < arguments.tokens:
                messages.append(json.loads(next(file))["text"])
                token_count += len(runtime.tokenizer.encode(messages[-1]).ids) + 1
        state_directory = Path(tempfile.mkdtemp(dir=arguments.directory))
        settings = splittune.build_settings({"phone.max_wait_seconds": float("inf"), "phone.role": "train"})
        start_seconds = time.process_time()
        result = train_phone(runtime, messages, state_directory, settings.phone)
        seconds = time.process_time() - start_seconds
        assert result.is_finished, result
        report |= {
            "step_count": result.acknowledged_step_count,
            "token_count": token_count,
            "processor_seconds": round(seconds, 1),
            "extrapolated_job_minutes": round(seconds / token_count * JOB_TOKEN_COUNT / 60, 1),
        }
    return report | {"peak_megabytes": measure_peak_megabytes()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("package", "messages", "directory"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--tokens", type=int, default=4096)
    parser.add_argument("--precision", default="auto")
    parser.add_argument("--stage", choices=["decode", "train"], help="run only this process")
    arguments = parser.parse_args()
    if arguments.stage:
        print(json.dumps(run_phone(arguments)), flush=True)
    for stage in () if arguments.stage else ("decode", "train"):
        subprocess.run([sys.executable, *sys.argv, "--stage", stage], check=True)


if __name__ == "__main__":
    main()
