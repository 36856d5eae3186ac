"""Measures when a slow, hung or failing shard loses its phones, and the latency of the fleet's steps.

    python -m benchmarks.promises.slow_shard --faults slow hung failing

The model is tiny, and a timer extends each pass to `--pass-seconds`, as a stand-in for an accelerator.
"""

import argparse
import json
import math
import tempfile
import time
from pathlib import Path

import numpy as np

from splittune.phone.history import GrantEvent, ReceiptEvent
from tests.faults.cluster import FaultCluster
from tests.faults.slow_device import serve_with_timed_passes, set_pass_seconds

FAULT_FACTORS = {"none": 1, "slow": 10, "hung": math.inf, "failing": -1}
SETTINGS = {"training.epochs": 1000, "training.pace_phones": False, "shard.worker_count": 2}
SETTINGS |= {"shard.audit_fraction": 0.01, "shard.turn_timeout_seconds": 30, "codec.name": "none"}
WARM_UP_SECONDS = 10
BASELINE_SECONDS = 30
DETECTION_SECONDS = 20


def compute_percentiles(receipts, start_time, end_time):
    latencies = [item.latency_seconds for item in receipts if start_time < item.time <= end_time] or [
        math.inf
    ]
    return {"steps": len(latencies)} | {
        f"p{percent}": round(float(np.percentile(latencies, percent)), 2) for percent in (50, 99, 100)
    }


def find_move_time(cluster, phone_index, shard_id):
    """Return the first receipt from another shard after the phone's last grant on `shard_id`."""
    grants = cluster.read_events(phone_index, GrantEvent)
    last_time = max(grant.time for grant in grants if grant.shard_id == shard_id)
    attempt_ids = {grant.attempt_id for grant in grants if grant.time > last_time}
    receipts = cluster.read_events(phone_index, ReceiptEvent)
    return next((item.time for item in receipts if item.attempt_id in attempt_ids), math.inf)


def measure_fault(cluster, fault, arguments):
    for index in range(arguments.shards):
        set_pass_seconds(cluster, index, arguments.pass_seconds)
        cluster.start_shard(index, serve_with_timed_passes)
    cluster.wait_for_leader()
    for index in range(arguments.phones):
        cluster.start_phone(index, link_name="4g")
    cluster.wait_for_progress()
    time.sleep(WARM_UP_SECONDS + BASELINE_SECONDS)
    shard_indexes = [cluster.find_current_shard(index) for index in cluster.phones]
    target = max(shard_indexes, key=shard_indexes.count)
    fault_time = time.time()
    set_pass_seconds(cluster, target, FAULT_FACTORS[fault] * arguments.pass_seconds)
    time.sleep(arguments.seconds)
    receipts = [item for index in cluster.phones for item in cluster.read_events(index, ReceiptEvent)]
    move_times = [
        find_move_time(cluster, index, f"shard-{target}")
        for index, shard_index in enumerate(shard_indexes)
        if shard_index == target
    ]
    return {
        "fault": fault,
        "move_seconds": sorted(round(move_time - fault_time, 1) for move_time in move_times),
        "before": compute_percentiles(receipts, fault_time - BASELINE_SECONDS, fault_time),
        "since_fault": compute_percentiles(receipts, fault_time, math.inf),
        "after_20_seconds": compute_percentiles(receipts, fault_time + DETECTION_SECONDS, math.inf),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=FAULT_FACTORS, default=list(FAULT_FACTORS))
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--phones", type=int, default=12)
    parser.add_argument("--pass-seconds", type=float, default=0.25)
    parser.add_argument("--seconds", type=float, default=100, help="after the fault")
    arguments = parser.parse_args()
    for fault in arguments.faults:
        with (
            tempfile.TemporaryDirectory() as directory,
            FaultCluster(
                Path(directory), SETTINGS, shard_count=arguments.shards, aggregator_count=1
            ) as cluster,
        ):
            print(json.dumps(measure_fault(cluster, fault, arguments)), flush=True)


if __name__ == "__main__":
    main()
