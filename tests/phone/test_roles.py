"""A phone's role and progress at the end of a run and in the next one."""

import contextlib

import pytest

from splittune import withdraw_phone
from splittune.phone.hooks import PhoneHooks
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.state.files import DATABASE_FILE_NAME
from tests.cluster_harness import create_messages, start_harness
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import HarnessPhone

MESSAGES = ["see you soon"]
EVALUATING_SETTINGS = {"role": "evaluate", "max_wait_seconds": 60}


@pytest.fixture
def harness(tmp_path):
    values = {"codec.name": "none", "evaluation.phone_fraction": 0, "training.pace_phones": False}
    with start_harness(tmp_path, values) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        yield harness


def test_roles_survive_a_missed_run_and_a_lost_progress_record(harness):
    phones = {name: HarnessPhone(harness) for name in ("new", "training", "evaluating", "damaged")}
    phones["training"].train(MESSAGES)
    for name in ("evaluating", "damaged"):
        assert phones[name].train(MESSAGES, EVALUATING_SETTINGS).is_evaluating
    for name in ("training", "damaged"):
        phones[name].delete_progress()
        (phones[name].directory / "history.jsonl").write_bytes(b"")
    for run_name in ("second", "third"):
        harness.seal_run()
        start_next_run(harness, run_name)
        for phone in phones.values():
            assert phone.train(MESSAGES, {"max_wait_seconds": 60}).is_run_closed
        harness.runtime = PhoneRuntime(harness.run.bundle)
    roles = []
    for phone in phones.values():
        with phone.edit_state() as state:
            roles.append(state.identity.former_role)
    assert roles == ["auto", "train", "evaluate", "evaluate"]
    assert phones["damaged"].train(MESSAGES, {"max_wait_seconds": 60}).is_evaluating


@pytest.mark.parametrize("event", ["withdrawal", "lost database"])
@pytest.mark.parametrize("role", ["evaluate", "train"])
def test_only_a_phone_that_has_trained_stops_evaluating(harness, phone, event, role):
    phone.train(MESSAGES, EVALUATING_SETTINGS | {"role": role})
    if event == "withdrawal":
        assert withdraw_phone(harness.runtime, phone.directory)
    else:
        (phone.directory / DATABASE_FILE_NAME).unlink()
    harness.train_phone(0, create_messages(40))
    if event == "withdrawal" or role == "evaluate":
        assert phone.train(MESSAGES, EVALUATING_SETTINGS).is_evaluating
    harness.seal_run()
    assert bool(phone.list_trained_texts(MESSAGES, settings=EVALUATING_SETTINGS)) == (role == "evaluate")


def test_evaluating_phone_erases_its_text_if_the_run_is_sealed_during_its_session(harness, phone):
    harness.train_phone(0, create_messages(40))
    is_sealed = []

    def seal_once(samples):
        if not is_sealed:
            harness.seal_run()
            is_sealed.append(True)

    result = phone.train(MESSAGES, {"role": "evaluate"}, hooks=PhoneHooks(observe_samples=seal_once))
    assert result.is_finished and result.is_run_closed
    assert not phone.has_text_on_disk(MESSAGES[0])
