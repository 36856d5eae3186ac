from unittest import mock

from splittune.config.data import SampleSettings
from splittune.phone.state.records import BatchRecord, RunRecord
from splittune.phone.state.run import PhoneRun
from splittune.phone.step.plan import StepPlan
from splittune.protocol.messages import ListedStep, Receipt

BATCH_TOKEN_COUNT = 2


def create_run(cohort_indexes):
    batches = {
        bytes([index]): BatchRecord(cohort_index=cohort, token_count=BATCH_TOKEN_COUNT)
        for index, cohort in enumerate(cohort_indexes)
    }
    record = RunRecord(samples=SampleSettings(), epoch_count=3, tokenizer_id="", batches=batches)
    return PhoneRun(mock.Mock(find_record=lambda *arguments: None), b"run", record)


def create_plan(run, seed=0):
    plan = StepPlan(run, seed)
    plan.rebuild_queue()
    return plan


def record_step(plan, step_index, batch_id, epoch_index):
    plan.record_saved_step(ListedStep(Receipt(step_index, bytes(8), bytes(16)), batch_id, epoch_index))


def save_step(plan, step):
    record_step(plan, step.step_index, step.batch_id, step.epoch_index)
    plan.release_batch(step.batch_id)


def save_all_steps(plan):
    visits = []
    while steps := plan.take_steps(1):
        save_step(plan, steps[0])
        visits.append((steps[0].epoch_index, steps[0].batch_id[0]))
    return visits


def test_each_epoch_visits_every_batch_in_its_own_seeded_order():
    plan = create_plan(create_run([0] * 8))
    visits = save_all_steps(plan)
    assert [epoch for epoch, _ in visits] == [0] * 8 + [1] * 8 + [2] * 8
    orders = {tuple(batch for epoch, batch in visits if epoch == index) for index in range(3)}
    assert [sorted(order) for order in orders] == [list(range(8))] * 3
    assert (
        visits
        == save_all_steps(create_plan(create_run([0] * 8)))
        != save_all_steps(create_plan(create_run([0] * 8), seed=1))
    )
    assert plan.remaining_token_count == 0
    assert plan.planned_token_count == 24 * BATCH_TOKEN_COUNT


def test_batch_is_handed_out_once_at_a_time():
    plan = create_plan(create_run([0, 0]))
    first, second = plan.take_steps(8)
    assert plan.take_steps(8) == []
    save_step(plan, second)
    assert [(step.batch_id, step.epoch_index, step.step_index) for step in plan.take_steps(8)] == [
        (second.batch_id, 1, 2)
    ]
    plan.release_batch(first.batch_id)
    assert plan.take_steps(8) == [first]


def test_steps_stay_unconfirmed_until_all_lower_indexes_are_saved():
    run = create_run([0] * 3)
    plan = create_plan(run)
    steps = plan.take_steps(3)
    for index, expected in ((2, 0), (0, 1), (1, 3)):
        save_step(plan, steps[index])
        assert run.progress.first_unconfirmed_index == expected


def test_index_that_another_batch_was_saved_under_is_replaced():
    run = create_run([0])
    run.batches[b"deleted batch"] = BatchRecord()
    plan = create_plan(run)
    (step,) = plan.take_steps(1)
    record_step(plan, step.step_index, b"deleted batch", 0)
    plan.rebuild_queue()
    assert [(retry.step_index, retry.epoch_index) for retry in plan.take_steps(1)] == [
        (step.step_index + 1, 0)
    ]


def test_recording_a_step_twice_counts_it_once():
    run = create_run([0])
    plan = create_plan(run)
    for step_index in (0, 1, 0, 1):
        record_step(plan, step_index, b"\0", step_index)
    assert (run.saved_step_count, plan.remaining_token_count) == (2, BATCH_TOKEN_COUNT)


def test_max_epochs_completes_the_current_epoch_of_each_cohort():
    run = create_run([0, 0, 1])
    run.batches[b"\0"].saved_epoch_count, run.batches[b"\1"].saved_epoch_count = 2, 1
    plan = create_plan(run)
    plan.limit_epochs(1)
    plan.rebuild_queue()
    assert save_all_steps(plan) == [(0, 2), (1, 1)]
