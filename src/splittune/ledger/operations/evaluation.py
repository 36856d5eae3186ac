"""The candidates for evaluation, and the phones' reports on them. Writes keep an existing value."""

from splittune.errors import ConfigurationError
from splittune.ledger import events
from splittune.ledger.operations.definition import command, peek, query, scan
from splittune.ledger.records import Candidate, EvaluationReport
from splittune.ledger.state import LedgerState


@query
def list_candidates(state: LedgerState) -> list[Candidate]:
    return [state.run.candidates[index][0] for index in sorted(state.run.candidates)]


@query
def locate_candidate(state: LedgerState, candidate_index: int) -> tuple[Candidate, str]:
    if candidate_index not in state.run.candidates:
        raise ConfigurationError(
            f"candidate is {candidate_index}; the store has {sorted(state.run.candidates)}"
        )
    return state.run.candidates[candidate_index]


@command
def save_candidate(state: LedgerState, candidate: Candidate, blob_name: str) -> None:
    if candidate.candidate_index not in state.run.candidates:
        state.add_blobs(blob_name)
        state.record_event(events.CandidateAdded(candidate, blob_name))


@command
def save_evaluation_report(state: LedgerState, report: EvaluationReport) -> None:
    if report.phone_id not in state.phones.phones:
        raise ConfigurationError(f"phone_id is {report.phone_id.hex()}; no such phone is enrolled")
    saved_keys = {
        (saved.candidate_index, saved.batch_id) for saved in list_phone_reports(state, report.phone_id)
    }
    if (report.candidate_index, report.batch_id) not in saved_keys:
        state.record_event(events.ReportSaved(report))


@peek
def count_evaluation_reports(state: LedgerState) -> int:
    return state.run.phones.report_count


@query
def list_phone_reports(state: LedgerState, phone_id: bytes) -> list[EvaluationReport]:
    return state.phones.reports.get(phone_id) or []


@scan
def list_all_reports(state: LedgerState) -> list[EvaluationReport]:
    return [report for _, reports in state.phones.reports.items() for report in reports]
