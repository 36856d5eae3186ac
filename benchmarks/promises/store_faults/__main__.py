"""Inject faults into real store and aggregator processes under load, and check what the clients saw.

    python -m benchmarks.promises.store_faults DIRECTORY --store replicas --faults 500 --seed 1
    python -m benchmarks.promises.store_faults DIRECTORY --store s3 --scenarios 'loss-*' control backups

It needs root, `nft` and loop devices, and runs in its own namespaces. The seed determines the faults, but
not the processes' timing. Each scenario gets a new deployment, keeps its logs and records in DIRECTORY,
and prints one JSON object. The exit status is 1 on a violation.
"""

import argparse
import sys
from pathlib import Path

from benchmarks.promises.store_faults.isolation import enter_namespaces


def main() -> None:
    enter_namespaces()

    from benchmarks.promises.store_faults.deployment import STORE_KINDS, Deployment
    from benchmarks.promises.store_faults.scenarios import run_scenario, select_scenarios

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--store", choices=STORE_KINDS, default="replicas")
    parser.add_argument(
        "--scenarios",
        nargs="+",
        default=["random"],
        metavar="PATTERN",
        help="random, sequences, sequence-NAME, loss-KIND-SURVIVOR, control, restoration, backups, offline,\n"
        "recovery-KIND-FAULT, returning-store, merging-store, removals,\n"
        "packs-missed, packs-restore, packs-recover",
    )
    parser.add_argument("--faults", type=int, default=500, help="of the scenario `random`")
    parser.add_argument("--runs", type=int, default=2, help="that train at once in the deployment")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--small-limits", action="store_true", help="snapshot, pack and archive every few seconds"
    )
    arguments = parser.parse_args()
    scenarios = select_scenarios(arguments.scenarios, arguments.store, arguments.faults)
    if not scenarios:
        parser.error(
            f"--scenarios {' '.join(arguments.scenarios)} matches none for --store {arguments.store}"
        )
    results = []
    for name, scenario in scenarios.items():
        directory = arguments.directory.resolve() / name
        deployment = Deployment(
            directory, arguments.store, run_count=arguments.runs, has_small_limits=arguments.small_limits
        )
        results.append(run_scenario(scenario, deployment, arguments.seed))
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
