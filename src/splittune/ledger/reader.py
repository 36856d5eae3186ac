"""The blocking client's read methods."""

import functools
import itertools
import logging
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Self, TypeVar

import numpy as np

from splittune.errors import ConfigurationError, LedgerRollbackError, ObjectLostError
from splittune.ledger.blob_formats import decode_optimizer_vectors, decode_version
from splittune.ledger.connection import Connection
from splittune.ledger.encoding import decode_value
from splittune.ledger.events import StoredVersion
from splittune.ledger.operations import (
    Operation,
    deployment,
    enrolment,
    evaluation,
    lifecycle,
    phones,
    rounds,
)
from splittune.ledger.operations.rounds import StoredHead
from splittune.ledger.records import (
    AdapterVersion,
    EvaluationReport,
    FullAdapters,
    RoundRecord,
    ShardUpdateRecord,
    Stream,
    StreamHead,
    UpdateRecord,
)
from splittune.ledger.submissions import RunConstants
from splittune.ledger.update_rows import PhoneRows, sort_update_rows
from splittune.ledger.vectors import (
    DamagedWeightsError,
    compute_content_digest,
    decode_compact_vector,
    decode_vector,
)
from splittune.training.optimizer_state import OptimizerState, update_average

REPORT_PAGE_PHONE_COUNT = 1024
MAX_READ_COUNT = 5
"""The attempts to read blobs that a running leader may replace meanwhile."""

logger = logging.getLogger(__name__)

Location = TypeVar("Location")
Result = TypeVar("Result")

_EMPTY_VECTOR = np.zeros(0, np.float32)


