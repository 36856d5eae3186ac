"""When the export of a sealed run is final."""

import pytest

from splittune.config.evaluation import EvaluationSettings
from splittune.evaluation.results import read_federated_results
from splittune.evaluation.schedule import select_candidate
from splittune.report.version_selection import select_version
from tests.evaluation.test_results import create_noisy_regression, create_report
from tests.run.test_next_run_inputs import create_sealed_run  # noqa: F401
from tests.run.test_succession import seal_run


@pytest.fixture
def ledger(create_sealed_run, monkeypatch):  # noqa: F811
    """The ledger of a sealed run with 21 evaluating phones."""
    monkeypatch.setattr("tests.run.test_next_run_inputs.seal_run", lambda run: None)
    run = create_sealed_run()
    with run.open_ledger() as ledger:
        for index in range(21):
            ledger.enrol_phone(bytes([index]), is_evaluating=True)
        seal_run(run)
        yield ledger


def save_losses(ledger, losses_by_candidate):
    for candidate_index, losses in enumerate(losses_by_candidate):
        ledger.add_candidate(candidate_index)
        for phone_index, loss in enumerate(losses):
            ledger.save_evaluation_report(create_report(phone_index, candidate_index, loss))


def test_export_does_not_wait_for_fewer_phones_than_min_group_size(ledger):
    save_losses(ledger, [[4.0] * 4, []])
    assert not select_version(ledger, EvaluationSettings()).awaits_evaluation


def test_export_waits_while_the_final_candidates_baseline_is_undecided(ledger):
    save_losses(ledger, [[4.0] * 21, [3.0] * 21, *[create_noisy_regression(11)[:11]] * 2])
    assert select_version(ledger, EvaluationSettings()).awaits_evaluation


def test_withdrawal_of_phones_that_have_reported_does_not_decide_the_export(ledger):
    save_losses(ledger, [[4.0] * 21, [3.0] * 21, create_noisy_regression(11)[:11]])
    for index in range(1, 11):
        ledger.withdraw_phone(bytes([index]))
    assert select_version(ledger, EvaluationSettings()).awaits_evaluation


def test_phones_with_changing_text_evaluate_the_eighth_candidate_after_most_others_withdrew(ledger):
    save_losses(ledger, [[4.0] * 21])
    for index in range(5, 21):
        ledger.withdraw_phone(bytes([index]))
    for newest_index in range(1, 8):
        ledger.add_candidate(newest_index)
        baselines = read_federated_results(ledger, EvaluationSettings()).list_baseline_indexes(newest_index)
        batch_id = bytes([newest_index])
        for phone_index in range(5):
            reports = ledger.list_evaluation_reports(bytes([phone_index]))
            while (index := select_candidate(reports, batch_id, baselines, newest_index)) is not None:
                reports.append(create_report(phone_index, index, 4 - index / 10, batch_id))
                ledger.save_evaluation_report(reports[-1])
    assert read_federated_results(ledger, EvaluationSettings()).latest.candidate.candidate_index == 7


def test_export_does_not_wait_if_the_final_candidate_is_better_than_all_baselines(ledger):
    undecided_losses = [2.0] + [3.05] * 19
    save_losses(ledger, [[4.0] * 21, [3.0] * 21, undecided_losses, [1.5] * 20])
    assert not select_version(ledger, EvaluationSettings()).awaits_evaluation


def test_export_does_not_wait_for_phones_that_withdrew_without_a_report(ledger):
    save_losses(ledger, [[4.0] * 21, [3.0] * 21, create_noisy_regression(11)[:11]])
    for index in range(5, 21):
        ledger.withdraw_phone(bytes([index]))
    assert not select_version(ledger, EvaluationSettings()).awaits_evaluation


def test_export_waits_if_few_phones_compared_the_final_candidate_with_an_earlier_baseline(ledger):
    save_losses(ledger, [[4.0] * 21, [3.0] * 21, [2.0] + [3.05] * 19, [1.5] * 5])
    for phone_index in range(5, 20):
        for candidate_index, loss in ((0, 4.0), (2, 3.05), (3, 3.05)):
            ledger.save_evaluation_report(create_report(phone_index, candidate_index, loss, b"new text"))
    assert select_version(ledger, EvaluationSettings()).awaits_evaluation


def test_archived_run_awaits_no_evaluation(ledger):
    save_losses(ledger, [[4.0] * 21, [3.0] * 21, *[create_noisy_regression(11)[:11]] * 2])
    ledger.archive_run()
    assert not select_version(ledger, EvaluationSettings()).awaits_evaluation
