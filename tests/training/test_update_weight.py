import numpy as np
import pytest

from splittune.config.training import TrainingSettings
from splittune.errors import FrameError
from splittune.model.batch import BatchLayout
from splittune.training.progress import RunProgress
from splittune.training.update_weight import (
    MAX_PHONE_SHARE,
    MIN_REPETITION_WEIGHT,
    UpdateWeigher,
    compute_repetition_weight,
)

TOKEN_COUNT = 100
PROGRESS = RunProgress(phone_count=1000)


def weigh_update(weigher, phone_index, value=1.0, token_count=TOKEN_COUNT, progress=PROGRESS):
    arguments = b"%d" % phone_index, np.full(4, value, np.float32), token_count, progress
    weight = weigher.compute_weight(*arguments)
    weigher.record_update(*arguments)
    return weight


@pytest.fixture
def weigher():
    """It has seen typical updates of 100 phones."""
    weigher = UpdateWeigher(TrainingSettings())
    assert {weigh_update(weigher, index) for index in range(100)} == {1}
    return weigher


def test_far_outliers_have_no_effect_and_do_not_raise_the_limit(weigher):
    assert max(100 * weigh_update(weigher, index, -100) for index in range(60)) < 1e-3
    assert weigher.clipped_count == 60
    assert weigh_update(weigher, 0, 2) == 1


@pytest.mark.parametrize("token_ratio", [0.01, 4])
def test_limit_follows_the_root_of_the_token_count(weigher, token_ratio):
    token_count = round(token_ratio * TOKEN_COUNT)
    assert weigh_update(weigher, 0, 2 * token_ratio**0.5, token_count) == 1
    assert weigh_update(weigher, 1, 4 * token_ratio**0.5, token_count) < 0.2


def test_limit_adapts_when_all_gradients_grow(weigher):
    weights = [weigh_update(weigher, index, 5) for index in range(200)]
    assert weights[0] < 0.1
    assert weights[-1] == 1


def test_one_phone_cannot_make_the_others_outliers(weigher):
    for _ in range(1000):
        weigh_update(weigher, 0, 1e-6)
    assert weigh_update(weigher, 1) == 1


def test_first_update_is_held_to_the_absolute_limit():
    weight = weigh_update(UpdateWeigher(TrainingSettings(max_update_norm=2)), 0, 3e38)
    assert weight * 6e38 <= 2 * TOKEN_COUNT


@pytest.mark.parametrize("value", [float("nan"), float("inf")])
def test_non_finite_update_is_refused(weigher, value):
    with pytest.raises(FrameError):
        weigh_update(weigher, 0, value)


def test_phone_that_trains_alone_falls_to_its_maximum_share(weigher):
    weights = [weigh_update(weigher, 0) for _ in range(100)]
    assert weights[:4] == [1] * 4
    assert weights[-1] == pytest.approx(MAX_PHONE_SHARE)
    assert weigh_update(weigher, 1) == 1


def test_phone_that_is_alone_on_one_of_many_busy_shards_keeps_its_weight():
    weigher = UpdateWeigher(TrainingSettings())
    for index in range(100):
        progress = RunProgress(phone_count=1000, acknowledged_token_count=index * 20 * TOKEN_COUNT)
        assert weigh_update(weigher, 0, progress=progress) == 1


@pytest.mark.parametrize("phone_count", [1, 2, 8])
def test_equal_phones_of_a_small_run_keep_their_weight(phone_count):
    weigher = UpdateWeigher(TrainingSettings())
    progress = RunProgress(phone_count=phone_count)
    assert {weigh_update(weigher, index % phone_count, progress=progress) for index in range(200)} == {1}


def test_first_phone_with_tiny_gradients_does_not_set_the_limit():
    weigher = UpdateWeigher(TrainingSettings())
    for _ in range(20):
        weigh_update(weigher, 0, 1e-3, progress=RunProgress(phone_count=1))
    assert {weigh_update(weigher, index) for index in range(1, 50)} == {1}


