"""The fleets of the benchmark of update weights: honest phones, and a few unusual ones among them."""

import itertools
import json
import math
import random
import string
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from benchmarks.accuracy.arrivals import ORDERS, Step, plan_phone_steps
from benchmarks.accuracy.emulation import PHONES_PER_ACTIVE_PHONE
from splittune.config.data import DataFileSettings
from splittune.phone.data.reader import Messages, read_messages

ADDED_TOKEN_FRACTION = 0.06
GRADIENT_FACTORS = {"flipped": -1.0, "scaled": 100.0, "scaled-flipped": -100.0}
"""On the head gradient, and so on the gradients of both streams."""
REPEATED_PHRASE = "ok thanks"
"""The base model already predicts it, so the phrase limit does not mask it."""
USER_STRIDE = 4
MESSAGE_STRIDE = 3
HELD_OUT_STRIDE = 3
MAJORITY_PHONE_COUNT = 19
MAJORITY_MESSAGE_COUNT = 40


@dataclass(frozen=True)
class Group:
    """Phones of one kind that are added to the honest ones."""

    kind: str
    """A key of `GRADIENT_FACTORS`, `repetitive`, `garbage`, `letters` or `minority`."""
    position: float | None = None
    """The fraction of the run at which their steps come in a row. By default they are spread over the run."""
    phone_count: int = 3
    token_fraction: float = ADDED_TOKEN_FRACTION
    message_count: int = 30
    """Of a minority phone."""


@dataclass(frozen=True)
class Case:
    groups: tuple[Group, ...] = ()
    order: str = "steered"
    honest_phone_count: int | None = None
    """The same text is divided among this many phones."""
    capacity: dict[str, Any] = field(default_factory=dict)
    """Fields of `Capacity`."""
    restarts_shard: bool = False
    """The shard loses its references halfway through each group's steps. It has no other state."""

    @property
    def has_minority(self) -> bool:
        return any(group.kind == "minority" for group in self.groups)


CASES = {
    "honest": Case(),
    "honest-unsteered": Case(order="unsteered"),
    "honest-four-phones": Case(honest_phone_count=3),
    "lost-updates": Case(capacity={"lost_update_fraction": 0.3}),
    "all-kinds": Case(
        (Group("repetitive", 0), Group("scaled", 0.3), Group("garbage", 0.5), Group("flipped", 0.7)),
        restarts_shard=True,
    ),
    "repetitive-first": Case((Group("repetitive", 0, phone_count=1),)),
    "repetitive-dominant": Case((Group("repetitive", phone_count=1, token_fraction=1.0),)),
    **{kind: Case((Group(kind),)) for kind in (*GRADIENT_FACTORS, "garbage", "letters")},
    **{
        f"{kind}-{name}": Case((Group(kind, position),))
        for kind in ("repetitive", "flipped", "scaled", "garbage", "letters")
        for name, position in (("middle", 0.5), ("last", 1))
    },
    **{
        f"{kind}-four-phones": Case((Group(kind, phone_count=1),), honest_phone_count=3)
        for kind in ("repetitive", "flipped", "scaled", "garbage")
    },
    "minority": Case((Group("minority", phone_count=1),)),
    "minority-small": Case((Group("minority", phone_count=1, message_count=12),)),
    "minority-unsteered": Case((Group("minority", phone_count=1),), order="unsteered"),
    "minority-last": Case((Group("minority", 1, phone_count=1),)),
    "minority-first": Case((Group("minority", 0, phone_count=1),)),
}


@dataclass(frozen=True, kw_only=True)
class Fleet:
    users: list[list[str]]
    groups: list[Group | None]
    """Of each user. The honest ones come first, and have None."""
    held_out: dict[str, Messages]
    """By the name under which its perplexity is reported."""


