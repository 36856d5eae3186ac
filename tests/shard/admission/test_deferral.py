"""The fleet's limit on queued phones."""

import random

import numpy as np
import pytest

from splittune.errors import RefusalCode, RefusalError
from splittune.shard.admission.deferral import MAX_SPREAD_SECONDS, MIN_HINT_SECONDS, REFILL_SECONDS, Deferrals
from tests.cluster_harness import start_harness
from tests.end_to_end.manual_phone import ManualPhone, retry_refused


def test_shards_divide_the_vacancies_and_refill_those_of_a_lost_zone_slowly():
    deferrals = Deferrals(12_000, random.Random(0))
    deferrals.record_counts(100, 6000, 60, now=1000)
    assert deferrals.max_phone_count == 200
    deferrals.record_counts(200, 12_000, 60, now=1001)
    assert deferrals.max_phone_count == 200
    deferrals.record_counts(200, 8000, 40, now=1001 + REFILL_SECONDS / 12)
    assert deferrals.max_phone_count == 225
    deferrals.record_counts(200, 8000, 40, now=1001 + REFILL_SECONDS)
    assert deferrals.max_phone_count == 300


def test_hints_of_a_burst_are_spread_over_the_time_that_its_phones_need():
    deferrals = Deferrals(1, random.Random(0))
    assert deferrals.draw_hint(4.0, now=0) <= MIN_HINT_SECONDS + 4
    arrival_times = np.linspace(0, 60, 5000)
    return_times = [now + deferrals.draw_hint(4.0, now) for now in arrival_times]
    assert max(return_times - arrival_times) <= MIN_HINT_SECONDS + MAX_SPREAD_SECONDS
    assert np.bincount(np.array(return_times, int) // 60).max() < len(arrival_times) / 15
    assert deferrals.count_phones(60) == MAX_SPREAD_SECONDS / 4
    assert deferrals.count_phones(60 + MAX_SPREAD_SECONDS) == 0


def test_full_fleet_defers_a_new_phone_but_not_a_queued_or_displaced_one(tmp_path):
    values = {"codec.name": "none", "shard.queued_phone_limit": 1, "training.pace_phones": False}
    with (
        start_harness(tmp_path, values) as harness,
        ManualPhone(harness) as queued,
        ManualPhone(harness) as new,
    ):
        retry_refused(queued.run_step)
        with pytest.raises(RefusalError) as caught:
            retry_refused(new.admit)
        assert caught.value.code is RefusalCode.TOO_MANY_PHONES
        assert caught.value.retry_after_seconds >= MIN_HINT_SECONDS
        assert retry_refused(lambda: queued.run_step(1)).receipt
        assert retry_refused(lambda: new.admit(is_displaced=True)).grants
