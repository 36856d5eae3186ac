"""Runs a whole promise check on one machine, where a power loss becomes a kill and a partition a pause.

python -m benchmarks.promises.rehearsal DIRECTORY --model MODEL_DIRECTORY --seed 1
python -m benchmarks.promises.check DIRECTORY/records --self-test
"""

import argparse
import contextlib
import secrets
import shutil
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.promises.deployment import ROLES, Deployment, plan_episodes
from benchmarks.promises.machine import LEDGER_MACHINE, OPERATOR_MACHINE, Machine

MACHINE_COUNTS = {"store": 3, "shard": 2, "aggregator": 2, "phones": 1}
MACHINES = [f"{role}{index}" for role, count in MACHINE_COUNTS.items() for index in range(count)]
LOCAL_FAULT_KINDS = {"power_loss": "kill", "partition": "pause", "one_way_partition": "pause"}


def find_free_addresses() -> dict[str, str]:
    """Give each machine two consecutive ports, below the range that Linux assigns to connections."""
    while True:
        first_port = 12_000 + secrets.randbelow(7000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first_port, first_port + 2 * len(MACHINES)):
                stack.enter_context(socket.create_server(("", port)))
            return {name: f"127.0.0.1:{first_port + 2 * index}" for index, name in enumerate(MACHINES)}


def run_rehearsal(directory: Path, deployment: Deployment) -> None:
    shared_directory = directory / "shared"
    shared_directory.mkdir(parents=True)
    (shared_directory / "deployment.json").write_bytes(msgspec.json.encode(deployment))
    (shared_directory / "store-secret").write_text(secrets.token_hex(32))
    shutil.copy(Path(deployment.model, "tokenizer.json"), shared_directory)

    def run_action(action: Callable[[Machine], None], *targets: str) -> None:
        machines = [
            Machine(shared_directory, directory / "disks", directory / "records", name)
            for name in deployment.list_machines(*targets)
        ]
        with ThreadPoolExecutor(len(machines)) as executor:
            list(executor.map(action, machines))

    try:
        run_action(Machine.start_program, "store")
        run_action(Machine.share_store_url, "store0")
        run_action(Machine.initialize_run, OPERATOR_MACHINE)
        run_action(Machine.start_program, *ROLES)
        run_action(Machine.wait_for_load, "phones")
        run_action(Machine.inject_faults, *ROLES)
        run_action(Machine.finish_run, OPERATOR_MACHINE)
        run_action(Machine.record_state, *ROLES)
        run_action(Machine.record_ledger, LEDGER_MACHINE)
        run_action(Machine.kill_program, *ROLES)
        run_action(Machine.restore_snapshot, "store")
        run_action(Machine.start_program, "store", "aggregator")
        run_action(Machine.start_shard_and_wait, "shard")
        run_action(Machine.start_program, "phones")
        run_action(Machine.wait_for_exit, "phones")
        run_action(Machine.record_restored_ledger, LEDGER_MACHINE)
    finally:
        run_action(Machine.kill_program, *ROLES)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--model", required=True, help="a directory with a checkpoint and tokenizer.json")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--slots", type=int, default=12, help="phones that run at once")
    arguments = parser.parse_args()
    episodes = [
        [
            msgspec.structs.replace(fault, kind=LOCAL_FAULT_KINDS.get(fault.kind, fault.kind))
            for fault in faults
        ]
        for faults in plan_episodes(arguments.seed, MACHINES)
    ]
    deployment = Deployment(
        seed=arguments.seed,
        model=arguments.model,
        addresses=find_free_addresses(),
        episodes=episodes,
        slot_count=arguments.slots,
        in_flight_token_count=3000,
        round_token_count=1024,
    )
    run_rehearsal(arguments.directory, deployment)


if __name__ == "__main__":
    main()
