"""Round sizes and staleness limits of both streams (journal/staleness.md)."""

import math
from dataclasses import dataclass

from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT, TrainingSettings
from splittune.errors import ConfigurationError
from splittune.training.progress import RunProgress, estimate_run_length

SERIAL_PASS_COUNT = 800
"""The run's tokens over those in gradient passes. Accuracy follows this number."""
MIN_COMPUTING_LIMIT_FACTOR = 3
"""Times the square root of the run's tokens, so that a small run still computes passes concurrently."""
MAX_SMALL_RUN_PASS_COUNT = 2
"""`MIN_COMPUTING_LIMIT_FACTOR` raises the limit to at most this many passes. More of them cost accuracy."""
MAX_COMPUTING_LIMIT_FACTOR = 16
"""Times the square root of the run's tokens, since the critical batch size grows no faster than that."""
LARGE_RUN_TOKEN_COUNT = (SERIAL_PASS_COUNT * MAX_COMPUTING_LIMIT_FACTOR) ** 2
"""A larger run has more than `SERIAL_PASS_COUNT` passes."""
MAX_EXTRA_REMAINING_WEIGHT = 2
"""With it, a run whose `planned_token_count` is far too high still has 370 serial passes."""
MIN_SERIAL_PASS_COUNT = 30
"""Lower limit on the run's tokens over those in gradient passes."""
MIN_SERIAL_STEP_COUNT = 20
"""Lower limit on the run's tokens over the admitted ones."""
MAX_ADMITTED_RATIO = 64
"""Upper limit on the admitted tokens over those in gradient passes."""
IN_FLIGHT_ROUND_COUNT = 2
"""Tokens in flight over those of a round, in either stream."""
MAX_SUMMED_ROUND_FRACTION = 0.25
"""The part of a phone-stream round that one update may cover."""
MIN_IDLE_TIMEOUT_FRACTION = 1 / 30
"""Of `round_timeout_seconds`."""
MAX_PRIVATE_ROUND_RATIO = 2
"""A private run's limit on rounds over its planned rounds (journal/private-round-limit.md)."""


@dataclass(frozen=True, kw_only=True)
class RoundPlan:
    shard_round_token_count: int
    phone_round_token_count: int
    max_computing_token_count: int
    """Fleet-wide limit on tokens in gradient passes or being committed."""
    max_admitted_token_count: int
    """Fleet-wide limit on tokens of admitted steps."""
    max_unclaimed_token_count: int
    """Shards admit no step while more tokens of the shard stream than this await a round."""
    max_summed_token_count: int
    """A phone sends its update once it covers this many tokens."""


