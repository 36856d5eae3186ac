"""Runs a whole promise check on one machine.

python -m benchmarks.promises.rehearsal DIRECTORY --model MODEL_DIRECTORY --seed 1 --isolated
python -m benchmarks.promises.rehearsal CONTROL --model MODEL_DIRECTORY --seed 1 --control-of RECORDS
python -m benchmarks.promises.check RECORDS --control CONTROL/records --self-test

RECORDS is DIRECTORY/records.
"""

import argparse
import contextlib
import secrets
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.promises.deployment import (
    ROLES,
    RUN_PLANS,
    Deployment,
    Fault,
    RunPlan,
    plan_episodes,
    remove_store_faults,
)
from benchmarks.promises.isolated_machine import IsolatedMachine
from benchmarks.promises.machine import LEDGER_MACHINE, OPERATOR_MACHINE, Machine
from benchmarks.promises.record import read_record
from benchmarks.promises.store_faults.isolation import enter_namespaces
from splittune.simulation.replicated_store import reserve_port_range

MACHINE_COUNTS = {"store": 3, "shard": 2, "aggregator": 2, "phones": 1}
MACHINES = [f"{role}{index}" for role, count in MACHINE_COUNTS.items() for index in range(count)]
LOCAL_FAULT_KINDS = {"power_loss": "kill", "partition": "pause", "one_way_partition": "pause"}
COOL_DOWN_FACTOR = 1.05


@contextlib.contextmanager
def reserve_addresses() -> Iterator[dict[str, str]]:
    """Give each machine two consecutive ports."""
    with contextlib.ExitStack() as stack:
        first_port = reserve_port_range(stack, 2 * len(MACHINES))
        yield {name: f"127.0.0.1:{first_port + 2 * index}" for index, name in enumerate(MACHINES)}


def run_rehearsal(directory: Path, deployment: Deployment, machine_type: type[Machine] = Machine) -> None:
    shared_directory = directory / "shared"
    shared_directory.mkdir(parents=True)
    (shared_directory / "deployment.json").write_bytes(msgspec.json.encode(deployment))
    (shared_directory / "store-secret").write_text(secrets.token_hex(32))
    shutil.copy(Path(deployment.model, "tokenizer.json"), shared_directory)
    machines_by_name = {
        name: machine_type(shared_directory, directory / "disks", directory / "records", name)
        for name in deployment.addresses
    }

    def run_action(action: Callable[[Machine], None], *targets: str) -> None:
        machines = [machines_by_name[name] for name in deployment.list_machines(*targets)]
        with ThreadPoolExecutor(len(machines)) as executor:
            list(executor.map(action, machines))

    try:
        run_action(Machine.start_program, "store")
        run_action(Machine.share_store_url, "store0")
        run_action(Machine.initialize_run, OPERATOR_MACHINE)
        run_action(Machine.start_program, *ROLES)
        run_action(Machine.wait_for_load, "phones")
        with ThreadPoolExecutor(1) as executor:
            operation = executor.submit(run_action, Machine.operate_runs, OPERATOR_MACHINE)
            run_action(Machine.inject_faults, *ROLES)
            operation.result()
        run_action(Machine.finish_runs, OPERATOR_MACHINE)
        run_action(Machine.record_state, *ROLES)
        run_action(Machine.record_ledger, LEDGER_MACHINE)
        if len(deployment.runs) > 1:
            run_action(Machine.record_adapters, OPERATOR_MACHINE)
        run_action(Machine.kill_program, *ROLES)
        if not deployment.episodes:
            return
        run_action(Machine.restore_snapshot, "store")
        run_action(Machine.start_program, "store", "aggregator")
        run_action(Machine.start_shard_and_wait, "shard")
        run_action(Machine.start_program, "phones")
        run_action(Machine.wait_for_exit, "phones")
        run_action(Machine.record_restored_ledger, LEDGER_MACHINE)
    finally:
        run_action(Machine.kill_program, *ROLES)


def plan_control_runs(records_directory: Path) -> tuple[RunPlan, ...]:
    """Return runs that end with about as many tokens as those of the record."""
    return tuple(
        msgspec.structs.replace(
            plan, token_count=round(run.list_rounds("shard")[-1]["total_token_count"] / COOL_DOWN_FACTOR)
        )
        for plan, run in read_record(records_directory).index_runs().items()
    )


def replace_external_faults(episodes: list[list[Fault]]) -> list[list[Fault]]:
    return [
        [
            msgspec.structs.replace(fault, kind=LOCAL_FAULT_KINDS.get(fault.kind, fault.kind))
            for fault in faults
        ]
        for faults in episodes
    ]


def plan_deployment(arguments: argparse.Namespace, addresses: dict[str, str]) -> Deployment:
    episodes = plan_episodes(arguments.seed, MACHINES)
    if arguments.store == "local":
        episodes = remove_store_faults(episodes)
        del addresses["store1"], addresses["store2"]
    if not arguments.isolated:
        episodes = replace_external_faults(episodes)
    return Deployment(
        seed=arguments.seed,
        model=arguments.model,
        addresses=addresses,
        episodes=[] if arguments.control_of else episodes,
        runs=plan_control_runs(arguments.control_of) if arguments.control_of else RUN_PLANS,
        has_local_store=arguments.store == "local",
        slot_count=arguments.slots,
        in_flight_token_count=3000,
        round_token_count=1024,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--model", required=True, help="a directory with a checkpoint and tokenizer.json")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--slots", type=int, default=12, help="phones that run at once")
    parser.add_argument("--store", choices=("replicated", "local"), default="replicated")
    parser.add_argument(
        "--isolated",
        action="store_true",
        help="needs root. Without it, a power loss becomes a kill, and a partition a pause",
    )
    parser.add_argument(
        "--control-of",
        type=Path,
        metavar="RECORDS",
        help="train on as many tokens as that record, without faults",
    )
    arguments = parser.parse_args()
    if arguments.isolated:
        enter_namespaces()
    with reserve_addresses() as addresses:
        run_rehearsal(
            arguments.directory,
            plan_deployment(arguments, addresses),
            IsolatedMachine if arguments.isolated else Machine,
        )


if __name__ == "__main__":
    main()