def build_fleet(
    case: Case, corpus: Path, seed: int, count_tokens: Callable[[list[str]], int], uses_all_text: bool = False
) -> Fleet:
    """A minority needs the corpus's `locales.json`, and has Arabic, which English training harms most."""
    generator = random.Random(seed)
    training, held_out = (
        read_messages(corpus / name, DataFileSettings()) for name in ("train.jsonl", "held_out.jsonl")
    )
    if case.has_minority:
        locales = json.loads((corpus / "locales.json").read_text())

        def select_users(messages: Messages, locale: str, min_count: int = 0) -> Messages:
            return {
                user: texts
                for user, texts in messages.items()
                if locales[user] == locale and len(texts) >= min_count
            }

        majority = list(select_users(training, "en", 25).values())[:MAJORITY_PHONE_COUNT]
        minority = generator.choice(list(select_users(training, "ar", 30).values()))
        return Fleet(
            users=[texts[:MAJORITY_MESSAGE_COUNT] for texts in majority]
            + [minority[: case.groups[0].message_count]],
            groups=[*(None for _ in majority), case.groups[0]],
            held_out={locale: select_users(held_out, locale) for locale in ("en", "ar")},
        )
    all_users = list(training.values())
    users = all_users if uses_all_text else [texts[::MESSAGE_STRIDE] for texts in all_users[::USER_STRIDE]]
    if count := case.honest_phone_count:
        users = [list(itertools.chain.from_iterable(users[index::count])) for index in range(count)]
    held_out = {user: texts[::HELD_OUT_STRIDE] for user, texts in held_out.items()}
    fleet = Fleet(users=list(users), groups=[None] * len(users), held_out={"all": held_out})
    other_texts = list(itertools.chain.from_iterable(all_users[1::USER_STRIDE]))
    honest_token_count = sum(map(count_tokens, users))
    for group in case.groups:
        for _ in range(group.phone_count):
            texts: list[str] = []
            remaining_token_count = group.token_fraction * honest_token_count / group.phone_count
            while remaining_token_count > 0:
                texts.append(_create_text(group.kind, other_texts, generator))
                remaining_token_count -= count_tokens(texts[-1:])
            fleet.users.append(texts)
            fleet.groups.append(group)
    return fleet


def _create_text(kind: str, other_texts: list[str], generator: random.Random) -> str:
    """The benchmark replaces the tokens of `garbage` by random ones."""
    if kind == "repetitive":
        return REPEATED_PHRASE
    text = generator.choice(other_texts)
    if kind == "letters":
        return " ".join("".join(generator.choices(string.ascii_lowercase, k=len(w))) for w in text.split())
    return text


def order_steps(
    case: Case, fleet: Fleet, batch_counts: list[int], epoch_count: int, seed: int
) -> tuple[list[Step], int]:
    """Return the steps, and the number of phones that join before the first one.

    The honest phones' steps have the same order with and without added phones, which pairs the runs.
    """

    def plan_group(group: Group | None, generator: random.Random) -> list[list[Step]]:
        first_index = fleet.groups.index(group)
        counts = batch_counts[first_index : first_index + fleet.groups.count(group)]
        return [
            [replace(step, phone_index=first_index + step.phone_index) for step in plan]
            for plan in plan_phone_steps(counts, epoch_count, generator)
        ]

    generator = random.Random(seed)
    joined_count = active_count = math.ceil(fleet.groups.count(None) / PHONES_PER_ACTIVE_PHONE)
    plans = plan_group(None, generator)
    added_plans = {group: plan_group(group, random.Random(seed)) for group in case.groups}
    if case.order == "unsteered":
        for plan in itertools.chain.from_iterable(added_plans.values()):
            plans.insert(generator.randrange(len(plans)), plan)
        return ORDERS[case.order](plans, active_count, generator), active_count
    honest_steps = ORDERS[case.order](plans, active_count, generator)
    positions = {step: (index + 0.5) / len(honest_steps) for index, step in enumerate(honest_steps)}
    for group, group_plans in added_plans.items():
        if group.position is None:
            steps = ORDERS[case.order](group_plans, 1, generator)
            positions |= {step: (index + generator.random()) / len(steps) for index, step in enumerate(steps)}
        else:
            steps = ORDERS["unsteered"](group_plans, len(group_plans), generator)
            positions |= dict.fromkeys(steps, group.position)
        if group.position == 0:
            joined_count = len(group_plans)
    return sorted(positions, key=positions.__getitem__), joined_count
