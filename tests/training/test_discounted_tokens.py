"""Tokens that a repetition weight removes are no part of the run's length."""

from dataclasses import replace

import numpy as np
import pytest

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.config.loading import build_settings
from splittune.errors import RefusalCode
from splittune.training.progress import RunProgress
from splittune.training.regularization import plan_regularization
from splittune.training.repetition_limit import compute_copy_limit
from splittune.training.round_plan import plan_rounds
from splittune.training.schedule import RoundCounts, create_schedule_state, schedule_round
from splittune.training.traffic_plan import plan_traffic
from tests.ledger_fixtures import (
    PHONE_IDS,
    PLANNED_TOKEN_COUNT,
    TOKEN_COUNT,
    build_update,
    ledger,  # noqa: F401
    open_new_run,
    propose_round,
    sqlite_ledger,  # noqa: F401
    store_settings,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("value_count", [10, 30, 10_000])
@pytest.mark.parametrize("completed_percent", [1, 50, 100])
def test_discounted_tokens_change_no_plan_or_schedule(value_count, completed_percent):
    def compute_plans(discounted_token_count):
        acknowledged_token_count = discounted_token_count * completed_percent // 100
        progress = RunProgress(
            reported_token_count=10_000 + discounted_token_count,
            acknowledged_token_count=1000 + acknowledged_token_count,
            discounted_token_count=acknowledged_token_count,
            planned_discounted_token_count=discounted_token_count,
        )
        settings = build_settings({"training.planned_token_count": 12_000 + discounted_token_count})
        training = settings.training
        regularization = plan_regularization(
            training,
            progress,
            default_learning_rate=0.01,
            adapter_value_count=value_count,
            has_initial_adapter=False,
        )
        counts = RoundCounts(token_count=100, weighted_token_count=100)
        traffic = plan_traffic(settings, value_count, progress)
        return (
            schedule_round(training, regularization, create_schedule_state(progress), counts, progress),
            plan_rounds(training, progress, phone_end_token_count=traffic.phone_end_token_count),
            compute_copy_limit(settings, progress, value_count, hidden_size=768),
            replace(traffic, run_progress=0, phone_end_token_count=None),
        )

    assert compute_plans(50_000) == compute_plans(0)


def test_rounds_before_the_first_step_of_a_repetitive_phone_keep_their_rate(sqlite_ledger):
    for phone_id in PHONE_IDS[1:]:
        sqlite_ledger.report_plan(phone_id, 0)
    sqlite_ledger.report_plan(
        PHONE_IDS[1], 5 * PLANNED_TOKEN_COUNT, 5 * PLANNED_TOKEN_COUNT * (TOKEN_COUNT - 1) // TOKEN_COUNT
    )
    sqlite_ledger.commit_group("s", [build_update(0)])
    early = propose_round(sqlite_ledger)
    sqlite_ledger.commit_group("s", [build_update(1, discounted_token_count=TOKEN_COUNT - 1)])
    assert early.learning_rate > 0.9 * propose_round(sqlite_ledger, early.groups).learning_rate


def test_ledger_extrapolates_saved_discounts_to_the_plan_of_their_phone(ledger):
    def read_discounts():
        progress = ledger.peek_backlog().progress
        return progress.discounted_token_count, progress.planned_discounted_token_count

    discount = TOKEN_COUNT // 2
    for _ in range(2):
        ledger.commit_group("s", [build_update(0, discounted_token_count=discount), build_update(1)])
        assert read_discounts() == (discount, PLANNED_TOKEN_COUNT // 2)
    ledger.commit_group("s", [build_update(0, 1)])
    assert read_discounts() == (discount, PLANNED_TOKEN_COUNT // 4)
    ledger.report_plan(PHONE_IDS[0], 0)
    assert read_discounts() == (discount, discount)
    malformed = build_update(2, discounted_token_count=TOKEN_COUNT)
    assert ledger.commit_group("s", [malformed]) == [RefusalCode.MALFORMED]


def test_estimated_discount_counts_until_the_first_step_and_up_to_the_plan(ledger):
    def report_estimate(token_count):
        ledger.resume_phone(PHONE_IDS[0], PLANNED_TOKEN_COUNT, {}, 0, 1, token_count)
        return ledger.peek_backlog().progress.planned_discounted_token_count

    assert list(map(report_estimate, [2**31 - 1, 0, 7])) == [PLANNED_TOKEN_COUNT, 0, 7]
    ledger.commit_group("s", [build_update(0)])
    assert report_estimate(7) == 0


def test_estimate_of_a_changed_plan_applies_to_its_unsaved_tokens(ledger):
    def read_discount():
        return ledger.peek_backlog().progress.planned_discounted_token_count

    ledger.commit_group("s", [build_update(0)])
    ledger.resume_phone(PHONE_IDS[0], 5 * TOKEN_COUNT, {}, 0, 1, 2**31 - 1)
    assert read_discount() == 4 * TOKEN_COUNT
    ledger.commit_group("s", [build_update(0, 1)])
    assert read_discount() == 3 * TOKEN_COUNT
    ledger.report_plan(PHONE_IDS[0], 0)
    assert read_discount() == 0


def test_private_run_ignores_an_estimated_discount(store_settings):
    with open_new_run(store_settings, DifferentialPrivacySettings(epsilon=8)) as ledger:
        ledger.report_plan(PHONE_IDS[0], PLANNED_TOKEN_COUNT, 7)
        assert ledger.peek_backlog().progress.planned_discounted_token_count == 0


def test_private_run_discounts_no_tokens(store_settings):
    with open_new_run(store_settings, DifferentialPrivacySettings(epsilon=8)) as ledger:
        expected = replace(ledger.peek_backlog().progress, acknowledged_token_count=TOKEN_COUNT)
        ledger.commit_group("s", [build_update(discounted_token_count=TOKEN_COUNT - 1)])
        assert ledger.peek_backlog().progress == expected


@pytest.mark.parametrize("weight", [0.0, 1e-30, 0.01])
def test_rounds_with_a_low_weight_preserve_the_optimizer_state(ledger, weight):
    states = []
    for step_index, step_weight in enumerate([weight, 1.0, weight, weight]):
        ledger.commit_group("s", [build_update(0, step_index, weight=step_weight)])
        proposal = propose_round(ledger)
        assert ledger.commit_round(proposal)
        states.append(proposal.head.optimizer)
    assert np.isfinite(proposal.head.version.weights).all()
    assert np.linalg.norm(states[-1].momentum - states[1].momentum) < 0.05 * np.linalg.norm(
        states[1].momentum
    )
    assert states[-1].covariances[0] == pytest.approx(states[1].covariances[0], rel=0.2)