class LedgerReader:
    """Blocking and thread-safe. Results are durable, except those of the `peek_` methods.

    Every method raises StoreUnavailableError on an unknown outcome, LedgerRollbackError if the store has no
    log, and RunNotFoundError if that lacks the run. `ledger.operations` documents those without vectors.
    """

    is_phone_revoked = enrolment.is_phone_revoked
    list_revocations = enrolment.list_revocations
    list_rotations = enrolment.list_rotations
    list_used_tokens = enrolment.list_used_tokens
    is_phone_enrolled = enrolment.is_phone_enrolled
    select_unrevoked_phones = enrolment.select_unrevoked_phones
    list_runs = deployment.list_runs
    read_deployment_view = deployment.read_deployment_view
    read_metadata = deployment.read_metadata
    count_evaluation_reports = evaluation.count_evaluation_reports
    list_candidates = evaluation.list_candidates
    list_phone_reports = evaluation.list_phone_reports
    read_activity = lifecycle.read_activity
    read_header = lifecycle.read_header
    read_manifest = lifecycle.read_manifest
    read_moved_to = deployment.read_moved_to
    read_status = lifecycle.read_status
    read_view = lifecycle.read_view
    find_phone_update = phones.find_phone_update
    find_saved_step = phones.find_saved_step
    has_receipt = phones.has_receipt
    list_saved_steps = phones.list_saved_steps
    peek_active_batches = phones.peek_active_batches
    peek_finished_phones = phones.peek_finished_phones
    read_checkpoint = phones.read_checkpoint
    read_largest_participation = phones.read_largest_participation
    read_participation = phones.read_participation
    read_phone = phones.read_phone
    read_traffic = phones.read_traffic
    list_exportable_versions = rounds.list_exportable_versions
    list_incomplete_versions = rounds.list_incomplete_versions
    list_retained_versions = rounds.list_retained_versions
    peek_backlog = rounds.peek_backlog
    read_version_digest = rounds.read_version_digest

    def __init__(self, connection: Connection, run_id: bytes) -> None:
        self.connection = connection
        self.run_id = run_id

    def call(self, operation: Operation[..., Result], *args: Any) -> Result:
        return self.connection.call(operation, self.run_id, *args)

    def close(self) -> None:
        self.connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @functools.cached_property
    def run_constants(self) -> RunConstants:
        return self.call(lifecycle.read_run_constants)

    @functools.cached_property
    def _joint_version_count(self) -> int:
        return self.read_header().joint_version_count

    def find_version(self, stream: Stream, number: int | None = None) -> AdapterVersion | None:
        """Return a version, by default the latest, or None if it is pruned or does not exist yet.

        Unlike `read_version`, it does not compare the weights with their digest.
        """
        return self._read_located(
            f"the {stream} version" if number is None else f"{stream} version {number}",
            lambda: self.call(rounds.locate_version, stream, number),
            lambda found: decode_version(stream, found, self._read_blob(found.blob_name)) if found else None,
        )

    def read_version(self, stream: Stream, number: int | None = None) -> AdapterVersion:
        return self._read_located(
            f"the {stream} version" if number is None else f"{stream} version {number}",
            lambda: self.call(rounds.require_version, stream, number),
            functools.partial(self._load_version, stream),
        )

    def read_latest_descendant(self, held: AdapterVersion) -> AdapterVersion:
        """Return the latest version of a stream. Raises LedgerRollbackError if its chain lacks `held`."""
        if self.read_version_digest(held.stream, held.number) != held.digest:
            raise LedgerRollbackError(
                f"the store lacks {held.stream} version {held.number}, which a shard has used"
            )
        return self.read_version(held.stream)

    def read_average(self, stream: Stream) -> np.ndarray:
        """Return the running average of the latest version, which is empty before the first round."""
        return self._read_located(
            f"the average of the {stream} stream",
            lambda: self.call(rounds.locate_heads)[stream],
            functools.partial(self._load_average, stream),
        )

    def read_adapters(self, number: int | None = None) -> FullAdapters:
        """Return both streams' running averages, or shard version `number` with its phone version."""
        if number is None:
            locate_heads = functools.partial(self.call, rounds.locate_heads)
            return self._read_located("a running average", locate_heads, self._load_averages)
        locate_versions = functools.partial(self.call, rounds.locate_adapters, number)
        return self._read_located(f"version {number}", locate_versions, self._load_adapters)

    def find_adapters(self, number: int) -> FullAdapters | None:
        """Like `read_adapters`, but return None if the shard version or its phone version is not retained."""
        try:
            return self.read_adapters(number)
        except ConfigurationError:
            if number in self.list_exportable_versions():
                raise
            return None

    def read_candidate_adapters(self, candidate_index: int) -> FullAdapters:
        candidate, blob_name = self.call(evaluation.locate_candidate, candidate_index)
        blob = self._read_located(
            f"evaluation candidate {candidate_index}", lambda: blob_name, self._read_blob
        )
        return FullAdapters(
            weights=decode_vector(blob),
            shard_version_number=candidate.shard_version_number,
            phone_version_number=candidate.phone_version_number,
            is_average=candidate_index > 0,
        )

    def list_evaluation_reports(self, phone_id: bytes | None = None) -> list[EvaluationReport]:
        if phone_id is not None:
            return self.list_phone_reports(phone_id)
        indices = itertools.count(step=REPORT_PAGE_PHONE_COUNT)
        pages = (self.call(evaluation.list_report_page, index, REPORT_PAGE_PHONE_COUNT) for index in indices)
        return [report for page in itertools.takewhile(bool, pages) for report in page]

    def iterate_file_parts(self, digests: Sequence[bytes]) -> Iterator[bytes]:
        return map(self._read_blob, self.call(deployment.locate_file_parts, digests))

    def peek_gradient_sums(self, group_ids: Sequence[bytes]) -> dict[bytes, np.ndarray]:
        """Return the sums of those groups that are still unclaimed."""

        def load_sums(names: dict[bytes, str]) -> dict[bytes, np.ndarray]:
            blobs = self.connection.read_blobs(list(names.values()))
            return dict(zip(names, map(decode_compact_vector, blobs), strict=True))

        locate_sums = functools.partial(self.call, rounds.locate_sums, group_ids)
        return self._read_located("an acknowledged gradient sum", locate_sums, load_sums)

    def peek_head(self, stream: Stream) -> StreamHead:
        """A lost average restarts from the next version. Lost momentum and covariances restart from 0."""
        return self._read_located(
            f"the latest {stream} version",
            lambda: self.call(rounds.locate_heads)[stream],
            functools.partial(self._load_head, stream),
        )

    def iterate_rounds(self, stream: Stream, start_number: int = 0) -> Iterator[RoundRecord]:
        pages, recent_rounds = self.call(rounds.locate_rounds, stream, start_number)
        for page in pages:
            records = decode_value(self._read_blob(page.blob_name), list[RoundRecord])
            yield from records[max(start_number - page.start_number, 0) :]
        yield from recent_rounds

    def list_rounds(self, stream: Stream) -> list[RoundRecord]:
        """Return the rounds that applied updates: all but round 0."""
        return list(self.iterate_rounds(stream, 1))

    def iterate_phone_rows(self) -> Iterator[PhoneRows]:
        """Read the log since the run's start, and yield the updates of each phone, all as of one position."""
        records = self.connection.iterate_records(self.call(lifecycle.read_first_log_index))
        return sort_update_rows(records, self.run_id)

    def iterate_updates(self) -> Iterator[ShardUpdateRecord]:
        """Yield the shard updates ordered by phone ID and step index."""
        return (step for rows in self.iterate_phone_rows() for step in rows.steps)

    def iterate_phone_updates(self) -> Iterator[UpdateRecord]:
        """Yield the phone updates in the same order."""
        return (update for rows in self.iterate_phone_rows() for update in rows.phone_updates)

    def _read_blob(self, name: str) -> bytes:
        return self.connection.read_blobs([name])[0]

    def _read_located(
        self, description: str, locate: Callable[[], Location], load: Callable[[Location], Result]
    ) -> Result:
        """A blob that is missing is lost only if the ledger still refers to it."""
        location = locate()
        for _ in range(MAX_READ_COUNT - 1):
            try:
                return load(location)
            except ObjectLostError as error:
                previous, location = location, locate()
                if previous == location:
                    raise _build_damage_error(f"{description} is lost ({error})") from None
        return load(location)

    def _load_version(self, stream: Stream, stored: StoredVersion) -> AdapterVersion:
        version = decode_version(stream, stored, self._read_blob(stored.blob_name))
        is_intact = compute_content_digest(version.weights, version.canonical) == stored.content_digest
        if not is_intact and version.number >= self._joint_version_count:
            raise _build_damage_error(f"{stream} version {version.number} does not match its digest")
        return version

    def _load_average(self, stream: Stream, head: StoredHead) -> np.ndarray:
        name = head.optimizer.average_blob_name
        average = decode_vector(self._read_blob(name)) if name else _EMPTY_VECTOR
        for stored, weight in zip(head.versions, head.optimizer.pending_average_weights, strict=False):
            average = update_average(average, self._load_version(stream, stored).weights, weight)
        return average

    def _load_averages(self, heads: dict[Stream, StoredHead]) -> FullAdapters:
        streams = (Stream.PHONE, Stream.SHARD)
        averages = [self._load_average(stream, heads[stream]) for stream in streams]
        parts = [
            average if average.size else self._load_version(stream, heads[stream].versions[-1]).weights
            for stream, average in zip(streams, averages, strict=True)
        ]
        return FullAdapters(
            weights=np.concatenate(parts),
            shard_version_number=heads[Stream.SHARD].versions[-1].number,
            phone_version_number=heads[Stream.PHONE].versions[-1].number,
            is_average=any(average.size for average in averages),
        )

    def _load_adapters(self, versions: tuple[StoredVersion, StoredVersion]) -> FullAdapters:
        parts = map(self._load_version, (Stream.PHONE, Stream.SHARD), versions)
        return FullAdapters(
            weights=np.concatenate([part.weights for part in parts]),
            shard_version_number=versions[1].number,
            phone_version_number=versions[0].number,
            is_average=False,
        )

    def _load_head(self, stream: Stream, head: StoredHead) -> StreamHead:
        version = self._load_version(stream, head.versions[-1])
        momentum = covariances = _EMPTY_VECTOR
        try:
            if name := head.optimizer.state_blob_name:
                momentum, covariances = decode_optimizer_vectors(self._read_blob(name))
        except ObjectLostError as error:
            logger.error("the momentum and covariances of the %s stream restart, because %s", stream, error)
        try:
            average, is_average_damaged = self._load_average(stream, head), False
        except (ObjectLostError, DamagedWeightsError) as error:
            logger.error("the next round restarts the running average, because %s", error)
            average, is_average_damaged = _EMPTY_VECTOR, True
        scalars = dict(head.optimizer.scalars)
        return StreamHead(
            version=version,
            optimizer=OptimizerState(
                momentum=momentum, covariances=covariances, average=average, scalars=scalars
            ),
            pending_average_weights=head.optimizer.pending_average_weights,
            is_average_damaged=is_average_damaged,
        )


def _build_damage_error(finding: str) -> DamagedWeightsError:
    return DamagedWeightsError(
        f"{finding}: the store is damaged; `splittune verify` lists all damaged weights, and "
        "`export --version` takes any other retained version"
    )
