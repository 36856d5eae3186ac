"""The ledger's candidates for evaluation, and the phones' reports on them."""

from dataclasses import dataclass

import sqlalchemy as sa

from splittune.store.database import Access
from splittune.store.reader import LedgerReader
from splittune.store.records import FullAdapters, RunState
from splittune.store.schema import evaluation_candidates as candidates
from splittune.store.schema import evaluation_reports as reports
from splittune.store.versions import compute_content_digest, require_intact_weights


@dataclass(frozen=True, kw_only=True)
class Candidate:
    """A retained copy of the adapters that `export` would have written. Index 0 is the run's start."""

    candidate_index: int
    shard_version_number: int
    phone_version_number: int
    token_count: int
    """Acknowledged when the copy was made."""
    is_final: bool


@dataclass(frozen=True, kw_only=True)
class EvaluationReport:
    phone_id: bytes
    candidate_index: int
    batch_id: bytes
    sums: bytes
    """`EvaluationSums` in MessagePack."""


class EvaluationLedger(LedgerReader):
    """The part of `Ledger` that the federated evaluation uses. Writes keep an existing row."""

    def list_candidates(self) -> list[Candidate]:
        with self._open_transaction() as transaction:
            return transaction.read_records(candidates, Candidate, order_by=[candidates.c.candidate_index])

    def add_candidate(self, candidate_index: int) -> None:
        # The state is read first: if the run is sealed by then, the adapters are final.
        status = self.read_status()
        is_start = candidate_index == 0
        adapters = self.read_adapters(0 if is_start else None)
        self._insert_row(
            candidates,
            candidate_index=candidate_index,
            shard_version_number=adapters.shard_version_number,
            phone_version_number=adapters.phone_version_number,
            token_count=0 if is_start else status.token_count,
            is_final=status.state is RunState.SEALED and not is_start,
            weights_digest=compute_content_digest(adapters.weights, b""),
            weights=adapters.weights,
        )

    def read_candidate_adapters(self, candidate_index: int) -> FullAdapters:
        columns = candidates.c["weights", "weights_digest", "shard_version_number", "phone_version_number"]
        with self._open_transaction() as transaction:
            query = transaction.select_rows(
                candidates, columns, candidates.c.candidate_index == candidate_index
            )
            fields = transaction.connection.execute(query).one()._asdict()
        digest = fields.pop("weights_digest")
        require_intact_weights(f"evaluation candidate {candidate_index}", digest, fields["weights"])
        return FullAdapters(**fields, is_average=candidate_index > 0)

    def save_evaluation_report(self, report: EvaluationReport) -> None:
        self._insert_row(reports, **vars(report))

    def count_evaluation_reports(self) -> int:
        with self._open_transaction(Access.UNCONFIRMED_READ) as transaction:
            return transaction.read_value(reports, sa.func.count())

    def list_evaluation_reports(self, phone_id: bytes | None = None) -> list[EvaluationReport]:
        conditions = [] if phone_id is None else [reports.c.phone_id == phone_id]
        with self._open_transaction(is_bulk=phone_id is None) as transaction:
            return transaction.read_records(reports, EvaluationReport, *conditions)

    def _insert_row(self, table: sa.Table, **values: object) -> None:
        with self._open_transaction(Access.WRITE) as transaction:
            statement = self._database.build_insert(table).on_conflict_do_nothing()
            transaction.connection.execute(statement, {"run_id": self.run_id, **values})
