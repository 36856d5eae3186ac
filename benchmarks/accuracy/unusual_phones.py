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


@dataclass(frozen=True, kw_only=True)
class Case:
    kind: str | None = None
    """Of the added phones: a key of `GRADIENT_FACTORS`, `repetitive`, `garbage`, `letters` or `minority`."""
    phone_count: int = 3
    position: str = "spread"
    """Of the added phones' steps: `spread`, or consecutively `first`, in the `middle` or `last`."""
    order: str = "steered"
    honest_phone_count: int | None = None
    """The same text is divided among this many phones."""
    token_fraction: float = ADDED_TOKEN_FRACTION
    message_count: int = 30
    """Of a minority phone."""
    capacity: dict[str, Any] = field(default_factory=dict)
    """Fields of `Capacity`."""


CASES = {
    "honest": Case(),
    "honest-unsteered": Case(order="unsteered"),
    "honest-four-phones": Case(honest_phone_count=3),
    "lost-updates": Case(capacity={"lost_update_fraction": 0.3}),
    "repetitive-first": Case(kind="repetitive", phone_count=1, position="first"),
    "repetitive-dominant": Case(kind="repetitive", phone_count=1, token_fraction=1.0),
    **{kind: Case(kind=kind) for kind in (*GRADIENT_FACTORS, "garbage", "letters")},
    **{
        f"{kind}-{position}": Case(kind=kind, position=position)
        for kind in ("repetitive", "flipped", "scaled", "garbage", "letters")
        for position in ("middle", "last")
    },
    **{
        f"{kind}-four-phones": Case(kind=kind, phone_count=1, honest_phone_count=3)
        for kind in ("repetitive", "flipped", "scaled", "garbage")
    },
    "minority": Case(kind="minority", phone_count=1),
    "minority-small": Case(kind="minority", phone_count=1, message_count=12),
    "minority-unsteered": Case(kind="minority", phone_count=1, order="unsteered"),
    "minority-last": Case(kind="minority", phone_count=1, position="last"),
    "minority-first": Case(kind="minority", phone_count=1, position="first"),
}


@dataclass(frozen=True, kw_only=True)
class Fleet:
    honest_users: list[list[str]]
    added_users: list[list[str]] = field(default_factory=list)
    held_out: dict[str, Messages]
    """By the name under which its perplexity is reported."""


def build_fleet(case: Case, corpus: Path, seed: int, count_tokens: Callable[[list[str]], int]) -> Fleet:
    """A minority needs the corpus's `locales.json`, and has Arabic, which English training harms most."""
    generator = random.Random(seed)
    training, held_out = (
        read_messages(corpus / name, DataFileSettings()) for name in ("train.jsonl", "held_out.jsonl")
    )
    if case.kind == "minority":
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
            honest_users=[texts[:MAJORITY_MESSAGE_COUNT] for texts in majority],
            added_users=[minority[: case.message_count]],
            held_out={locale: select_users(held_out, locale) for locale in ("en", "ar")},
        )
    all_users = list(training.values())
    users = [texts[::MESSAGE_STRIDE] for texts in all_users[::USER_STRIDE]]
    if count := case.honest_phone_count:
        users = [list(itertools.chain.from_iterable(users[index::count])) for index in range(count)]
    held_out = {user: texts[::HELD_OUT_STRIDE] for user, texts in held_out.items()}
    fleet = Fleet(honest_users=users, held_out={"all": held_out})
    if case.kind is None:
        return fleet
    other_texts = list(itertools.chain.from_iterable(all_users[1::USER_STRIDE]))
    token_count = case.token_fraction * sum(map(count_tokens, users)) / case.phone_count
    for _ in range(case.phone_count):
        texts: list[str] = []
        remaining_token_count = token_count
        while remaining_token_count > 0:
            texts.append(_create_text(case.kind, other_texts, generator))
            remaining_token_count -= count_tokens(texts[-1:])
        fleet.added_users.append(texts)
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
    case: Case, honest_batch_counts: list[int], added_batch_counts: list[int], epoch_count: int, seed: int
) -> tuple[list[Step], int]:
    """Return the steps, and the number of phones that join before the first one.

    The honest phones' steps have the same order with and without added phones, which pairs the runs.
    """
    generator = random.Random(seed)
    active_count = math.ceil(len(honest_batch_counts) / PHONES_PER_ACTIVE_PHONE)
    plans = plan_phone_steps(honest_batch_counts, epoch_count, generator)
    added_plans = [
        [replace(step, phone_index=step.phone_index + len(honest_batch_counts)) for step in plan]
        for plan in plan_phone_steps(added_batch_counts, epoch_count, random.Random(seed))
    ]
    if case.order == "unsteered":
        for plan in added_plans:
            plans.insert(generator.randrange(len(plans)), plan)
        return ORDERS[case.order](plans, active_count, generator), active_count
    steps = ORDERS[case.order](plans, active_count, generator)
    if case.position == "spread":
        added_steps = ORDERS[case.order](added_plans, 1, generator) if added_plans else []
        positions = {step: (index + 0.5) / len(steps) for index, step in enumerate(steps)}
        positions |= {
            step: (index + generator.random()) / len(added_steps) for index, step in enumerate(added_steps)
        }
        return sorted(positions, key=positions.__getitem__), active_count
    added_steps = ORDERS["unsteered"](added_plans, len(added_plans), generator)
    index = {"first": 0, "middle": len(steps) // 2, "last": len(steps)}[case.position]
    return steps[:index] + added_steps + steps[index:], active_count if index else len(added_plans)
