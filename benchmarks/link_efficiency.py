"""One phone's run time against its bound: the larger of its compute time and its bytes over the link rate.

    python -m benchmarks.link_efficiency --corpus messages.jsonl --links 4g 3g --depths 2 3 4

The phone computes on one core. The shard has one single-threaded worker for each step in flight, and its time
counts against the phone. Both directions can transmit at once. Each line of output is a JSON object.
"""

import argparse
import itertools
import json
from pathlib import Path

from benchmarks.measured_run import UNLIMITED_IN_FLIGHT, build_equal_phones, load_messages, measure_run
from splittune.config.phone import PhoneSettings
from splittune.report.summary import Summary
from splittune.simulation.link import LINK_PROFILES, LinkProfile


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--codec", default="calibrated")
    parser.add_argument("--messages", type=int, default=400)
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--links", nargs="+", choices=LINK_PROFILES, default=["4g", "3g"])
    parser.add_argument("--depths", nargs="+", type=int, default=[PhoneSettings().pipeline_depth])
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def compute_transfer_seconds(summary: Summary, profile: LinkProfile) -> float:
    return 8e-6 * max(
        summary.uplink_bytes / profile.uplink_megabits_per_second,
        summary.downlink_bytes / profile.downlink_megabits_per_second,
    )


def main() -> None:
    arguments = parse_arguments()
    training, held_out = load_messages(arguments.corpus)
    phones = build_equal_phones(training, 1, arguments.messages)
    for _, link, depth in itertools.product(range(arguments.repeats), arguments.links, arguments.depths):
        overrides = UNLIMITED_IN_FLIGHT | {
            "model.name": arguments.model,
            "codec.name": arguments.codec,
            "training.epochs": arguments.epochs,
            "compute.threads_per_step": 1,
            "cluster.shards": 1,
            "shard.worker_count": depth,
            "phone.pipeline_depth": depth,
            "fleet.compute_slots": 1,
            "fleet.link": link,
        }
        summary = measure_run(phones, held_out, None, overrides).summary
        transfer_seconds = compute_transfer_seconds(summary, LINK_PROFILES[link])
        result = {
            "link": link,
            "depth": depth,
            "steps": summary.acknowledged_step_count,
            "run_seconds": round(summary.training_seconds, 1),
            "compute_seconds": round(summary.phone_compute_seconds, 1),
            "transfer_seconds": round(transfer_seconds, 1),
            "ratio": round(
                summary.training_seconds / max(summary.phone_compute_seconds, transfer_seconds), 2
            ),
        }
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