def test_limit_follows_a_loss_spike_after_two_updates(weigher):
    weights = [weigh_update(weigher, index, 10) for index in range(50)]
    assert set(weights[2:]) == {1}


@pytest.mark.parametrize("harmful_count", [2, 3, 30])
def test_harmful_minority_cannot_raise_the_limit(weigher, harmful_count):
    assert max(100 * weigh_update(weigher, index % harmful_count, -100) for index in range(300)) < 1e-3


def test_harmful_phone_of_a_small_run_has_no_effect():
    weigher = UpdateWeigher(TrainingSettings())
    progress = RunProgress(phone_count=5)
    for _ in range(10):
        assert {weigh_update(weigher, index, progress=progress) for index in range(4)} == {1}
        assert 100 * weigh_update(weigher, 4, -100, progress=progress) < 1e-3


def test_limit_follows_any_change_that_most_phones_repeat(weigher):
    weights = [weigh_update(weigher, index % 100, 1000) for index in range(200)]
    assert set(weights[160:]) == {1}


def test_repetitive_phones_take_short_steps_and_do_not_set_the_limit():
    weigher = UpdateWeigher(TrainingSettings())
    layout = BatchLayout((TOKEN_COUNT - 1,), tuple((row, 4) for row in range(1, TOKEN_COUNT)))
    for index in range(50):
        gradient = np.full(4, 1e-3, np.float32)
        arguments = (
            b"%d" % index,
            gradient,
            TOKEN_COUNT,
            PROGRESS,
            compute_repetition_weight(layout, TOKEN_COUNT - 1),
        )
        assert weigher.compute_weight(*arguments) == MIN_REPETITION_WEIGHT
        weigher.record_update(*arguments)
    assert {weigh_update(weigher, index) for index in range(50, 100)} == {1}


def test_repetition_weight_falls_with_the_square_of_the_trained_fraction():
    assert compute_repetition_weight(BatchLayout((31,)), masked_row_count=31) == 1 / 64


def test_short_repeated_messages_keep_their_weight():
    layout = BatchLayout((3,) * 50, tuple((row, 4) for row in range(1, 151)))
    assert compute_repetition_weight(layout, masked_row_count=150) == 1


def test_repetitions_that_the_shard_trains_on_keep_their_weight():
    layout = BatchLayout((150,), tuple((row, 4) for row in range(1, 151)))
    assert compute_repetition_weight(layout, masked_row_count=0) == 1


def test_unsaved_requests_have_no_effect(weigher):
    for index in range(600):
        weigher.compute_weight(b"%d" % index, np.full(4, 1e-15, np.float32), 2, PROGRESS)
    assert weigh_update(weigher, 1) == 1


def test_tiny_steps_of_one_phone_put_no_other_above_its_share(weigher):
    for _ in range(600):
        weigh_update(weigher, 0, 1e-15, token_count=2)
    assert {weigh_update(weigher, index) for index in range(1, 30)} == {1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="consecutive outliers look like a loss spike")
def test_consecutive_harmful_phones_are_weighted_down(weigher):
    assert max(weigh_update(weigher, index, -20) for index in range(3)) < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the median needs four other phones")
def test_harmful_phone_among_four_is_weighted_down():
    weigher = UpdateWeigher(TrainingSettings())
    progress = RunProgress(phone_count=4)
    for index in range(30):
        weigh_update(weigher, index % 3, progress=progress)
    assert weigh_update(weigher, 3, -100, progress=progress) < 0.1


def test_plausible_update_past_the_absolute_limit_is_discarded():
    weigher = UpdateWeigher(TrainingSettings(max_update_norm=2))
    gradient = np.full(4, 100 * TOKEN_COUNT, np.float32)
    assert weigher.compute_weight(b"0", gradient, TOKEN_COUNT, PROGRESS, is_plausible=True) < 1e-9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the shard cannot tell it from a scaled one")
def test_honest_outlier_without_a_plausible_head_gradient_keeps_an_effect(weigher):
    assert max(10 * weigh_update(weigher, 0, 10) for _ in range(9)) > 1
