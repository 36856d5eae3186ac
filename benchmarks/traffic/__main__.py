"""Compare the traffic and accuracy of codecs, in the runs of `benchmarks.accuracy`.

    python -m benchmarks.traffic --corpus corpora/forum --codec none calibrated int8 --results runs.jsonl

Every run that `--results` lacks is appended to it as a JSON line, and its tables are printed. The results
file of `benchmarks.accuracy` gives tables too.
"""

import argparse
import itertools
import json
import tempfile
from pathlib import Path

from benchmarks.accuracy.__main__ import PUBLISHED_SEEDS
from benchmarks.accuracy.cases import Job, read_records, run_job
from benchmarks.rivals.configurations import RIVALS
from benchmarks.rivals.registration import register_rivals
from benchmarks.traffic.tables import format_tables
from splittune.config.codec import CODEC_NAMES
from splittune.config.model import ModelSettings

RIVAL_SETTINGS = {"codec.error_bound": "1", "shard.audit_fraction": "0"}
"""A rival has no error bound, so the shard's audit must not refuse it."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True)
    parser.add_argument("--corpus", type=Path, nargs="+", default=[])
    parser.add_argument("--codec", choices=[*CODEC_NAMES, *RIVALS], nargs="+", default=["none", "calibrated"])
    parser.add_argument("--seed", type=int, nargs="+", default=PUBLISHED_SEEDS)
    parser.add_argument("--model", default=ModelSettings().name)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any setting")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    assignments = dict(assignment.split("=", 1) for assignment in arguments.set)
    with tempfile.TemporaryDirectory() as plugin_directory:
        register_rivals(Path(plugin_directory))
        for corpus, seed, codec in itertools.product(arguments.corpus, arguments.seed, arguments.codec):
            overrides = assignments | {"codec.name": codec} | (RIVAL_SETTINGS if codec in RIVALS else {})
            job = Job(model=arguments.model, corpus=corpus, case="default", seed=seed, overrides=overrides)
            key = job.key | {"overrides": assignments, "codec": codec}
            if not any(key.items() <= record.items() for record in read_records(arguments.results)):
                record = key | run_job(job, None)
                with arguments.results.open("a") as file:
                    file.write(json.dumps(record) + "\n")
    print(format_tables(read_records(arguments.results)))


if __name__ == "__main__":
    main()
