"""One machine's part of the benchmark. All machines have the same layout file and the run's directory.

    python -m benchmarks.scale.peak.machine LAYOUT.json MACHINE_INDEX ACTION [ARGUMENT ...]

The order is `start` on the store, `initialize` on one machine, and `start` on the other roles. Then come any
of `check-in`, faults and `start-spares`, and at last `export` on the phones. `rehearsal` does that locally.
"""

import argparse
import asyncio
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from benchmarks.scale.loaded_shard import retry_until_available
from benchmarks.scale.peak import check_ins
from benchmarks.scale.peak.enrolment import enrol_phones
from benchmarks.scale.timeline import load_timeline
from splittune.commitlog import read_tip
from splittune.processes import raise_open_file_limit
from splittune.protocol.aggregation import decode_address
from splittune.run.directory import RunDirectory

STORE_PORT = 5440
AGGREGATOR_PORT = 7000
METRICS_PORT = 9400
FIRST_SHARD_PORT = 8000
SETTINGS = """
seed = 201
samples = { batch_token_count = %d }
compute = { precision = "float32", threads_per_step = 1 }
store = { reference_url = "%s" }
shard = { worker_count = 1, queued_phone_limit = %d }
fleet = { mean_messages_per_phone = %d, arrivals = "unsteered" }
"""


class Host(msgspec.Struct):
    name: str
    zone: int
    role: Literal["store", "aggregator", "shard", "phones", "check-ins"]
    count: int = 1
    """Of shards, of training phones, or of processes with stand-ins."""
    spare_count: int = 0
    """Shards that start after a zone's loss, as an autoscaler's would."""

    def list_shard_urls(self) -> list[str]:
        return [f"https://{self.name}:{FIRST_SHARD_PORT + index}" for index in range(self.count)]


class Layout(msgspec.Struct, kw_only=True):
    hosts: list[Host]
    run_directory: str
    model: str
    data: str
    store_secret: str
    enrolled_phone_count: int
    mean_message_count: int = 500
    batch_token_count: int = 1024
    reference_url: str = ""
    is_rehearsal: bool = False
    """Whether hosts share a machine. If not, servers listen on all addresses, and each shard is pinned."""

    @property
    def training_phone_count(self) -> int:
        return sum(host.count for host in self.list_hosts("phones"))

    def list_hosts(self, role: str) -> list[Host]:
        return [host for host in self.hosts if host.role == role]


