"""Scales a measurement to the planned fleet (journal/planning.md)."""

import math
from dataclasses import dataclass

from splittune.config.loading import Settings
from splittune.model.spec import ModelSpec
from splittune.planning.measurement import Measurement
from splittune.planning.workload import Workload
from splittune.simulation.link import LINK_PROFILES
from splittune.training.progress import RunProgress
from splittune.training.round_plan import plan_rounds
from splittune.training.traffic_plan import create_traffic_planner

STEPS_PER_ADAPTER_FRAME = 2.75
"""Measured for phones of 500 full samples, with no version lag (journal/traffic-by-run-size.md)."""
SHARD_UTILIZATION = 0.6
"""The share of their time in which a real run's shards computed (journal/where-the-time-goes.md)."""
LEDGER_BYTES_PER_STEP = 330
"""The log's rows of a shard update and a phone update, and the step's entry in its phone's history."""
LEDGER_BYTES_PER_ROUND = 4600
"""The log's other records for each round of the shard stream, measured in a run of 1,600 rounds."""
DAY_SECONDS = 86_400
LINK_BYTES_PER_SECOND = LINK_PROFILES["4g"].uplink_megabits_per_second * 1e6 / 8


@dataclass(frozen=True, kw_only=True)
class ServerOptions:
    shard_core_count: int
    night_hours: float
    shard_count: int | None = None
    """Default: enough for `night_count`."""
    night_count: int | None = None
    """Default: the fewest that the phones' epochs allow. It has no effect with `shard_count`."""


@dataclass(frozen=True, kw_only=True)
class Estimate:
    """The fields that start with `phone_` and end with a unit are means of one phone, for the whole run."""

    phone_count: int
    token_count: int
    """Of all phones over all epochs, as is `measured_token_count`."""
    measured_token_count: int
    phone_download_bytes: int
    phone_training_bytes: int
    phone_cpu_minutes: float
    shard_core_hours: float
    shard_count: int
    night_count: int
    reference_bytes: int
    """Once every phone has trained one epoch, and none has finished."""
    store_bytes: int
    """One copy, without the references."""


def estimate_run(
    workload: Workload, measurement: Measurement, spec: ModelSpec, settings: Settings, servers: ServerOptions
) -> Estimate:
    epoch_count = settings.training.epochs
    phone_factor = epoch_count * workload.phone_token_count / measurement.token_count
    fleet_factor = phone_factor * workload.phone_count
    token_count = round(fleet_factor * measurement.token_count)
    progress = RunProgress(reported_token_count=token_count)
    step_fraction = create_traffic_planner(settings, spec)(progress).phone_step_fraction
    rounds = plan_rounds(settings.training, progress, math.inf, math.inf, step_fraction)
    # A phone's steps share an adapter gradient and a sync if the rounds are large enough.
    summed_step_count = rounds.max_summed_token_count / settings.samples.batch_token_count
    frame_step_count = max(1, min(STEPS_PER_ADAPTER_FRAME, summed_step_count, workload.phone_step_count))
    frame_count = step_fraction * epoch_count * workload.phone_step_count / frame_step_count
    core_hours = fleet_factor * measurement.shard_cpu_seconds / 3600
    training_bytes = phone_factor * measurement.step_bytes + frame_count * measurement.adapter_frame_bytes
    phone_seconds = phone_factor * measurement.phone_cpu_seconds
    # A phone computes and transfers at the same time.
    phone_hours = max(phone_seconds, training_bytes / LINK_BYTES_PER_SECOND) / 3600
    min_night_count = max(count_min_nights(settings), math.ceil(phone_hours / servers.night_hours))
    shard_count, night_count = plan_shards(core_hours, min_night_count, servers)
    step_count = workload.phone_count * epoch_count * workload.phone_step_count
    round_count = min(token_count / rounds.shard_round_token_count, step_count)
    log_bytes = LEDGER_BYTES_PER_STEP * step_count + LEDGER_BYTES_PER_ROUND * round_count
    return Estimate(
        phone_count=workload.phone_count,
        token_count=token_count,
        measured_token_count=measurement.token_count,
        phone_download_bytes=measurement.download_bytes,
        phone_training_bytes=round(training_bytes),
        phone_cpu_minutes=phone_seconds / 60,
        shard_core_hours=core_hours,
        shard_count=shard_count,
        night_count=night_count,
        reference_bytes=round(
            fleet_factor * (measurement.reference_bytes + workload.page_factor * measurement.page_bytes)
        ),
        store_bytes=round(measurement.store_bytes + log_bytes),
    )


def count_min_nights(settings: Settings) -> int:
    interval_night_count = math.ceil(settings.phone.epoch_interval_seconds / DAY_SECONDS)
    return 1 + (settings.training.epochs - 1) * interval_night_count


def plan_shards(core_hours: float, min_night_count: int, servers: ServerOptions) -> tuple[int, int]:
    """Return the number of shards, and the nights that they need."""
    shard_night_count = core_hours / (SHARD_UTILIZATION * servers.shard_core_count * servers.night_hours)
    night_count = max(servers.night_count or 0, min_night_count)
    shard_count = servers.shard_count or math.ceil(shard_night_count / night_count)
    return shard_count, max(min_night_count, math.ceil(shard_night_count / shard_count))
