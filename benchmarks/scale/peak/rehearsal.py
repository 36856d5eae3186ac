"""Run the benchmark on one machine, with each zone in a network namespace. It needs root.

    python -m benchmarks.scale.peak.rehearsal DIRECTORY --model MODEL --data FILE --events burst destroy

Each event follows a quiet period. `partition` and `destroy` hit the leader's zone.
"""

import argparse
import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import psutil

from benchmarks.promises.store_faults.isolation import enter_namespaces
from benchmarks.scale.peak import network
from benchmarks.scale.peak.machine import Host, Layout
from benchmarks.scale.peak.summary import summarize_peak

BURST_LEAD_SECONDS = 15
SPARE_DELAY_SECONDS = 10


class Rehearsal:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._directory = directory = arguments.directory.resolve()
        roles = [("store", 1), ("aggregator", 1), *[("shard", 1)] * arguments.shards_per_zone]
        hosts = [
            Host(network.get_address(zone, index), zone, role, count, spare_count=1 - index % 2)
            for zone in range(network.ZONE_COUNT)
            for index, (role, count) in enumerate(roles)
        ]
        for index, (role, count) in enumerate(
            [("phones", arguments.phones), ("check-ins", arguments.clients)]
        ):
            hosts.append(
                Host(network.get_address(network.PHONE_ZONE, index), network.PHONE_ZONE, role, count)
            )
        self._layout = Layout(
            hosts=hosts,
            run_directory=str(directory / "run"),
            model=str(arguments.model.resolve()),
            data=str(arguments.data.resolve()),
            store_secret=secrets.token_hex(32),
            enrolled_phone_count=arguments.enrolled_phones,
            mean_message_count=arguments.messages,
            is_rehearsal=True,
        )
        directory.mkdir(parents=True)
        (directory / "layout.json").write_bytes(msgspec.json.encode(self._layout))
        network.create_zones(directory, {host.name: host.zone for host in hosts}, arguments.milliseconds)
        self._check_in_count = 0

    def run_events(self) -> dict[str, float]:
        """Return the time of each event."""
        self._run_action("store", "start")
        while not (self._directory / "state" / "0" / "store" / "url").exists():
            time.sleep(0.1)
        self._run_action("store", "initialize", zones={0})
        self._run_action("aggregator", "start")
        for role in ("shard", "phones"):
            self._run_action(role, "start")
        self._run_action("phones", "wait-for-load")
        times = {}
        for index, event in enumerate(self._arguments.events):
            time.sleep(self._arguments.seconds - BURST_LEAD_SECONDS * (event == "burst"))
            times[f"{event}:{index}"] = getattr(self, f"_run_{event}")()
        times["end"] = time.time()
        self._kill_zone(network.PHONE_ZONE)
        self._run_action("phones", "export")
        return times

    def _run_quiet(self) -> float:
        return time.time()

    def _run_burst(self) -> float:
        start_time, seconds = time.time() + BURST_LEAD_SECONDS, self._arguments.seconds
        count = round(self._arguments.check_ins_per_second * seconds)
        times = (start_time, seconds, start_time + seconds + 10)
        self._run_action("check-ins", "check-in", self._check_in_count, count, *times)
        self._check_in_count += count
        return start_time

    def _run_partition(self, destroys_zone: bool = False) -> float:
        zone = int(self._run_action("phones", "leader-zone"))
        fault_time = time.time()
        network.cut_zone(zone)
        if destroys_zone:
            self._kill_zone(zone)
        time.sleep(SPARE_DELAY_SECONDS)
        self._run_action("shard", "start-spares", zones=set(range(network.ZONE_COUNT)) - {zone})
        time.sleep(max(fault_time + self._arguments.fault_seconds - time.time(), 0))
        if not destroys_zone:
            network.heal_zones()
        return fault_time

    def _run_destroy(self) -> float:
        return self._run_partition(destroys_zone=True)

    def _kill_zone(self, zone: int) -> None:
        """This program has its own process namespace, so it sees only the processes that it started."""
        inode = Path(f"/run/netns/zone{zone}").stat().st_ino
        for process_id in psutil.pids():
            with contextlib.suppress(OSError):
                if Path(f"/proc/{process_id}/ns/net").stat().st_ino == inode:
                    os.kill(process_id, signal.SIGKILL)
        for index, host in enumerate(self._layout.hosts):
            if host.zone == zone != network.PHONE_ZONE:
                shutil.rmtree(self._directory / "state" / str(index), ignore_errors=True)

    def _run_action(self, role: str, *arguments: object, zones: set[int] | None = None) -> str:
        processes = [
            subprocess.Popen(
                [
                    *network.build_prefix(host.zone),
                    *(sys.executable, "-m", "benchmarks.scale.peak.machine", self._directory / "layout.json"),
                    *map(str, (index, *arguments)),
                    *("--state-dir", self._directory / "state" / str(index)),
                    *("--output-dir", self._directory / "records" / str(index)),
                ],
                stdout=subprocess.PIPE,
                text=True,
            )
            for index, host in enumerate(self._layout.hosts)
            if host.role == role and (zones is None or host.zone in zones)
        ]
        output = "".join(process.communicate()[0] for process in processes)
        assert not any(process.returncode for process in processes), f"{arguments[0]} has failed on {role}"
        return output


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument(
        "--events", nargs="+", choices=["quiet", "burst", "partition", "destroy"], required=True
    )
    parser.add_argument("--milliseconds", type=float, default=0, help="round trip between two zones")
    parser.add_argument("--shards-per-zone", type=int, default=2)
    parser.add_argument("--phones", type=int, default=200, help="that train")
    parser.add_argument("--messages", type=int, default=500, help="of a phone, on average")
    parser.add_argument("--enrolled-phones", type=int, default=100_000)
    parser.add_argument("--check-ins-per-second", type=float, default=100)
    parser.add_argument("--clients", type=int, default=2, help="processes of stand-ins")
    parser.add_argument("--seconds", type=float, default=30, help="of a quiet period, and of a burst")
    parser.add_argument("--fault-seconds", type=float, default=75)
    arguments = parser.parse_args()
    enter_namespaces()
    records = arguments.directory / "records"
    event_times = Rehearsal(arguments).run_events()
    (records / "events.json").write_text(json.dumps(event_times))
    print(json.dumps(summarize_peak(records, event_times, arguments.seconds)))


if __name__ == "__main__":
    main()
