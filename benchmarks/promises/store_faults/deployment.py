"""A deployment with its runs, store, aggregators and recording clients."""

import contextlib
import itertools
import re
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from benchmarks.promises.store_faults.check import Violations, check_ledger, check_record
from benchmarks.promises.store_faults.client import (
    STEP_TOKEN_COUNT,
    Event,
    read_events,
    run_client,
    select_run_events,
)
from benchmarks.promises.store_faults.isolation import LoopDisk, PacketFilter
from benchmarks.promises.store_faults.processes import ServerProcess
from splittune.audit.findings import Check
from splittune.cli.main import main as run_splittune
from splittune.commitlog import leader, packs
from splittune.config.loading import build_settings
from splittune.config.replicated_store import MEMBER_COUNT, parse_address
from splittune.errors import StoreUnavailableError
from splittune.ledger import paging, phone_state
from splittune.ledger.records import RunState
from splittune.objects.replica_protocol import build_store_url
from splittune.replica.status import read_member_statuses
from splittune.rpc.watermark import WATERMARK_FILE_NAME
from splittune.run.directory import RunDirectory
from splittune.run.initialization import initialize_run
from splittune.run.previous_run import PreviousRun
from tests.store_servers import PostgresqlServer, S3Server
from tests.tiny_models import create_tiny_model

STORE_KINDS = ("replicas", "s3", "postgresql", "directory")
AGGREGATOR_COUNT = 3
CLIENT_COUNT = 2
ROUND_STEP_COUNT = 16
STALL_SECONDS = 60.0
POLL_SECONDS = 0.02
_HOST = "127.0.0.1"
_FIRST_REPLICA_PORT, _FIRST_AGGREGATOR_PORT, _FIRST_CLIENT_PORT, _COMMAND_PORT = 7000, 7100, 7200, 7300


def _run_with_small_limits(arguments: list[str]) -> None:
    """Write snapshots and packs, and archive histories and rounds, every few seconds."""
    leader.MIN_SNAPSHOT_INTERVAL_BYTES = 2**18
    packs.MAX_PACK_ENTRY_COUNT = 50
    paging.MAX_TAIL_BYTES, paging.SEGMENT_BYTES, paging.PAGE_ROUND_COUNT = 2000, 2000, 7
    phone_state.MAX_CACHE_BYTES = 2**14
    run_splittune(arguments)


class StallError(Exception):
    """The system did not reach a state that it promises."""


class StoreService:
    """Gives a PostgreSQL or S3 server the interface of `ServerProcess`."""

    name = "service"
    exit_code = None

    def __init__(self, server: Any) -> None:
        self.port = server.port
        self.is_started = True
        self._server = server

    def start(self) -> None:
        if not self.is_started:
            self._server.start()
        self.is_started = True

    def kill(self) -> None:
        if self.is_started:
            self._server.kill()
        self.is_started = False

    def send_signal(self, signal_number: int) -> None:
        getattr(self._server, "process", self._server).send_signal(signal_number)


Server = ServerProcess | StoreService


