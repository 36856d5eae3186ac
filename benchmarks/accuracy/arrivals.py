"""The order in which an emulated fleet's steps are admitted."""

import collections
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

SESSIONS_PER_PLAN = 16
MAX_SESSION_STEP_COUNT = 8
"""Both describe the bursts in which a shard serves a steered phone."""
PIPELINED_STEP_COUNT = 4


@dataclass(frozen=True)
class Step:
    phone_index: int
    batch_index: int
    epoch_index: int
    ends_session: bool = False


def plan_phone_steps(
    batch_counts: Sequence[int], epoch_count: int, random_generator: random.Random
) -> list[list[Step]]:
    """Return each phone's steps, with the phones in the order of their first arrival."""
    plans = []
    for phone_index, batch_count in enumerate(batch_counts):
        batch_indices = random_generator.sample(range(batch_count), batch_count)
        plans.append(
            [Step(phone_index, index, epoch) for epoch in range(epoch_count) for index in batch_indices]
        )
    random_generator.shuffle(plans)
    return [steps for steps in plans if steps]


def order_steered(plans: list[list[Step]], active_count: int, random_generator: random.Random) -> list[Step]:
    """Each phone comes for short sessions that are spread evenly over the run."""
    step_interval = active_count / PIPELINED_STEP_COUNT / sum(map(len, plans))
    positions: dict[Step, float] = {}
    for steps in plans:
        session_length = min(max(len(steps) // SESSIONS_PER_PLAN, 1), MAX_SESSION_STEP_COUNT)
        interval = min(step_interval, 1 / len(steps))
        offset = random_generator.random()
        for start in range(0, len(steps), session_length):
            session = steps[start : start + session_length]
            session[-1] = replace(session[-1], ends_session=True)
            first_position = start / len(steps) + offset * len(session) * (1 / len(steps) - interval)
            for index, step in enumerate(session):
                positions[step] = first_position + (index + offset) * interval
    return sorted(positions, key=positions.__getitem__)


def order_unsteered(plans: list[list[Step]], active_count: int, _: random.Random) -> list[Step]:
    """Each phone comes once and stays until it is done. The active ones take turns."""
    waiting = collections.deque(map(collections.deque, plans))
    active = collections.deque(waiting.popleft() for _ in range(min(active_count, len(plans))))
    ordered = []
    while active:
        steps = active.popleft()
        step = steps.popleft()
        ordered.append(replace(step, ends_session=not steps))
        if steps or waiting:
            active.append(steps or waiting.popleft())
    return ordered


def order_shuffled(plans: list[list[Step]], _: int, random_generator: random.Random) -> list[Step]:
    """Each epoch visits all batches in random order, which no real fleet can improve on."""
    steps = [replace(step, ends_session=True) for plan in plans for step in plan]
    return sorted(steps, key=lambda step: step.epoch_index + random_generator.random())


ORDERS = {"steered": order_steered, "unsteered": order_unsteered, "shuffled": order_shuffled}
