"""Records a rehearsal with real partitions in the directory that its argument names. Needs root."""

import sys
from pathlib import Path

from benchmarks.promises.deployment import ROLES, Deployment, Fault
from benchmarks.promises.isolated_machine import IsolatedMachine
from benchmarks.promises.rehearsal import reserve_addresses, run_rehearsal
from benchmarks.promises.store_faults.isolation import enter_namespaces
from tests.tiny_models import create_tiny_model

EPISODES = [
    [Fault("partition", ("shard1",), other_side=("aggregator", "store"))],
    [Fault("partition", ("primary",), other_side=("shard",))],
    [Fault("snapshot", ROLES, 0, 0)],
]

if __name__ == "__main__":
    enter_namespaces()
    directory = Path(sys.argv[1])
    with reserve_addresses() as addresses:
        deployment = Deployment(
            seed=0,
            model=str(create_tiny_model("gpt2", directory / "model")),
            addresses=addresses,
            episodes=EPISODES,
            slot_count=8,
            in_flight_token_count=2000,
            round_token_count=512,
        )
        run_rehearsal(directory, deployment, IsolatedMachine)