class Machine:
    def __init__(self, layout: Layout, index: int, state_directory: Path, output_directory: Path) -> None:
        self._layout = layout
        self._index = index
        self._host = layout.hosts[index]
        self._listen_host = self._host.name if layout.is_rehearsal else "0.0.0.0"
        self._run = RunDirectory(Path(layout.run_directory))
        self._state = state_directory
        self._output = output_directory
        self._config = state_directory / "load.toml"
        for directory in (state_directory, output_directory):
            directory.mkdir(parents=True, exist_ok=True)
        counts = (layout.training_phone_count, layout.mean_message_count)
        self._config.write_text(SETTINGS % (layout.batch_token_count, layout.reference_url, *counts))

    def start_programs(self) -> None:
        layout, host = self._layout, self._host
        peers = layout.list_hosts(host.role)
        state = ["--state-dir", self._state / host.role]
        metrics = ["--metrics", f"{self._listen_host}:{METRICS_PORT}"]
        if host.role == "store":
            (self._state / "secret").write_text(layout.store_secret)
            addresses = {peer.name: f"{peer.name}:{STORE_PORT + 10 * peer.zone}" for peer in peers}
            options = ["--host", addresses.pop(host.name), "--peers", *addresses.values(), *state, *metrics]
            self._start_command("store", "store", "--secret-file", self._state / "secret", *options)
        elif host.role == "aggregator":
            options = [
                "--address",
                f"{host.name}:{AGGREGATOR_PORT}",
                "--listen",
                self._listen_host,
                *state,
                *metrics,
            ]
            self._start_command("aggregator", "aggregator", self._run.path, *options)
        elif host.role == "shard":
            self._start_shards(range(host.count))
        elif host.role == "phones":
            self._start_command(
                *("fleet", "fleet", self._run.phone_path, "--data", layout.data, "--link", "mixed", *state),
                *("--config", self._config, "--part", f"{peers.index(host)}/{len(peers)}"),
                *("--phones", layout.training_phone_count, "--active-phones", host.count),
            )

    def start_spares(self) -> None:
        self._start_shards(range(self._host.count, self._host.count + self._host.spare_count))

    def initialize_run(self) -> None:
        """Call it on a machine of the store."""
        layout = self._layout
        urls = [url for host in layout.list_hosts("shard") for url in host.list_shard_urls()]
        options = ["--model", layout.model, "--epochs", 5, "--config", self._config, "--shard-url", *urls]
        options += ["--host", *(host.name for host in layout.list_hosts("shard"))]
        store_url = (self._state / "store" / "url").read_text().strip()
        subprocess.run(build_command("init", self._run.path, "--store", store_url, *options), check=True)
        enrol_phones(self._run, layout.enrolled_phone_count)

    def run_check_ins(self, *arguments: float) -> None:
        """Takes the first phone index, the count of check-ins, and the `Burst`'s three times."""
        first_index, count, start_time, seconds, end_time = arguments
        indices = range(int(first_index), int(first_index + count))
        hosts = self._layout.list_hosts("check-ins")
        digests = check_ins.read_version_digests(self._run)
        processes = []
        for part in range(self._host.count):
            burst = check_ins.Burst(
                phone_indices=indices[hosts.index(self._host) :: len(hosts)][part :: self._host.count],
                start_time=start_time,
                seconds=seconds,
                end_time=end_time,
            )
            path = self._output / f"check-ins-{indices.start}-{part}.jsonl"
            processes.append(
                multiprocessing.Process(
                    target=check_ins.run_stand_ins, args=(self._run, digests, burst, path)
                )
            )
            processes[-1].start()
        for process in processes:
            process.join()
            assert process.exitcode == 0

    def wait_for_load(self) -> None:
        """Return once there are as many saved steps as training phones."""
        with self._run.open_ledger() as ledger:
            while retry_until_available(ledger.read_status).update_count < self._layout.training_phone_count:
                time.sleep(1)

    def find_leader_zone(self) -> int:
        async def read_address() -> str:
            stores = self._run.ledger_access.open_stores()
            try:
                return (await read_tip(stores)).address
            finally:
                await stores.close()

        url = decode_address(asyncio.run(read_address())).url
        return next(host.zone for host in self._layout.hosts if f"//{host.name}:" in url)

    def export_record(self) -> None:
        """Verify this machine's histories against the whole ledger, and save their steps as arrays."""
        timeline = load_timeline([self._state / "phones"])
        tables = {"steps": timeline.steps, "sessions": timeline.sessions, "open_waits": timeline.open_waits}
        columns = {f"{key}.{name}": column for key, table in tables.items() for name, column in table.items()}
        np.savez_compressed(self._output / "timeline.npz", shard_ids=timeline.shard_ids, **columns)
        (self._output / "totals.json").write_bytes(msgspec.json.encode(dict(timeline.totals)))
        with (self._output / "verify.txt").open("w") as file:
            command = build_command("verify", self._run.path, "--histories", self._state / "phones")
            subprocess.run(command, stdout=file, check=True)

    def _start_shards(self, indices: range) -> None:
        host = self._host
        for index in indices:
            name = f"{host.zone}-{self._index}-{index}"
            process = self._start_command(
                *(name, "shard", self._run.path, "--url", f"https://{host.name}:{FIRST_SHARD_PORT + index}"),
                *("--id", name, "--state-dir", self._state / name, "--config", self._config),
                *("--listen", self._listen_host),
            )
            if not self._layout.is_rehearsal:
                # One core remains for the network.
                cores = sorted(os.sched_getaffinity(0))[:-1]
                os.sched_setaffinity(process.pid, [cores[index % len(cores)]])

    def _start_command(self, log_name: str, *arguments: object) -> subprocess.Popen:
        """Linux shares the processors among sessions, so hundreds of phones cannot starve a server."""
        with (self._output / f"{log_name}.log").open("ab") as log:
            return subprocess.Popen(build_command(*arguments), stdout=log, stderr=log, start_new_session=True)


def build_command(*arguments: object) -> list[str]:
    return [sys.executable, "-m", "splittune", *map(str, arguments)]


def main() -> None:
    actions = {
        "start": Machine.start_programs,
        "start-spares": Machine.start_spares,
        "initialize": Machine.initialize_run,
        "check-in": Machine.run_check_ins,
        "wait-for-load": Machine.wait_for_load,
        "leader-zone": lambda machine: print(machine.find_leader_zone()),
        "export": Machine.export_record,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("layout", type=Path)
    parser.add_argument("index", type=int)
    parser.add_argument("action", choices=actions)
    parser.add_argument("numbers", type=float, nargs="*")
    parser.add_argument("--state-dir", type=Path, required=True)
    parser.add_argument("--output-dir", type=Path, required=True)
    arguments = parser.parse_args()
    raise_open_file_limit()
    layout = msgspec.json.decode(arguments.layout.read_bytes(), type=Layout)
    machine = Machine(layout, arguments.index, arguments.state_dir, arguments.output_dir)
    actions[arguments.action](machine, *arguments.numbers)


if __name__ == "__main__":
    main()
