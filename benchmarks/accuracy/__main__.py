"""Compare real `splittune simulate` runs under fleet conditions with centralized PEFT training.

    python -m benchmarks.accuracy --corpus corpora/forum --case centralized none default --results runs.jsonl

Each corpus is a directory with `train.jsonl` and `held_out.jsonl`. Every run that `--results` lacks is
appended to it as a JSON line, and its tables are printed. Stock PEFT measures the exported adapters.
"""

import argparse
import itertools
from pathlib import Path

from benchmarks.accuracy.cases import CASE_NAMES, Job, append_record, read_records, run_job
from benchmarks.accuracy.tables import format_tables
from splittune.config.model import ModelSettings

PUBLISHED_SEEDS = [201, 202, 203]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True)
    parser.add_argument("--corpus", type=Path, nargs="+", default=[])
    parser.add_argument("--case", choices=CASE_NAMES, nargs="+", default=CASE_NAMES)
    parser.add_argument("--seed", type=int, nargs="+", default=PUBLISHED_SEEDS)
    parser.add_argument("--model", default=ModelSettings().name)
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="any setting; centralized runs read only centralized.learning-rate and centralized.round-tokens",
    )
    parser.add_argument("--keep-runs", type=Path, metavar="DIRECTORY", help="keep the run directories here")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    assignments = dict(assignment.split("=", 1) for assignment in arguments.set)
    for corpus, seed, case in itertools.product(arguments.corpus, arguments.seed, arguments.case):
        overrides = {
            name: value
            for name, value in assignments.items()
            if name.startswith("centralized.") == (case == "centralized")
        }
        job = Job(model=arguments.model, corpus=corpus, case=case, seed=seed, overrides=overrides)
        if not job.is_recorded(arguments.results):
            append_record(arguments.results, job.key | run_job(job, arguments.keep_runs))
    print(format_tables(read_records(arguments.results)))


if __name__ == "__main__":
    main()
