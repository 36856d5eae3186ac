"""Print how busy a fleet keeps its shards: python -m experiments.fleet_scheduling [FIELD=VALUE ...]"""

import collections
import dataclasses
import statistics
import sys

from tests.shard.admission.fleet_simulation import FleetSimulation, FleetWorkload

INTERVAL_SECONDS = 20


def main() -> None:
    types = {field.name: field.type for field in dataclasses.fields(FleetWorkload)}
    values = dict(argument.split("=") for argument in sys.argv[1:])
    workload = FleetWorkload(**{name: types[name](value) for name, value in values.items()})
    run = FleetSimulation(workload)
    receipts, duration = run.receipts, run.duration_seconds
    first_times = sorted(phone.first_receipt_time for phone in run.phones[: workload.active_phone_count])
    last_counts = collections.Counter(phone_id for _, phone_id in receipts[-len(receipts) // 10 :]).values()
    print(
        f"{values}: {duration:.0f} s, limit {sum(run.busy_seconds.values()) / workload.shard_count:.0f};",
        f"90% of the tokens at {receipts[len(receipts) * 9 // 10][0]:.0f},",
        f"99% at {receipts[len(receipts) * 99 // 100][0]:.0f};",
        f"80% of the first receipts at {first_times[len(first_times) * 8 // 10]:.0f};",
        f"wait p99 {statistics.quantiles([seconds for _, seconds in run.waits], n=100)[-1]:.1f},",
        f"max {max(seconds for _, seconds in run.waits):.1f};",
        f"effective phones of the last tenth {sum(last_counts) ** 2 / sum(n**2 for n in last_counts):.0f};",
        {str(code): round(count / len(receipts), 3) for code, count in run.refusal_counts.items()},
    )
    starts = range(0, int(duration), INTERVAL_SECONDS)
    print("  busy %:", *(round(100 * run.compute_busy_fraction(t, t + INTERVAL_SECONDS)) for t in starts))


if __name__ == "__main__":
    main()
