from splittune.phone.data.dataset import StoredBatch
from splittune.phone.state.records import Progress, UncoveredStep
from splittune.phone.step.plan import PlannedBatch, StepPlan

BATCH_TOKEN_COUNT = 2


def create_plan(cohort_indexes, progress=None, seed=0):
    batches = [
        PlannedBatch(
            stored=StoredBatch(batch_id=bytes([index]), reference_key=b"", cohort_index=cohort, segments=[]),
            samples=[[0, 2, 1]],
        )
        for index, cohort in enumerate(cohort_indexes)
    ]
    return StepPlan(batches, progress or Progress(), epoch_count=3, seed=seed)


def save_step(plan, step):
    plan.record_saved_step(step.index, step.batch_id, step.epoch_index)
    plan.release_step(step)


def save_all_steps(plan):
    visits = []
    while steps := plan.take_steps(1):
        save_step(plan, steps[0])
        visits.append((steps[0].epoch_index, steps[0].batch_id[0]))
    return visits


def test_each_epoch_visits_every_batch_in_its_own_seeded_order():
    plan = create_plan([0] * 8)
    visits = save_all_steps(plan)
    assert [epoch for epoch, _ in visits] == [0] * 8 + [1] * 8 + [2] * 8
    orders = {tuple(batch for epoch, batch in visits if epoch == index) for index in range(3)}
    assert [sorted(order) for order in orders] == [list(range(8))] * 3
    assert visits == save_all_steps(create_plan([0] * 8)) != save_all_steps(create_plan([0] * 8, seed=1))
    assert (plan.remaining_step_count, plan.fraction_done) == (0, 1)
    assert plan.planned_token_count == 24 * BATCH_TOKEN_COUNT


def test_batch_is_handed_out_once_at_a_time():
    plan = create_plan([0, 0])
    first, second = plan.take_steps(8)
    assert plan.take_steps(8) == []
    save_step(plan, second)
    assert [(step.batch_id, step.epoch_index, step.index) for step in plan.take_steps(8)] == [
        (second.batch_id, 1, 2)
    ]
    plan.release_step(first)
    assert plan.take_steps(8) == [first]


def test_steps_stay_unconfirmed_until_all_lower_indexes_are_saved():
    progress = Progress()
    plan = create_plan([0] * 3, progress)
    steps = plan.take_steps(3)
    for index, expected in ((2, 0), (0, 1), (1, 3)):
        save_step(plan, steps[index])
        assert progress.first_unconfirmed_index == expected


def test_index_that_another_batch_was_saved_under_is_replaced():
    plan = create_plan([0])
    (step,) = plan.take_steps(1)
    plan.record_saved_step(step.index, b"deleted batch", 0)
    plan.rebuild_queue()
    assert [(retry.index, retry.epoch_index) for retry in plan.take_steps(1)] == [(step.index + 1, 0)]


def test_recording_a_step_twice_counts_it_once():
    progress = Progress()
    plan = create_plan([0], progress)
    for step_index in (0, 1, 0, 1):
        plan.record_saved_step(step_index, b"\0", step_index)
    assert (progress.saved_step_count, plan.remaining_token_count) == (2, BATCH_TOKEN_COUNT)


def test_max_epochs_completes_the_current_epoch_of_each_cohort():
    plan = create_plan([0, 0, 1], Progress(saved_epoch_counts={b"\0": 2, b"\1": 1}))
    plan.limit_epochs(1)
    plan.rebuild_queue()
    assert save_all_steps(plan) == [(0, 2), (1, 1)]


def test_last_epoch_replay_that_exceeded_the_byte_limit_follows_the_unsaved_steps():
    progress = Progress(
        saved_epoch_counts={b"\0": 3, b"\1": 2, b"\2": 2},
        next_step_index=7,
        uncovered_steps={6: UncoveredStep(batch_id=b"\0", epoch_index=2, token_count=BATCH_TOKEN_COUNT)},
    )
    assert create_plan([0] * 3, progress).take_steps(1)[0].is_replay
    progress.exceeded_budget = (1000, 1)
    for _ in range(2):
        plan = create_plan([0] * 3, progress)
        (step,) = plan.take_steps(1)
        assert not step.is_replay
        save_step(plan, step)
        progress.exceeded_budget = None
    assert [(step.index, step.epoch_index, step.is_replay) for step in plan.take_steps(8)] == [(6, 2, True)]
