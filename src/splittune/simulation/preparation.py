"""The settings that a simulation derives from its data and its machine."""

import math
import random
from typing import NamedTuple

from splittune.config.loading import Settings, build_settings
from splittune.config.simulation import DEFAULT_SHARD_COUNT
from splittune.errors import ConfigurationError, DataError
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.phone.data.batches import tokenize_messages
from splittune.processes import raise_open_file_limit, select_thread_count
from splittune.simulation.corpus import Corpus
from splittune.simulation.population import Population
from splittune.training.progress import RunProgress
from splittune.training.round_plan import plan_rounds

MAX_COMPUTING_STEPS_PER_PHONE = 2
"""One on the phone, and one on its shard."""
GRADIENT_PASS_FRACTION = 0.5
"""The time of a step's gradient pass and commit, over that of all its computation."""
GRADIENT_CORE_FRACTION = 0.75
MIN_COLUMNS_PER_STEP_THREAD = 160
MIN_DIVIDED_TOKEN_COUNT = 256
CORES_PER_SHARD = 4
PHONES_PER_SHARD = 32
"""Active phones. Like `CORES_PER_SHARD`, it applies to steps below `MIN_DIVIDED_TOKEN_COUNT`."""
THREAD_UTILIZATION = 0.6
SHARD_CORE_HEADROOM = 1.5
MAX_NARROW_HIDDEN_SIZE = 1024
"""A wider model is too large for further shards, each with its own copy."""
MAX_MEASURED_PHONE_COUNT = 1000
MAX_MEASURED_MESSAGE_COUNT = 20_000
"""The tokens of more messages are extrapolated from a sample of the phones and their messages."""
EVALUATED_TOKEN_FRACTION = 0.0035
"""Of the trained tokens. An evaluated token costs about five times the bytes of a trained one."""
BASE_FILE_DESCRIPTOR_COUNT = 128
FILE_DESCRIPTORS_PER_ACTIVE_PHONE = 3


class EpochSize(NamedTuple):
    """Of all phones."""

    token_count: int
    mean_step_token_count: float