class Deployment(contextlib.ExitStack):
    """Use it after `enter_namespaces`, since its ports are fixed."""

    def __init__(self, directory: Path, store_kind: str, *, run_count: int, has_small_limits: bool) -> None:
        super().__init__()
        self.directory = directory
        self.store_kind = store_kind
        self.runs: list[RunDirectory] = []
        self._run_count = run_count
        self._run_splittune = _run_with_small_limits if has_small_limits else run_splittune
        self.violations: Violations = defaultdict(list)
        self.events: list[Event] = []
        self.packet_filter = PacketFilter()
        self.disks: list[LoopDisk] = []
        self.stores: list[Server] = []
        self.aggregators: list[ServerProcess] = []
        self.clients: list[ServerProcess] = []
        self._offsets: dict[str, int] = defaultdict(int)
        self._last_receipts: dict[tuple[str, int], Event] = {}
        self._attempt_times: dict[str, float] = {}
        self._command_indices = itertools.count()

    def start_run(self) -> None:
        self.directory.mkdir(parents=True)
        self.store_url = self._create_store()
        self.callback(self.kill_all)
        self.start_stores()
        self._settings = build_settings(
            {
                "model.name": str(create_tiny_model("gpt_neox", self.directory / "model")),
                "training.round_token_count": ROUND_STEP_COUNT * STEP_TOKEN_COUNT,
                "training.phone_round_token_count": 2 * ROUND_STEP_COUNT * STEP_TOKEN_COUNT,
                "store.url": self.store_url,
            }
        )
        self._create_runs("run")
        for index in range(AGGREGATOR_COUNT):
            name, port = f"aggregator{index}", _FIRST_AGGREGATOR_PORT + index
            options = ["--address", f"{_HOST}:{port}", "--state-dir", self.directory / name]
            self.aggregators.append(self._define_command(name, port, "aggregator", self.run.path, *options))
        self.start_all()
        self.wait_for_commits()

    def replace_runs(self) -> None:
        """Restart the clients in new runs. They keep their watermarks, but not their record."""
        for client in self.clients:
            client.kill()
            client.log_path.with_suffix(".jsonl").rename(client.log_path.with_suffix(".old"))
        for record in (self.events, self._offsets, self._last_receipts):
            record.clear()
        self._create_runs("next-run")
        for client in self.clients:
            client.start()

    def _create_runs(self, name: str) -> None:
        """Also define their clients."""
        for index in range(self._run_count):
            run = initialize_run(
                self.directory / f"{name}{index}",
                self._settings.get_run_settings(),
                self._settings.store,
                shard_urls=[f"https://{_HOST}:1"],
                previous=PreviousRun(directory=self.run) if self.runs else None,
            )
            self.runs = [*self.runs[:index], run]
        run_paths, self.clients = [run.path for run in self.runs], []
        for index in range(CLIENT_COUNT):
            path = self.directory / f"client{index}"
            arguments = (run_paths, path.name, path.with_suffix(".jsonl"), path / WATERMARK_FILE_NAME)
            self.clients.append(
                ServerProcess(path.with_suffix(".log"), _FIRST_CLIENT_PORT + index, run_client, *arguments)
            )

    @property
    def run(self) -> RunDirectory:
        return self.runs[0]

    @property
    def servers(self) -> list[Server]:
        return [*self.stores, *self.aggregators, *self.clients]

    @property
    def state_directories(self) -> list[Path]:
        return [disk.path / "state" for disk in self.disks]

    def start_stores(self) -> None:
        for store in self.stores:
            store.start()
        self.wait_for_health()

    def start_all(self) -> None:
        for server in self.servers:
            server.start()

    def kill_all(self) -> None:
        for server in reversed(self.servers):
            server.kill()

    def start_command(self, *arguments: Any) -> ServerProcess:
        command = self._define_command(f"command{next(self._command_indices)}", _COMMAND_PORT, *arguments)
        self.callback(command.kill)
        command.start()
        return command

    def run_command(self, *arguments: Any) -> tuple[int | None, str]:
        """Return the exit status and the output of `splittune`."""
        command = self.start_command(*arguments)
        return command.wait_for_exit(2 * STALL_SECONDS), command.log_path.read_text()

    def require_command(self, *arguments: Any, expected_status: int = 0) -> None:
        status, output = self.run_command(*arguments)
        if status != expected_status:
            self.violations["failed_command"].append(f"{arguments}: {status}: {output}")

    def wait_until(
        self,
        condition: Callable[[], Any],
        description: str,
        poll_seconds: float = POLL_SECONDS,
        timeout_seconds: float = STALL_SECONDS,
    ) -> None:
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            for server in self.servers:
                if (status := server.exit_code) is not None:
                    self.violations["crash"].append(f"{server.name} exited with {status} at {time.ctime()}")
                    server.kill()
                    server.start()
            if time.monotonic() > deadline:
                raise StallError(f"no {description} within {timeout_seconds:g} s, at {time.ctime()}")
            time.sleep(poll_seconds)

    def wait_for_health(self) -> None:
        if self.store_kind == "replicas":
            self.wait_until(
                lambda: not any(status.problems for status in read_member_statuses(self.store_url).values()),
                "healthy replicas",
                poll_seconds=0.2,
            )

    def wait_for_commits(self) -> float:
        """Return the seconds until each client has a receipt in each run, for an attempt after this call."""
        start_time = time.time()

        def has_receipts() -> bool:
            self.read_new_events()
            keys = itertools.product((client.name for client in self.clients), range(len(self.runs)))
            receipts = map(self._last_receipts.get, keys)
            return all(item and self._attempt_times[item["attempt_id"]] > start_time for item in receipts)

        self.wait_until(has_receipts, "receipts")
        return time.time() - start_time

    def wait_for_rounds(self) -> None:
        """Wait until a client sees a new version in each stream of each run."""

        def get_numbers() -> dict[tuple[int, str], int]:
            numbers = dict.fromkeys(itertools.product(range(len(self.runs)), ("shard", "phone")), 0)
            for event in self.read_new_events():
                if event["kind"] == "version" and event["run"] < len(self.runs):
                    key = event["run"], event["stream"]
                    numbers[key] = max(numbers[key], event["number"])
            return numbers

        old_numbers = get_numbers()
        self.wait_until(
            lambda: all(old_numbers[key] < value for key, value in get_numbers().items()), "rounds", 0.2
        )

    def read_new_events(self) -> list[Event]:
        """Return all events so far."""
        for client in self.clients:
            path = client.log_path.with_suffix(".jsonl")
            events, self._offsets[client.name] = read_events(path, self._offsets[client.name])
            self.events += events
            for event in events:
                if event["kind"] == "attempt":
                    self._attempt_times[event["attempt_id"]] = event["time"]
                elif event["kind"] == "receipt" and event["is_new"]:
                    self._last_receipts[client.name, event["run"]] = event
        return self.events

    def find_leader(self) -> ServerProcess:
        """Return the leader at the time of the last receipt."""
        self.read_new_events()
        url = max(self._last_receipts.values(), key=lambda event: event["time"])["leader"]
        return self.aggregators[int(url.rpartition(":")[2]) - _FIRST_AGGREGATOR_PORT]

    def seal_runs(self) -> None:
        """Let one aggregator claim the remaining updates."""
        self.aggregators[0].start()

        def is_sealed(run: RunDirectory) -> bool:
            with contextlib.suppress(StoreUnavailableError), run.open_ledger() as ledger:
                if (state := ledger.read_status().state) is RunState.OPEN:
                    ledger.set_run_state(RunState.DRAINING)
                return state in (RunState.SEALED, RunState.HALTED)
            return False

        self.wait_until(lambda: sum(map(is_sealed, self.runs)) == len(self.runs), "sealed runs", 1.0)

    def check_run(self, *, has_lost_versions: bool = False) -> None:
        """Kill all servers, seal the runs, kill them again, and compare the record with the stores."""
        self.kill_all()
        self.start_stores()
        check_record(self.read_new_events(), self.violations)
        self.seal_runs()
        self.kill_all()
        self.start_stores()
        for index, run in enumerate(self.runs):
            with run.open_ledger() as ledger:
                check_ledger(select_run_events(self.events, index), ledger, self.violations)
            status, output = self.run_command("verify", run.path)
            failures = re.findall("^FAILED +(.*)", output, re.MULTILINE)
            if (status, failures) != (
                (1, [Check.OBJECTS_INTACT.value, Check.VERSION_CHAIN.value]) if has_lost_versions else (0, [])
            ):
                self.violations["failed_command"].append(f"verify: {status}: {output}")

    def _define_command(self, name: str, port: int, *arguments: Any) -> ServerProcess:
        return ServerProcess(
            self.directory / f"{name}.log", port, self._run_splittune, list(map(str, arguments))
        )

    def _create_store(self) -> str:
        if self.store_kind == "directory":
            self.disks = [self.enter_context(LoopDisk(self.directory / "disk"))]
            return f"file:{self.disks[0].path / 'store'}"
        if self.store_kind != "replicas":
            is_s3 = self.store_kind == "s3"
            server = self.enter_context(S3Server() if is_s3 else PostgresqlServer())
            self.stores = [StoreService(server)]
            return server.create_url() if is_s3 else server.create_database()
        secret, secret_path = secrets.token_hex(32), self.directory / "secret"
        secret_path.write_text(secret)
        addresses = [f"{_HOST}:{_FIRST_REPLICA_PORT + index}" for index in range(MEMBER_COUNT)]
        for index, address in enumerate(addresses):
            self.disks.append(self.enter_context(LoopDisk(self.directory / f"disk{index}")))
            options = ["--state-dir", self.state_directories[index], "--secret-file", secret_path]
            options += ["--host", address, "--peers", *(peer for peer in addresses if peer != address)]
            self.stores.append(
                self._define_command(f"replica{index}", _FIRST_REPLICA_PORT + index, "store", *options)
            )
        return build_store_url(list(map(parse_address, addresses)), secret)
