"""The machines of a promise check, its settings, and its seeded schedule of faults.

python -m benchmarks.promises.deployment --seed 1 --model NAME --store HOST HOST HOST --shard HOST... \\
    --aggregator HOST... --phones HOST... > deployment.json
"""

import argparse
import random
from collections.abc import Iterator, Sequence

import msgspec

ROLES = ("store", "shard", "aggregator", "phones")
DEFAULT_PORTS = {"store": 5440, "shard": 8443, "aggregator": 9100}
EPOCH_COUNT = 4
MAX_REFERENCE_AGE = 3
BATCH_TOKEN_COUNT = 256


class Fault(msgspec.Struct, frozen=True):
    kind: str
    """A case of `Machine._inject_fault`, or one that the machines' operator injects from outside:
    `power_loss`, `partition` or `one_way_partition`."""
    targets: tuple[str, ...]
    """Machines or roles. `primary` is the aggregator that leads when the episode starts."""
    start_seconds: float = 0
    end_seconds: float = 14
    other_side: tuple[str, ...] = ()
    """Of a partition. By default, all other machines."""


class RunPlan(msgspec.Struct, frozen=True):
    name: str
    """Of its directory."""
    locale: str = "en-US"
    """Of its messages. Its audience is that language."""
    options: tuple[str, ...] = ()
    """Of `init`."""
    predecessor: str = ""
    """It is created with `--after`, once that run is sealed."""
    start_fraction: float = 0
    """This and the next are fractions of the schedule of faults."""
    end_fraction: float = 1
    token_count: int = 0
    """If set, it is finished once it has trained on this many tokens, and not at `end_fraction`."""


RUN_PLANS = (
    RunPlan("run"),
    RunPlan("portuguese", "pt-BR", ("--rank", "8"), end_fraction=0.5),
    RunPlan("german", "de", start_fraction=0.15),
    RunPlan("portuguese-next", "pt-BR", predecessor="portuguese"),
)


class Deployment(msgspec.Struct, frozen=True, kw_only=True):
    seed: int
    model: str
    addresses: dict[str, str]
    """HOST:PORT by machine. A machine's name is its role and an index. The operator uses `phones0`."""
    episodes: list[list[Fault]]
    runs: tuple[RunPlan, ...] = RUN_PLANS[:1]
    """With more than one, two of three slots have apps, whose messages have several locales."""
    has_local_store: bool = False
    """The store is a directory on the disk of `store0`, which runs no program."""
    episode_seconds: float = 22
    warm_up_seconds: float = 10
    slot_count: int = 32
    """Phones that each of the phones' machines runs at once."""
    in_flight_token_count: int = 6000
    round_token_count: int = 2048
    keyframe_bytes_per_second: int = 240_000

    def list_machines(self, *targets: str) -> list[str]:
        return [name for name in self.addresses if {name, get_role(name)} & set(targets)]

    def get_episode_start(self, index: int) -> float:
        return self.warm_up_seconds + index * self.episode_seconds

    def get_schedule_seconds(self) -> float:
        return self.get_episode_start(len(self.episodes))

    def format_settings(self) -> str:
        """The limits are far below their defaults, so that a small fleet reaches them."""
        values = {
            "seed": self.seed,
            "model.lora_rank": 4,
            "samples.batch_token_count": BATCH_TOKEN_COUNT,
            "training.epochs": EPOCH_COUNT,
            "training.planned_token_count": 10**7,
            "training.round_token_count": self.round_token_count,
            "training.in_flight_token_count": self.in_flight_token_count,
            "shard.keyframe_bytes_per_second": self.keyframe_bytes_per_second,
            "shard.max_reference_age": MAX_REFERENCE_AGE,
            "shard.audit_fraction": 0.1,
            "phone.max_wait_seconds": 20,
            "compute.threads_per_step": 1,
        }
        return "".join(f"{name} = {value}\n" for name, value in values.items())


def get_role(machine: str) -> str:
    return machine.rstrip("0123456789")


