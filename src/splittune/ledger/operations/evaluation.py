"""The candidates for evaluation, and the phones' reports on them. Writes keep an existing value."""

import itertools

from splittune.errors import ConfigurationError
from splittune.ledger import events
from splittune.ledger.operations.definition import command, peek, query
from splittune.ledger.records import Candidate, EvaluationReport
from splittune.ledger.run_state import RunLedger


@query
def list_candidates(state: RunLedger) -> list[Candidate]:
    return [state.run.candidates[index][0] for index in sorted(state.run.candidates)]


@query
def locate_candidate(state: RunLedger, candidate_index: int) -> tuple[Candidate, str]:
    if candidate_index not in state.run.candidates:
        raise ConfigurationError(
            f"candidate is {candidate_index}; the store has {sorted(state.run.candidates)}"
        )
    return state.run.candidates[candidate_index]


@command
def save_candidate(state: RunLedger, candidate: Candidate, blob_name: str) -> None:
    if candidate.candidate_index not in state.run.candidates:
        state.add_blobs(blob_name)
        state.record_event(events.CandidateAdded(candidate, blob_name))


@command
def save_evaluation_report(state: RunLedger, report: EvaluationReport) -> None:
    if report.phone_id not in state.phones.phones:
        raise ConfigurationError(f"phone_id is {report.phone_id.hex()}; no such phone is enrolled")
    saved_keys = {
        (saved.candidate_index, saved.batch_id) for saved in list_phone_reports(state, report.phone_id)
    }
    if (report.candidate_index, report.batch_id) not in saved_keys:
        state.record_event(events.ReportSaved(report))


@peek
def count_evaluation_reports(state: RunLedger) -> int:
    return state.run.phones.report_count


@query
def list_phone_reports(state: RunLedger, phone_id: bytes) -> list[EvaluationReport]:
    return state.phones.reports.get(phone_id) or []


@query
def list_report_page(state: RunLedger, start_index: int, phone_count: int) -> list[EvaluationReport]:
    """Return the reports of `phone_count` phones, in the order of their first reports."""
    phone_ids = itertools.islice(state.phones.reports.rows, start_index, start_index + phone_count)
    return [report for phone_id in phone_ids for report in state.phones.reports[phone_id]]
