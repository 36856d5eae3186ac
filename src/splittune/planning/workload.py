"""The size of a planned fleet, and the few phones that represent it in a measurement."""

import bisect
import itertools
import math
import statistics
from collections.abc import Collection
from dataclasses import dataclass

from splittune.config.loading import Settings
from splittune.config.simulation import FleetSettings
from splittune.model.spec import ModelSpec
from splittune.simulation.corpus import Corpus
from splittune.simulation.population import Population
from splittune.simulation.preparation import measure_epoch

MAX_GENERATED_PHONE_COUNT = 10_000
"""The mean size of this many log-normal phones is within about 1% of that of any larger fleet."""
MIN_MEASURED_PHONE_COUNT = 4
MAX_MEASURED_PHONE_COUNT = 32
MAX_PAGED_TOKEN_COUNT = 10_000
"""A phone's dictionary pages are merged, so they grow no larger than unmerged pages of this many tokens."""


@dataclass(frozen=True, kw_only=True)
class Workload:
    phone_count: int
    phone_token_count: float
    """The mean of one phone in one epoch, as is `phone_step_count`."""
    phone_step_count: float
    page_factor: float = 1.0
    """The dictionary pages' bytes for each token of the fleet, over those of `measured_phones`."""
    measured_phones: dict[str, list[str]]


def build_workload(
    corpus: Corpus, spec: ModelSpec, settings: Settings, measured_token_count: int
) -> Workload:
    """Each phone is like a user of `corpus`, unless `fleet.mean_messages_per_phone` sets the sizes."""
    phone_count = settings.fleet.phones or len(corpus)
    fleet = FleetSettings()
    if mean_count := settings.fleet.mean_messages_per_phone:
        generated_count = min(phone_count, MAX_GENERATED_PHONE_COUNT)
        fleet = FleetSettings(phones=generated_count, mean_messages_per_phone=mean_count)
    population = Population(corpus, fleet)
    epoch = measure_epoch(population, spec, settings)
    message_counts = list(map(population.count_messages, population.phone_indexes))
    messages_per_token = sum(message_counts) / epoch.token_count
    selected = select_measured_phones(message_counts, measured_token_count * messages_per_token)

    def compute_paged_fraction(counts: Collection[int]) -> float:
        return sum(min(count, MAX_PAGED_TOKEN_COUNT * messages_per_token) for count in counts) / sum(counts)

    return Workload(
        phone_count=phone_count,
        phone_token_count=epoch.token_count / population.phone_count,
        phone_step_count=epoch.token_count / epoch.mean_step_token_count / population.phone_count,
        page_factor=compute_paged_fraction(message_counts) / compute_paged_fraction(selected.values()),
        measured_phones={
            str(index): population.get_messages(index)[:count] for index, count in selected.items()
        },
    )


def select_measured_phones(message_counts: list[int], message_budget: float) -> dict[int, int]:
    """Return the messages to keep of some phones, by phone index. Their sum is about `message_budget`.

    The phones are evenly spaced quantiles of size. One that is truncated to a fraction of its messages is
    selected in inverse proportion, so each size has the same share of the measured text as of the fleet's.
    """
    max_count = math.ceil(message_budget / MIN_MEASURED_PHONE_COUNT)
    indexes = sorted(range(len(message_counts)), key=message_counts.__getitem__)
    weights = [max(message_counts[index], max_count) for index in indexes]
    kept_counts = [min(message_counts[index], max_count) for index in indexes]
    phone_count = min(
        round(message_budget / statistics.fmean(kept_counts, weights)), MAX_MEASURED_PHONE_COUNT
    )
    phone_count = max(phone_count, 1)
    bounds = list(itertools.accumulate(weights))
    positions = (
        bisect.bisect(bounds, (part + 0.5) / phone_count * bounds[-1]) for part in range(phone_count)
    )
    return {indexes[position]: kept_counts[position] for position in positions}
