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
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil
from tokenizers import Tokenizer

from benchmarks.promises.deployment import Deployment, Fault, RunPlan, get_role
from benchmarks.promises.disk_scan import PLANTED_MESSAGE, list_encodings, read_reference_prefixes, scan_files
from benchmarks.promises.json_lines import Row, append_row, read_rows
from benchmarks.promises.log_files import read_tables
from benchmarks.promises.record import digest_tables, read_slot

OPERATOR_MACHINE = "phones0"
SPLITTUNE = (sys.executable, "-m", "splittune")
ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "TOKENIZERS_PARALLELISM": "false"}
TIMEOUT_SECONDS = 300
SEAL_TIMEOUT_SECONDS = 600
"""After an outage, `finish` waits up to 5 minutes for the phones' retries."""
EXTERNAL_FAULT_KINDS = ("power_loss", "partition", "one_way_partition")
LEDGER_MACHINE = "store0"
"""Its copy of the log is the one that the checks read."""
FINAL_STATES = ("sealed", "halted")


def wait_until(condition: Callable[[], object], timeout_seconds: float = TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.2)
    raise TimeoutError(f"{condition} did not hold within {timeout_seconds} s")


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
        self.group_id: int | None = None
        self._run_directory = self.shared_directory / "run"
        self._settings_path = self.shared_directory / "settings.toml"
        self._snapshot_directory = self.shared_directory.with_name("snapshots") / name

    @property
    def _is_local_store(self) -> bool:
        return self.role == "store" and self.deployment.has_local_store

    def share_store_url(self) -> None:
        if self.deployment.has_local_store:
            (self.shared_directory / "url").write_text(f"file:{self.disk_directory}/objects")
        else:
            wait_until(lambda: shutil.copy(self.disk_directory / "url", self.shared_directory / "url"))

    def initialize_run(self) -> None:
        deployment = self.deployment
        self._settings_path.write_text(deployment.format_settings())
        shutil.copy(self.shared_directory / "deployment.json", self.record_directory)
        for name in [] if deployment.has_local_store else deployment.list_machines("store"):
            self._wait_for_listener(name)
        urls = [f"https://{deployment.addresses[name]}" for name in deployment.list_machines("shard")]
        options = ["--model", deployment.model, "--config", self._settings_path, "--store", self._read_url()]
        options += ["--locale", "en"] * (len(deployment.runs) > 1)
        subprocess.run([*SPLITTUNE, "init", self._run_directory, *options, "--shard-url", *urls], check=True)
        for plan in deployment.runs[1:]:
            if not plan.start_fraction and not plan.predecessor:
                self._create_run(plan)

    def start_program(self) -> None:
        """Does nothing if the program runs."""
        self.disk_directory.mkdir(parents=True, exist_ok=True)
        if self._list_processes() or self._is_local_store:
            return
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
                group=self.group_id,
            )
        append_row(self.record_directory / "starts.jsonl", {"process_id": process.pid})

    def kill_program(self) -> None:
        self._signal_processes(signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL)
        wait_until(lambda: not self._list_processes())

    def take_snapshot(self) -> None:
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)
        self._snapshot_directory.parent.mkdir(exist_ok=True)
        if self._is_local_store:
            self._snapshot_directory.mkdir()
            self._run_admin_command("backup", str(self._snapshot_directory / "objects"))
            return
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
                if self.role == "store"
                else [],
            }
            append_row(path, {"kind": "episode", "episode_index": index} | state)
            with ThreadPoolExecutor(len(episode)) as executor:
                futures = [
                    executor.submit(self._inject_fault, fault, aliases, start_time) for fault in episode
                ]
            for row in filter(None, (future.result() for future in futures)):
                append_row(path, row | {"episode_index": index})
        sleep_until(schedule_time + self.deployment.get_schedule_seconds())

    def operate_runs(self) -> None:
        """Create and finish runs, beside `inject_faults`. `finish_runs` ends those that outlast it."""
        start_time, schedule_seconds = time.time(), self.deployment.get_schedule_seconds()

        def operate_run(plan: RunPlan) -> None:
            if plan.predecessor:
                (predecessor,) = (item for item in self.deployment.runs if item.name == plan.predecessor)
                futures[predecessor].result()
                wait_until(lambda: self._read_run_state(plan.predecessor) == "sealed", SEAL_TIMEOUT_SECONDS)
            if plan.predecessor or plan.start_fraction:
                sleep_until(start_time + plan.start_fraction * schedule_seconds)
                self._create_run(plan)
            if plan.token_count:
                while (token_count := self._read_status(plan.name).get("token_count", 0)) < plan.token_count:
                    time.sleep(10 if token_count < 0.8 * plan.token_count else 1)
                if plan is self.deployment.runs[0]:
                    # The keyboards exit once all listed runs are closed.
                    last_path = self.shared_directory / self.deployment.runs[-1].name / "enrolment.json"
                    wait_until(last_path.exists, SEAL_TIMEOUT_SECONDS)
                self._finish_run(plan)
            elif plan.end_fraction < 1:
                sleep_until(start_time + plan.end_fraction * schedule_seconds)
                self._finish_run(plan)

        futures = {}
        with ThreadPoolExecutor(len(self.deployment.runs)) as executor:
            for plan in self.deployment.runs:
                futures[plan] = executor.submit(operate_run, plan)
        for future in futures.values():
            future.result()

    def finish_runs(self) -> None:
        for plan in self.deployment.runs:
            if plan.end_fraction == 1 and not plan.token_count:
                self._finish_run(plan)

    def record_adapters(self) -> None:
        """Verify and export each run. Call it while the store runs, once all runs are sealed."""
        directory = self.shared_directory.with_name("exports")

        def export_run(plan: RunPlan) -> None:
            histories = (self.disk_directory, self.record_directory.parent)
            self._try_command("verify", self.shared_directory / plan.name, "--histories", *histories)
            last_number = self._read_status(plan.name)["version_number"]
            for name, version in (("latest", "latest"), ("last_version", last_number)):
                options = ["--output-dir", directory / plan.name / name, "--version", version]
                self._run_command("export", self.shared_directory / plan.name, *options)

        with ThreadPoolExecutor(len(self.deployment.runs)) as executor:
            list(executor.map(export_run, self.deployment.runs))
        arguments = [directory, self.record_directory / "adapters.json"]
        subprocess.run([sys.executable, "-m", "benchmarks.promises.adapters", *arguments], check=True)

    def record_state(self) -> None:
        """Wait until the runs are sealed. Then record the ledger, and the search of this machine's files."""
        if self.role == "store":
            wait_until(self._record_member, SEAL_TIMEOUT_SECONDS)
        else:
            for plan in self.deployment.runs:
                wait_until(
                    lambda plan=plan: self._read_run_state(plan.name) in FINAL_STATES, SEAL_TIMEOUT_SECONDS
                )
        if self.role == "phones":
            wait_until(lambda: not self._list_processes())
        tokenizer = Tokenizer.from_file(str(self.shared_directory / "tokenizer.json"))
        encodings = list_encodings(
            PLANTED_MESSAGE, tokenizer.encode(PLANTED_MESSAGE, add_special_tokens=False).ids
        )
        secret_paths = [*self._run_directory.glob("*/*.secret"), self.shared_directory / "store-secret"]
        secrets = [path.read_bytes().strip() for path in secret_paths]
        if password := urllib.parse.urlsplit(self._read_url()).username:
            secrets.append(password.encode())
        scan_time = time.time()
        directories = (self.disk_directory, self.record_directory)
        files = [row for directory in directories for row in scan_files(directory, encodings, secrets)]
        # The snapshot has the files of a run under load. Its references are not current.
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
        """Return False, or raise OSError, until this member has the whole log of the ended runs."""
        tables = read_tables(self.disk_directory)
        self._write_document("member.json", digest_tables(tables))
        return sum(run["state"] in FINAL_STATES for run in tables["runs"]) >= len(self.deployment.runs)

    def _inject_fault(self, fault: Fault, aliases: set[str], episode_time: float) -> dict[str, object] | None:
        """Return the fault's record, or None if it is not this machine's to inject."""
        sleep_until(episode_time + fault.start_seconds)
        row: dict[str, object] = {"kind": fault.kind, "start_time": time.time()}
        if not (aliases & set(fault.targets) if fault.targets else self.name == OPERATOR_MACHINE):
            return None
        if fault.kind in EXTERNAL_FAULT_KINDS:
            with self._hold_external_fault(fault) as is_injected:
                if not is_injected:
                    return None
                row["effect_time"] = time.time()
                sleep_until(episode_time + fault.end_seconds)
            row["end_time"] = time.time()
            if fault.kind == "power_loss":
                self.start_program()
            return row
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

    @contextlib.contextmanager
    def _hold_external_fault(self, fault: Fault) -> Iterator[bool]:
        """Yield whether this process injects `fault`."""
        yield False

    def _create_run(self, plan: RunPlan) -> None:
        options = ["--deployment", self._run_directory, "--locale", plan.locale.split("-")[0]]
        if plan.predecessor:
            options = ["--after", self.shared_directory / plan.predecessor]
        self._run_command("init", self.shared_directory / plan.name, *options, *plan.options)

    def _finish_run(self, plan: RunPlan) -> None:
        self._run_command("admin", self.shared_directory / plan.name, "finish")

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
                len(deployment.runs),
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
        self._run_command("admin", self._run_directory, *arguments)

    def _run_command(self, name: str, run_directory: Path, *arguments: object) -> None:
        wait_until(lambda: self._try_command(name, run_directory, *arguments))

    def _try_command(self, name: str, run_directory: Path, *arguments: object) -> bool:
        """Record the try, and return whether it succeeded."""
        row = {"command": [name, *map(str, arguments)], "run": run_directory.name, "start_time": time.time()}
        command = [*SPLITTUNE, name, run_directory, *map(str, arguments)]
        result = subprocess.run(
            command, capture_output=True, text=True, check=False, env=os.environ | ENVIRONMENT
        )
        row |= {"exit_code": result.returncode, "output": result.stdout + result.stderr}
        append_row(self.record_directory / "commands.jsonl", row)
        return not result.returncode

    def _read_url(self) -> str:
        return (self.shared_directory / "url").read_text().strip()

    def _read_run_state(self, run_name: str = "run") -> str | None:
        return self._read_status(run_name).get("state")

    def _read_status(self, run_name: str) -> Row:
        command = [*SPLITTUNE, "status", self.shared_directory / run_name, "--json"]
        result = subprocess.run(command, capture_output=True, check=False, env=os.environ | ENVIRONMENT)
        return {} if result.returncode else json.loads(result.stdout)

    def _wait_for_listener(self, name: str) -> None:
        host, port = self.deployment.addresses[name].split(":")
        wait_until(lambda: socket.create_connection((host, int(port)), 2).close() is None)

    def _write_document(self, name: str, document: object) -> None:
        (self.record_directory / name).write_text(json.dumps(document))


if __name__ == "__main__":
    machine = Machine(*map(Path, sys.argv[1:4]), name=sys.argv[4])
    for action in sys.argv[5:]:
        getattr(machine, action)()