def measure_epoch(population: Population, spec: ModelSpec, settings: Settings) -> EpochSize:
    tokenizer = load_tokenizer(spec)
    random_source = random.Random(0)
    message_counts = list(map(population.count_messages, range(population.phone_count)))
    measured_phone_count = population.phone_count
    if sum(message_counts) > MAX_MEASURED_MESSAGE_COUNT:
        measured_phone_count = min(measured_phone_count, MAX_MEASURED_PHONE_COUNT)
    phone_indexes = random_source.sample(range(population.phone_count), measured_phone_count)
    message_count = sum(message_counts[index] for index in phone_indexes)
    sampled_fraction = min(1.0, MAX_MEASURED_MESSAGE_COUNT / message_count)
    token_counts = []
    for messages in map(population.get_messages, phone_indexes):
        sampled = random_source.sample(messages, math.ceil(sampled_fraction * len(messages)))
        samples = tokenize_messages(sampled, tokenizer, spec, settings.samples)
        token_counts.append(sum(len(sample) - 1 for sample in samples) * len(messages) // len(sampled))
    step_count = sum(math.ceil(count / settings.samples.batch_token_count) for count in token_counts)
    if step_count == 0:
        raise DataError("the training data has no usable samples: no message has a token")
    mean_step_token_count = sum(token_counts) / step_count
    if (privacy := settings.training.differential_privacy).is_enabled:
        max_token_count = math.ceil(privacy.max_phone_token_count / settings.training.epochs)
        token_counts = [min(count, max_token_count) for count in token_counts]
    return EpochSize(sum(token_counts) * sum(message_counts) // message_count, mean_step_token_count)


def plan_training(settings: Settings, population: Population, epoch: EpochSize) -> Settings:
    """Fill in the training settings that follow from the data and the fleet."""
    fleet = settings.fleet
    training = settings.training
    values: dict[str, object] = {
        "training.active_phone_limit": min(fleet.active_phones, population.phone_count)
    }
    if training.pace_phones is None and fleet.arrivals != "steered":
        values["training.pace_phones"] = False
    # No training text is set aside: only held-out users evaluate.
    values["phone.role"] = "train"
    if training.planned_token_count is None and settings.cluster.estimate_planned_tokens:
        values["training.planned_token_count"] = epoch.token_count * training.epochs
    return build_settings(values, settings)


def select_evaluating_users(held_out: Corpus, settings: Settings, epoch: EpochSize) -> Corpus:
    phone_count = settings.cluster.evaluating_phones
    if phone_count is None:
        budget_token_count = EVALUATED_TOKEN_FRACTION * epoch.token_count * settings.training.epochs
        phone_token_count = (settings.evaluation.interval_count + 1) * settings.evaluation_token_count
        phone_count = int(budget_token_count / phone_token_count)
        if min(phone_count, len(held_out)) < settings.evaluation.min_group_size:
            return {}
    users = random.Random(0).sample(sorted(held_out), len(held_out))
    return {user: held_out[user] for user in users[:phone_count]}


def require_file_descriptors(active_phone_count: int) -> None:
    """Child processes inherit the limit. A shard that reaches it can neither accept nor commit."""
    required_count = BASE_FILE_DESCRIPTOR_COUNT + FILE_DESCRIPTORS_PER_ACTIVE_PHONE * active_phone_count
    if (limit := raise_open_file_limit()) < required_count:
        raise ConfigurationError(
            f"the limit on open files is {limit}, and {active_phone_count} active phones need "
            f"{required_count}; raise it with `ulimit -n`, or lower --active-phones"
        )


def divide_cores(
    settings: Settings, epoch: EpochSize, hidden_size: int, core_count: int
) -> dict[str, object]:
    """Return the settings with which shards and phones share this machine's cores.

    A step computes in one process at a time, so the steps in flight, not the processes, divide the cores.
    """
    training = settings.training
    shard_count = settings.cluster.shards or DEFAULT_SHARD_COUNT
    max_thread_count = hidden_size // MIN_COLUMNS_PER_STEP_THREAD
    if hidden_size <= MAX_NARROW_HIDDEN_SIZE and epoch.mean_step_token_count < MIN_DIVIDED_TOKEN_COUNT:
        max_thread_count = 1
        # The time of such steps is mostly Python's, which limits a shard to one core.
        useful_count = min(core_count // CORES_PER_SHARD, training.active_phone_limit // PHONES_PER_SHARD)
        shard_count = settings.cluster.shards or max(shard_count, useful_count)
    plan = plan_rounds(training, RunProgress(reported_token_count=training.epochs * epoch.token_count))
    # Each shard runs at least one gradient pass.
    pass_count = max(shard_count, plan.max_computing_token_count / epoch.mean_step_token_count)
    step_count = min(
        pass_count / GRADIENT_PASS_FRACTION,
        max(shard_count, plan.max_admitted_token_count / epoch.mean_step_token_count),
        training.active_phone_limit * min(settings.phone.pipeline_depth, MAX_COMPUTING_STEPS_PER_PHONE),
    )
    thread_count = settings.compute.threads_per_step or max(
        1, min(max_thread_count, math.ceil(core_count / step_count))
    )
    # The run's rate is the tokens in gradient passes over a pass's duration, so those get further cores.
    part_count = settings.compute.threads_per_step or select_thread_count(
        hidden_size, max(thread_count, GRADIENT_CORE_FRACTION * core_count // pass_count)
    )
    # A step's further threads are idle for much of its time, so more steps compute than the cores could hold.
    slot_count = math.ceil(core_count / (1 + THREAD_UTILIZATION * (thread_count - 1)))
    # Shards differ in load, so each may take more than an equal share.
    worker_count = min(slot_count, math.ceil(SHARD_CORE_HEADROOM * slot_count / shard_count))
    values: dict[str, object] = {
        "cluster.shards": shard_count,
        "compute.threads_per_step": thread_count,
        "fleet.compute_slots": settings.fleet.compute_slots or slot_count,
    }
    if settings.compute.device == "cpu":
        values["shard.worker_count"] = settings.shard.worker_count or worker_count
        values["shard.gradient_part_count"] = settings.shard.gradient_part_count or part_count
    return values
