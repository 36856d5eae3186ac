"""One machine of a promise check: runs its role's program, injects its faults, and records its state.

    python -m benchmarks.promises.machine SHARED DISKS RECORDS NAME ACTION...

SHARED holds `deployment.json`, the model's `tokenizer.json`, a `store-secret`, and later the run. Every
machine needs a copy. Faults act on DISKS/NAME, and never on RECORDS/NAME.
`rehearsal.py` shows the order of the actions.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil
from tokenizers import Tokenizer

from benchmarks.promises.deployment import Deployment, Fault, get_role
from benchmarks.promises.disk_scan import PLANTED_MESSAGE, list_encodings, read_reference_prefixes, scan_files
from benchmarks.promises.json_lines import append_row, read_rows
from benchmarks.promises.log_files import read_tables
from benchmarks.promises.record import digest_tables, read_slot

OPERATOR_MACHINE = "phones0"
SPLITTUNE = (sys.executable, "-m", "splittune")
ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "TOKENIZERS_PARALLELISM": "false"}
TIMEOUT_SECONDS = 300
LEDGER_MACHINE = "store0"
"""Its copy of the log is the one that the checks read."""
FINAL_STATES = ("sealed", "halted")


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.2)
    raise TimeoutError(f"{condition} did not hold within {TIMEOUT_SECONDS} s")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


class Machine:
    def __init__(
        self, shared_directory: Path, disks_directory: Path, records_directory: Path, name: str
    ) -> None:
        self.name = name
        self.role = get_role(name)
        self.shared_directory = shared_directory.resolve()
        self.disk_directory = disks_directory.resolve() / name
        self.record_directory = records_directory.resolve() / name
        self.record_directory.mkdir(parents=True, exist_ok=True)
        content = (shared_directory / "deployment.json").read_bytes()
        self.deployment = msgspec.json.decode(content, type=Deployment)
        self._run_directory = self.shared_directory / "run"
        self._settings_path = self.shared_directory / "settings.toml"
        self._snapshot_directory = self.shared_directory.with_name("snapshots") / name

    def share_store_url(self) -> None:
        wait_until(lambda: shutil.copy(self.disk_directory / "url", self.shared_directory / "url"))

    def initialize_run(self) -> None:
        deployment = self.deployment
        self._settings_path.write_text(deployment.format_settings())
        shutil.copy(self.shared_directory / "deployment.json", self.record_directory)
        for name in deployment.list_machines("store"):
            self._wait_for_listener(name)
        urls = [f"https://{deployment.addresses[name]}" for name in deployment.list_machines("shard")]
        options = ["--model", deployment.model, "--config", self._settings_path, "--store", self._read_url()]
        subprocess.run([*SPLITTUNE, "init", self._run_directory, *options, "--shard-url", *urls], check=True)

    def start_program(self) -> None:
        """Does nothing if the program runs."""
        if self._list_processes():
            return
        self.disk_directory.mkdir(parents=True, exist_ok=True)
        if self.role == "shard":
            (self.disk_directory / "metrics.jsonl").unlink(missing_ok=True)
            (self.disk_directory / "metrics.jsonl").symlink_to(self.record_directory / "metrics.jsonl")
        with (self.record_directory / "program.log").open("ab") as log:
            process = subprocess.Popen(
                list(map(str, self._build_command())),
                stdout=log,
                stderr=log,
                env=os.environ | ENVIRONMENT,
                start_new_session=True,
            )
        append_row(self.record_directory / "starts.jsonl", {"process_id": process.pid})

    def kill_program(self) -> None:
        self._signal_processes(signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL)
        wait_until(lambda: not self._list_processes())

    def take_snapshot(self) -> None:
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)
        self._snapshot_directory.parent.mkdir(exist_ok=True)
        self._signal_processes(signal.SIGSTOP, signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.disk_directory, self._snapshot_directory], check=True)
        self._signal_processes(signal.SIGCONT)

    def restore_snapshot(self) -> None:
        shutil.rmtree(self.disk_directory)
        subprocess.run(["cp", "-a", self._snapshot_directory, self.disk_directory], check=True)
        # A restored volume is durable, so a later power loss must not drop the copy.
        subprocess.run(["sync", "--file-system", self.disk_directory], check=True)

    def start_shard_and_wait(self) -> None:
        """A phone that has finished asks only once for the run's state, so the shard must answer first."""
        path = self.record_directory / "metrics.jsonl"
        previous_count = len(read_rows(path))
        self.start_program()
        wait_until(
            lambda: (
                any(row["store_contact"] for row in read_rows(path)[previous_count:])
                or self._read_run_state() == "halted"
            )
        )
        self._wait_for_listener(self.name)

    def wait_for_load(self) -> None:
        paths = [self.record_directory / f"slot{index}.jsonl" for index in range(self.deployment.slot_count)]
        wait_until(lambda: all(b'"receipt"' in path.read_bytes() for path in paths))

    def inject_faults(self) -> None:
        """Run the remaining episodes, timed from the first row of `faults.jsonl`, or from now.

        That time must agree within 1 s on all machines, or a fault of `primary` also hits its successor.
        """
        path = self.record_directory / "faults.jsonl"
        append_row(path, {"kind": "start"})
        schedule_time = read_rows(path)[0]["time"]
        resume_time = time.time()
        for index, episode in enumerate(self.deployment.episodes):
            start_time = schedule_time + self.deployment.get_episode_start(index)
            if start_time < resume_time:
                continue
            sleep_until(start_time - 1)
            aliases = {self.name, self.role, self._find_elected_role()}
            state = {
                "aliases": sorted(aliases),
                "reference_prefixes": read_reference_prefixes(self.disk_directory)
                if self.role == "shard"
                else [],
            }
            append_row(path, {"kind": "episode", "episode_index": index} | state)
            with ThreadPoolExecutor(len(episode)) as executor:
                futures = [
                    executor.submit(self._inject_fault, fault, aliases, start_time) for fault in episode
                ]
            for row in filter(None, (future.result() for future in futures)):
                append_row(path, row | {"episode_index": index})
        sleep_until(schedule_time + self.deployment.get_episode_start(len(self.deployment.episodes)))

    def finish_run(self) -> None:
        self._run_admin_command("finish")

    def record_state(self) -> None:
        """Wait until the run is sealed. Then record the ledger, and the search of this machine's files."""
        if self.role == "store":
            wait_until(self._record_member)
        else:
            wait_until(lambda: self._read_run_state() in FINAL_STATES)
        if self.role == "phones":
            wait_until(lambda: not self._list_processes())
        tokenizer = Tokenizer.from_file(str(self.shared_directory / "tokenizer.json"))
        encodings = list_encodings(
            PLANTED_MESSAGE, tokenizer.encode(PLANTED_MESSAGE, add_special_tokens=False).ids
        )
        secret_paths = [*self._run_directory.glob("*/*.secret"), self.shared_directory / "store-secret"]
        secrets = [path.read_bytes().strip() for path in secret_paths]
        secrets.append(str(urllib.parse.urlsplit(self._read_url()).username).encode())
        scan_time = time.time()
        directories = (self.disk_directory, self.record_directory)
        files = [row for directory in directories for row in scan_files(directory, encodings, secrets)]
        # The snapshot has the files of a run under load. Its references are no shard's current ones.
        files += [
            row | {"phone_id": None} for row in scan_files(self._snapshot_directory, encodings, secrets)
        ]
        self._write_document("disk_scan.json", {"time": scan_time, "files": files})

    def wait_for_exit(self) -> None:
        wait_until(lambda: not self._list_processes())

    def record_ledger(self) -> None:
        """Call it after the phones' `record_state`, since a withdrawal changes a sealed run too."""
        wait_until(lambda: self._record_tables("ledger.json"))

    def record_restored_ledger(self) -> None:
        """Call it after the phones have returned to a store whose disks are all old."""
        wait_until(lambda: self._record_tables("restored_ledger.json"))

    def _record_tables(self, name: str) -> bool:
        self._write_document(name, read_tables(self.disk_directory))
        return True

    def _record_member(self) -> bool:
        """Return False, or raise OSError, until this member has the whole log of the ended run."""
        tables = read_tables(self.disk_directory)
        self._write_document("member.json", digest_tables(tables))
        return tables["runs"][0]["state"] in FINAL_STATES

    def _inject_fault(self, fault: Fault, aliases: set[str], episode_time: float) -> dict[str, object] | None:
        """Return the fault's record, or None if it is not this machine's to inject."""
        sleep_until(episode_time + fault.start_seconds)
        row: dict[str, object] = {"kind": fault.kind, "start_time": time.time()}
        if not (aliases & set(fault.targets) if fault.targets else self.name == OPERATOR_MACHINE):
            return None
        match fault.kind:
            case "snapshot":
                self.take_snapshot()
            case "pause":
                self._signal_processes(signal.SIGSTOP, signal.SIGSTOP)
            case "live_old_disk":
                self._signal_processes(signal.SIGSTOP, signal.SIGSTOP)
                self.restore_snapshot()
            case "kill":
                self.kill_program()
            case "old_disk":
                self.kill_program()
                self.restore_snapshot()
            case "empty_disk":
                self.kill_program()
                shutil.rmtree(self.disk_directory)
            case "pause-run":
                self._run_admin_command("pause")
            case "revoke-phone":
                row["phone_id"] = phone_id = self._find_training_phone()
                self._run_admin_command("revoke-phone", phone_id)
            case "rotate-key":
                self._run_admin_command("rotate", "signing-key")
            case "drain-shard":
                self._run_admin_command("drain-shard", self.name)
            case _:
                return None
        row["effect_time"] = time.time()
        if fault.kind == "drain-shard":
            wait_until(lambda: not self._list_processes())
        else:
            sleep_until(episode_time + fault.end_seconds)
        row["end_time"] = time.time()
        if fault.kind == "pause-run":
            self._run_admin_command("resume")
        elif fault.targets:
            self._signal_processes(signal.SIGCONT)
            self.start_program()
        return row

    def _find_training_phone(self) -> str:
        """Return the phone that was last admitted to its first epoch, and so has most of its steps left."""
        shard_names = {address: name for name, address in self.deployment.addresses.items()}
        admissions = [
            (exchange["time"], exchange["phone_id"])
            for path in self.record_directory.glob("slot*.jsonl")
            for exchange in read_slot(path, shard_names)[1]
            if exchange["phone_id"] and exchange["reply"].get("admission", {}).get("grants")
            if exchange["request"]["admission"]["offers"][0]["epoch_index"] == 0
        ]
        return max(admissions)[1]

    def _find_elected_role(self) -> str:
        """The aggregator that leads is the `primary`."""
        if self.role == "aggregator":
            url = f"http://{self.deployment.addresses[self.name]}/metrics"
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with contextlib.suppress(OSError), opener.open(url, timeout=1) as reply:
                if b"_is_standby 0" in reply.read():
                    return "primary"
        return self.role

    def _build_command(self) -> list[object]:
        deployment = self.deployment
        address = deployment.addresses[self.name]
        if self.role == "store":
            peers = [
                deployment.addresses[name] for name in deployment.list_machines("store") if name != self.name
            ]
            options = ["--secret-file", self.shared_directory / "store-secret", "--host", address]
            return [*SPLITTUNE, "store", "--state-dir", self.disk_directory, *options, "--peers", *peers]
        if self.role == "shard":
            options = ["--url", f"https://{address}", "--id", self.name, "--config", self._settings_path]
            return [*SPLITTUNE, "shard", self._run_directory, "--state-dir", self.disk_directory, *options]
        if self.role == "aggregator":
            options = ["--state-dir", self.disk_directory, "--metrics", address]
            return [*SPLITTUNE, "aggregator", self._run_directory, *options]
        return [
            *(sys.executable, "-m", "benchmarks.promises.keyboard"),
            *(self._run_directory / "phone", self._settings_path, self.shared_directory / "tokenizer.json"),
            *(
                self.disk_directory,
                self.record_directory,
                f"{deployment.seed}-{self.name}",
                deployment.slot_count,
            ),
        ]

    def _list_processes(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            for start in read_rows(self.record_directory / "starts.jsonl")[-1:]:
                process = psutil.Process(start["process_id"])
                # Another program may have the ID by now.
                if any(str(self.shared_directory) in argument for argument in process.cmdline()):
                    return [process, *process.children(recursive=True)]
        return []

    def _signal_processes(self, *signal_numbers: signal.Signals) -> None:
        """A second SIGSTOP reaches the processes that were forked during the first."""
        for signal_number in signal_numbers:
            for process in self._list_processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)

    def _run_admin_command(self, *arguments: str) -> None:
        wait_until(lambda: subprocess.call([*SPLITTUNE, "admin", self._run_directory, *arguments]) == 0)

    def _read_url(self) -> str:
        return (self.shared_directory / "url").read_text().strip()

    def _read_run_state(self) -> str | None:
        command = [*SPLITTUNE, "status", self._run_directory, "--json"]
        result = subprocess.run(command, capture_output=True, check=False, env=os.environ | ENVIRONMENT)
        return None if result.returncode else json.loads(result.stdout)["state"]

    def _wait_for_listener(self, name: str) -> None:
        host, port = self.deployment.addresses[name].split(":")
        wait_until(lambda: socket.create_connection((host, int(port)), 2).close() is None)

    def _write_document(self, name: str, document: object) -> None:
        (self.record_directory / name).write_text(json.dumps(document))


if __name__ == "__main__":
    machine = Machine(*map(Path, sys.argv[1:4]), name=sys.argv[4])
    for action in sys.argv[5:]:
        getattr(machine, action)()
