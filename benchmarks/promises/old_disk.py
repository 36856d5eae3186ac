"""Run `splittune simulate` on the replicated store while a member returns with an old disk.

Run from the repository root. Unknown options go to `simulate`:
python -m benchmarks.promises.old_disk --output-dir runs/old-disk --data train.jsonl --link mixed

One member's disk is copied, a second member is killed, and training continues. Then the other two are killed,
and the first two start from their outdated disks before the intact third does.
The exit status is 0 only if the run ends, `verify` passes, and every phone's receipts are in the ledger.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from splittune.ledger.records import Stream
from splittune.phone.history import (
    HISTORY_FILE_NAME,
    JoinEvent,
    PhoneReceiptEvent,
    ReceiptEvent,
    read_history,
)
from splittune.report.records import find_record_files
from splittune.run.directory import RunDirectory
from splittune.simulation.replicated_store import ReplicatedStore

COMMAND = [sys.executable, "-m", "splittune"]
Receipt = tuple[Stream, str, str]
"""Stream, phone ID and attempt ID."""


def read_receipt_times(run_path: Path) -> dict[Receipt, float]:
    times = {}
    for path in find_record_files([run_path]) if run_path.exists() else ():
        phone_id = ""
        for event in read_history(path) if path.name == HISTORY_FILE_NAME else ():
            if isinstance(event, JoinEvent):
                phone_id = event.phone_id
            elif isinstance(event, ReceiptEvent):
                times[Stream.SHARD, phone_id, event.attempt_id] = event.time
            elif isinstance(event, PhoneReceiptEvent):
                times[Stream.PHONE, phone_id, event.update_id] = event.time
    return times


def read_saved_updates(run_path: Path) -> set[Receipt]:
    with RunDirectory(run_path).open_ledger() as ledger:
        streams = {Stream.SHARD: ledger.iterate_updates(), Stream.PHONE: ledger.iterate_phone_updates()}
        return {
            (stream, update.phone_id.hex(), update.attempt_id.hex())
            for stream, updates in streams.items()
            for update in updates
        }


def wait_for_receipts(simulation: subprocess.Popen, run_path: Path, receipt_count: int) -> None:
    start_time = time.time()
    while (
        sum(receipt_time > start_time for receipt_time in read_receipt_times(run_path).values())
        < receipt_count
    ):
        if simulation.poll() is not None:
            sys.exit(f"simulate exited with status {simulation.returncode} before the fault")
        time.sleep(0.5)


def inject_fault(
    store: ReplicatedStore, simulation: subprocess.Popen, arguments: argparse.Namespace
) -> tuple[float, float]:
    """Return the Unix times between which a receipt's update is afterwards on the intact disk alone."""
    wait_for_receipts(simulation, arguments.output_dir, arguments.receipts_before_fault)
    intact, restored, outdated = range(3)
    store.snapshot_member(restored)
    store.kill_member(outdated)
    start_time = time.time()
    time.sleep(arguments.degraded_seconds)
    wait_for_receipts(simulation, arguments.output_dir, 1)
    end_time = time.time()
    store.kill_member(intact, restored)
    store.roll_back_member(restored)
    store.restart_member(restored)
    store.restart_member(outdated)
    time.sleep(arguments.intact_delay_seconds)
    store.restore_members()
    return start_time, end_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--receipts-before-fault", type=int, default=300)
    parser.add_argument("--degraded-seconds", type=float, default=20)
    parser.add_argument("--intact-delay-seconds", type=float, default=3)
    arguments, options = parser.parse_known_args()
    run_path = arguments.output_dir
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        command = [*COMMAND, "simulate", "--store", store.url, "--output-dir", run_path, *options]
        with subprocess.Popen(command, stdout=sys.stderr) as simulation:
            try:
                start_time, end_time = inject_fault(store, simulation, arguments)
                restore_time = time.time()
                simulation.wait()
            finally:
                simulation.terminate()
        verification = subprocess.run([*COMMAND, "verify", run_path], stdout=sys.stderr)
        receipt_times = read_receipt_times(run_path)
        lost_receipts = receipt_times.keys() - read_saved_updates(run_path)
    later_times = sorted(receipt_time for receipt_time in receipt_times.values() if receipt_time > start_time)
    pairs = itertools.pairwise([start_time, *later_times])
    outage_seconds = max(later - earlier for earlier, later in pairs if earlier < restore_time)
    result = {
        "simulate_status": simulation.returncode,
        "verify_status": verification.returncode,
        "receipt_count": len(receipt_times),
        "single_copy_receipt_count": sum(receipt_time < end_time for receipt_time in later_times),
        "lost_receipt_count": len(lost_receipts),
        "outage_seconds": round(outage_seconds, 1),
    }
    print(json.dumps(result))
    sys.exit(bool(simulation.returncode or verification.returncode or lost_receipts))


if __name__ == "__main__":
    main()