def plan_rounds(
    settings: TrainingSettings,
    progress: RunProgress,
    computing_token_count: float = 0,
    admitted_token_count: float = 0,
    phone_step_fraction: float = 1.0,
) -> RoundPlan:
    """The two token counts are the fleet's measured means. They determine the round sizes, not the limits.

    The phone stream has as many rounds for any `phone_step_fraction`, since their number limits it.
    """
    run_token_count = estimate_run_length(settings, progress)
    if settings.differential_privacy.is_enabled:
        # Rounds that are sized for the phones enrolled so far would each add the full noise to few tokens.
        if progress.cool_down_start_token_count is None:
            run_token_count = max(run_token_count, settings.planned_token_count or 0)
        return _plan_private_rounds(settings, run_token_count)
    default_limit = _compute_default_computing_limit(
        run_token_count,
        max(settings.planned_token_count or 0, run_token_count),
        progress.remaining_token_count,
    )
    computing_limit = _select_limit(settings.computing_token_count, settings.round_token_count, default_limit)
    default_limit = min(run_token_count // MIN_SERIAL_STEP_COUNT, MAX_ADMITTED_RATIO * computing_limit)
    admitted_limit = _select_limit(
        settings.in_flight_token_count, settings.phone_round_token_count, max(default_limit, computing_limit)
    )
    shard_round = settings.round_token_count or _compute_round_size(computing_token_count, computing_limit)
    phone_round = settings.phone_round_token_count or math.ceil(
        phone_step_fraction * max(_compute_round_size(admitted_token_count, admitted_limit), shard_round)
    )
    return RoundPlan(
        shard_round_token_count=shard_round,
        phone_round_token_count=phone_round,
        max_computing_token_count=computing_limit,
        max_admitted_token_count=admitted_limit,
        max_unclaimed_token_count=2 * max(shard_round, computing_limit, NOMINAL_STEP_TOKEN_COUNT),
        max_summed_token_count=math.ceil(MAX_SUMMED_ROUND_FRACTION * phone_round),
    )


def compute_private_idle_timeout_seconds(settings: TrainingSettings, progress: RunProgress) -> float:
    """Return the time without a new step after which a short round of a private run closes.

    A round holds one update of a phone, so the last phones cannot fill one. The less of the run remains, the
    fewer phones can still add an update, and the less a wait gains.
    """
    remaining_fraction = progress.remaining_token_count / max(progress.reported_token_count, 1)
    return settings.round_timeout_seconds * max(remaining_fraction, MIN_IDLE_TIMEOUT_FRACTION)


def require_private_plan(settings: TrainingSettings) -> None:
    """Raise ConfigurationError if a new private run has no plan from which to size its rounds."""
    if settings.differential_privacy.is_enabled and settings.planned_token_count is None:
        raise ConfigurationError(
            f"epsilon is {settings.differential_privacy.epsilon:g}, but planned_token_count is not set; pass "
            "--planned-tokens with the tokens of all phones over all epochs, counting at most "
            f"max_phone_token_count={settings.differential_privacy.max_phone_token_count} for each phone"
        )


def compute_max_round_count(settings: TrainingSettings) -> int | None:
    """Return the limit on the noisy rounds of each stream, or None if the run has no limit.

    A round holds one update of a phone, so phones that do not train at the same time cannot fill one. The
    ledger drains the run one round before the limit.
    """
    if not settings.differential_privacy.is_enabled or settings.planned_token_count is None:
        return None
    round_count = settings.differential_privacy.round_count
    if settings.round_token_count:
        round_count = max(round_count, math.ceil(settings.planned_token_count / settings.round_token_count))
    return MAX_PRIVATE_ROUND_RATIO * round_count


def describe_round_limit(settings: TrainingSettings) -> str:
    """Return the message for a run that `compute_max_round_count` has ended."""
    return (
        f"The run stopped at its limit of {compute_max_round_count(settings)} noisy rounds, so some phones "
        "may not have finished. Too few phones trained at the same time to fill the rounds, or "
        f"planned_token_count={settings.planned_token_count} was too low."
    )


def _plan_private_rounds(settings: TrainingSettings, run_token_count: int) -> RoundPlan:
    """Every round gets the same noise, so both streams have few, large rounds."""
    round_count = settings.differential_privacy.round_count
    token_count = settings.round_token_count or math.ceil(run_token_count / round_count)
    return RoundPlan(
        shard_round_token_count=token_count,
        phone_round_token_count=token_count,
        max_computing_token_count=settings.computing_token_count or token_count,
        max_admitted_token_count=settings.in_flight_token_count or IN_FLIGHT_ROUND_COUNT * token_count,
        max_unclaimed_token_count=2 * max(token_count, NOMINAL_STEP_TOKEN_COUNT),
        max_summed_token_count=1,
    )


def _compute_default_computing_limit(
    run_token_count: int, planned_token_count: int, remaining_token_count: int
) -> int:
    """A large plan counts for more while few phones have joined (journal/fleet-scheduling.md)."""
    extra_weight = min(max(planned_token_count / LARGE_RUN_TOKEN_COUNT - 1, 0), MAX_EXTRA_REMAINING_WEIGHT)
    token_count = run_token_count + extra_weight * remaining_token_count
    root = math.sqrt(run_token_count)
    min_limit = min(MIN_COMPUTING_LIMIT_FACTOR * root, MAX_SMALL_RUN_PASS_COUNT * NOMINAL_STEP_TOKEN_COUNT)
    max_limit = min(
        MAX_COMPUTING_LIMIT_FACTOR * math.sqrt(planned_token_count), run_token_count / MIN_SERIAL_PASS_COUNT
    )
    return math.ceil(min(max(token_count / SERIAL_PASS_COUNT, min_limit), max_limit))


def _select_limit(configured_limit: int | None, round_token_count: int | None, default_limit: int) -> int:
    if configured_limit is not None:
        return configured_limit
    return default_limit if round_token_count is None else IN_FLIGHT_ROUND_COUNT * round_token_count


def _compute_round_size(in_flight_token_count: float, limit_token_count: int) -> int:
    token_count = min(max(in_flight_token_count, NOMINAL_STEP_TOKEN_COUNT), limit_token_count)
    return math.ceil(token_count / IN_FLIGHT_ROUND_COUNT)