def plan_episodes(seed: int, machines: Sequence[str]) -> list[list[Fault]]:
    """At most one store member's disk is replaced in an episode, and it returns early enough to catch up."""
    generator = random.Random(seed)

    def draw(*roles: str) -> tuple[str, ...]:
        return tuple(
            generator.choice([name for name in machines if get_role(name) == role]) for role in roles
        )

    primary = ("primary",)
    first, second, third = ((name,) for name in generator.sample([f"store{index}" for index in range(3)], 3))
    episodes = [
        [Fault("kill", draw("shard"))],
        [Fault("pause", draw("shard"))],
        [Fault("partition", draw("shard"))],
        [Fault("partition", draw("shard"), other_side=("aggregator",))],
        [Fault("kill", primary)],
        [Fault("pause", primary)],
        [Fault("kill", first)],
        [Fault("pause", second)],
        [Fault("old_disk", primary + draw("store", "shard"), 0, 2)],
        [Fault("empty_disk", primary + draw("store", "shard"), 0, 2)],
        [Fault("old_disk", ("aggregator0",)), Fault("empty_disk", ("aggregator1",))],
        [
            Fault("kill", first, 0, 6),
            Fault("kill", primary + second, 4, 11),
            Fault("old_disk", third, 4, 6),
        ],
        [Fault("pause", first + second, 0, 9)],
        [Fault("pause", primary + first + draw("shard")), Fault("old_disk", second, 8, 9)],
        [Fault("old_disk", draw("phones"), 0, 1), Fault("kill", draw("shard", "aggregator"), 0, 5)],
        [Fault("empty_disk", third + draw("phones"), 0, 1), Fault("kill", primary + first, 3, 8)],
        [
            Fault("pause", draw("phones")),
            Fault("empty_disk", draw("shard"), 0, 1),
            Fault("rotate-key", (), 1, 1),
        ],
        [Fault("power_loss", ("store", "shard", "aggregator"), 0, 3)],
        [Fault("pause-run", (), 0, 10), Fault("kill", primary, 2, 5)],
        [Fault("revoke-phone", (), 0, 0), Fault("drain-shard", draw("shard"), 1, 20)],
        [Fault("kill", ("aggregator",))],
        [Fault("pause", ("aggregator",)), Fault("kill", first, 3, 8)],
        [
            Fault("kill", third, 0, 7),
            Fault("live_old_disk", second, 5, 9),
            Fault("kill", primary + first, 5.2, 9),
        ],
    ]
    # Faults from outside name machines. They hit the three members in turn.
    power_losses = [
        [Fault("power_loss", ("store0", *draw("phones")), 0, 3)],
        [Fault("power_loss", ("store1", *draw("shard", "aggregator")), 0, 3)],
        [Fault("power_loss", ("store2", *draw("phones")), 0, 3)],
    ]
    partitions = [
        [Fault("partition", ("store0", *draw("shard", "aggregator")))],
        [
            Fault("partition", ("store1",), other_side=("store0", "store2")),
            Fault("kill", draw("shard"), 3, 6),
        ],
        [Fault("one_way_partition", ("store2", *draw("phones")))],
    ]
    # Each sequence hits both aggregators, and so the one that leads.
    aggregator_faults = [
        [[Fault(kind, (name,), other_side=other_side)] for name in ("aggregator0", "aggregator1")]
        for kind, other_side in (("pause", ()), ("partition", ("shard",)), ("partition", ("store",)))
    ]
    sequences = [power_losses, partitions, *aggregator_faults, *([episode] for episode in episodes)]
    generator.shuffle(sequences)
    for index in (len(sequences) // 2, 0):
        sequences.insert(index, [[Fault("snapshot", ROLES, 0, 0)]])
    return [episode for sequence in sequences for episode in sequence]


def remove_store_faults(episodes: list[list[Fault]]) -> list[list[Fault]]:
    """A local store is the only copy, so it only loses power together with all servers."""

    def list_faults(episode: list[Fault]) -> Iterator[Fault]:
        for fault in episode:
            targets = tuple(name for name in fault.targets if name == "store" or get_role(name) != "store")
            if (targets or not fault.targets) and "store" not in map(get_role, fault.other_side):
                yield msgspec.structs.replace(fault, targets=targets)

    return [faults for episode in episodes if (faults := list(list_faults(episode)))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--model", required=True)
    for role in ROLES:
        parser.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    arguments = parser.parse_args()
    addresses = {
        f"{role}{index}": f"{host}:{DEFAULT_PORTS.get(role, 0)}"
        for role in ROLES
        for index, host in enumerate(getattr(arguments, role))
    }
    episodes = plan_episodes(arguments.seed, list(addresses))
    deployment = Deployment(
        seed=arguments.seed, model=arguments.model, addresses=addresses, episodes=episodes, runs=RUN_PLANS
    )
    print(msgspec.json.encode(deployment).decode())


if __name__ == "__main__":
    main()
