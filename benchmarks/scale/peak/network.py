"""Zones as network namespaces on one bridge, with delay and partitions.

It needs root, and Debian's iproute2, nftables, vde-switch and vde-wirefilter. Call `enter_namespaces` first,
so that every device and process ends with the program.
"""

import subprocess
import time
from pathlib import Path

ZONE_COUNT = 3
PHONE_ZONE = ZONE_COUNT
"""Phones are outside the zones. Their own links add their delay."""


def get_address(zone: int, host_index: int) -> str:
    return f"10.200.{zone}.{host_index + 1}"


def run_commands(*commands: str, zone: int | None = None) -> None:
    for command in commands:
        subprocess.run([*([] if zone is None else build_prefix(zone)), *command.split()], check=True)


def build_prefix(zone: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/zone{zone}"]


def create_zones(directory: Path, addresses: dict[str, int], round_trip_milliseconds: float) -> None:
    """`addresses` has each address's zone. Each zone's link has a quarter of the round trip each way."""
    Path("/run/netns").mkdir(exist_ok=True)
    run_commands("mount -t tmpfs none /run/netns", "ip link add core up type bridge")
    for zone in range(ZONE_COUNT + 1):
        run_commands(
            f"ip netns add zone{zone}",
            f"ip link add link{zone} type veth peer eth0 netns zone{zone}",
            f"ip link set link{zone} up master core",
        )
        run_commands("ip link set lo up", "ip link set eth0 up", zone=zone)
        if zone != PHONE_ZONE and round_trip_milliseconds:
            _delay_link(directory, zone, round_trip_milliseconds / 4)
    for address, zone in addresses.items():
        run_commands(f"ip address add {address}/16 dev eth0", zone=zone)


def cut_zone(zone: int) -> None:
    """Drop the zone's packets silently."""
    rules = "table ip cut { chain input { type filter hook input priority 0; iifname eth0 drop; }; }"
    subprocess.run([*build_prefix(zone), "nft", "-f", "-"], input=rules, text=True, check=True)
    for other in set(range(ZONE_COUNT + 1)) - {zone}:
        other_rules = rules.replace("iifname eth0", f"ip saddr {get_address(zone, 0)}/24")
        subprocess.run([*build_prefix(other), "nft", "-f", "-"], input=other_rules, text=True, check=True)


def heal_zones() -> None:
    for zone in range(ZONE_COUNT + 1):
        run_commands("nft flush ruleset", zone=zone)


def _delay_link(directory: Path, zone: int, milliseconds: float) -> None:
    run_commands(
        f"ip link add edge{zone} up type bridge",
        *(f"ip tuntap add {side}{zone} mode tap" for side in ("inner", "outer")),
        f"ip link set inner{zone} up txqueuelen 10000 master edge{zone}",
        f"ip link set outer{zone} up txqueuelen 10000 master core",
        f"ip link set link{zone} master edge{zone}",
    )
    socket_path = directory / f"switch{zone}"
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL}
    subprocess.run(f"vde_switch --daemon --hub --tap inner{zone} --sock {socket_path}".split(), **options)
    while not (socket_path / "ctl").exists():
        time.sleep(0.05)
    command = f"sleep infinity | wirefilter -v {socket_path}:tap://outer{zone} -d {milliseconds}"
    subprocess.Popen(command, shell=True, **options)
