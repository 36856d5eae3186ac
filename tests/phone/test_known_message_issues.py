"""Cases in which neither the phone nor a server has evidence about a message."""

import shutil

import pytest

from splittune import Message, withdraw_phone
from splittune.phone.step.plan import StepPlan
from splittune.protocol.messages import StepStage
from tests.cluster_harness import create_messages
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import SimulatedCrashError, create_crash_hooks
from tests.phone.test_keyboard_app import AppPhone, start_own_harness

FIRST, SECOND, THIRD = MESSAGES = [Message(1, "see you"), Message(2, "on my way home"), Message(3, "ok")]


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_issue("the checkpoint has only the count and the highest of the IDs that lost sessions held")
def test_restore_skips_no_message_that_a_lost_session_has_not_sent(phone, tmp_path):
    phone.train([FIRST])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train([FIRST, THIRD])
    phone.directory = tmp_path / "backup"
    assert phone.list_trained_texts(MESSAGES) == {SECOND.text}


@mark_known_issue("a backup from before the first call has no identity")
def test_backup_from_before_the_first_call_repeats_no_message(phone):
    phone.train(MESSAGES)
    shutil.rmtree(phone.directory)
    assert not phone.list_trained_texts(MESSAGES)


@mark_known_issue("a plain string has no record after its run")
def test_partly_sent_string_repeats_no_token_after_a_withdrawal(phone):
    text, samples = " ".join(create_messages(80)), []
    with pytest.raises(SimulatedCrashError):
        hooks = create_crash_hooks(StepStage.COMMITTED, observe_samples=samples.extend)
        phone.train([text], {"pipeline_depth": 1}, hooks=hooks)
    withdraw_phone(phone.harness.runtime, phone.directory)
    assert phone.harness.runtime.tokenizer.decode(samples[0][1:]) not in phone.list_trained_texts([text])


@mark_known_issue("another text under an ID that no list has lacked is an edit")
def test_id_that_is_reused_between_two_calls_is_trained(phone):
    phone.train([FIRST])
    assert phone.list_trained_texts([Message(FIRST.id, SECOND.text)]) == {SECOND.text}


@mark_known_issue("only strings with all their epochs are recognized after an empty list")
def test_unfinished_string_that_returns_repeats_no_epoch(phone):
    phone.train([FIRST.text], max_epochs=1)
    phone.train([])
    phone.train([FIRST.text])
    assert [step.epoch_index for step in phone.list_saved_steps()].count(0) == 1


@mark_known_issue("a replay needs the erased text")
def test_step_of_a_kill_trains_both_adapters_although_its_batch_loses_a_message(phone):
    with pytest.raises(SimulatedCrashError):
        phone.train(MESSAGES, hooks=create_crash_hooks(StepStage.COMMITTED))
    phone.train(MESSAGES[1:])
    assert 0 in phone.list_covered_step_indexes()


@mark_known_issue("later checkpoints must cover the highest ID, since a restore may bring its message back")
def test_deletion_erases_the_highest_id(phone):
    phone.train([Message("sms/+15550100", FIRST.text)])
    phone.train([])
    assert not phone.has_text_on_disk("sms/+15550100")


@mark_known_issue("the checkpoint's count of sent batches also covers an earlier batch that never arrived")
def test_lost_request_is_trained_in_the_next_run_although_a_later_batch_was_saved(tmp_path):
    with start_own_harness(tmp_path) as harness:
        phone = AppPhone(harness, tmp_path / "app")
        phone.run_app([FIRST], create_crash_hooks(StepStage.BEFORE_COMMIT))
        with phone.edit_state() as state:
            (lost_id,) = state.run.batches
        release_batch = StepPlan.release_batch
        with pytest.MonkeyPatch.context() as patch:
            # The later batch overtakes the retry, which the run's end then prevents.
            patch.setattr(
                StepPlan, "release_batch", lambda plan, key: key == lost_id or release_batch(plan, key)
            )
            phone.run_app([FIRST, SECOND])
        if {step.batch_id == lost_id for step in phone.list_saved_steps()} != {False}:
            pytest.fail("the first run must save only the later batch")
        harness.seal_run()
        start_next_run(harness, "second")
        assert phone.run_app(MESSAGES) == {FIRST.text, THIRD.text}
