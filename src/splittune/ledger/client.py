"""The blocking client. It stores vectors as blobs, and sends only their names to the leader."""

import dataclasses
import hashlib
import secrets
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from splittune.ledger.blob_formats import encode_optimizer_vectors, encode_version
from splittune.ledger.events import RunHeader, StoredVersion
from splittune.ledger.operations import deployment, enrolment, evaluation, lifecycle, phones, rounds, updates
from splittune.ledger.reader import LedgerReader
from splittune.ledger.records import (
    AdapterVersion,
    AnyUpdate,
    Candidate,
    Outcome,
    RoundProposal,
    RunState,
    Stream,
    StreamHead,
)
from splittune.ledger.sketch import compute_sketch
from splittune.ledger.submissions import Submission, Submit, combine_sums, submit_updates
from splittune.ledger.vectors import (
    GROUP_ID_BYTES,
    LARGE_STREAM_VALUE_COUNT,
    compute_content_digest,
    compute_version_digest,
    encode_vector,
)

FILE_PART_BYTES = 2**22


@dataclasses.dataclass
class GroupCommit:
    outcomes: list[list[Outcome | None]]
    """For each submission, the result of a `Submit` function."""


class Ledger(LedgerReader):
    """Adds the write methods. Each is safe to retry after a StoreUnavailableError."""

    announce_next_run = deployment.announce_next_run
    halt_deployment = deployment.halt_deployment
    recover_deployment = deployment.recover_deployment
    append_rotation = enrolment.append_rotation
    delete_phone_references = enrolment.delete_phone_references
    enrol_phone = enrolment.enrol_phone
    retire_previous_values = enrolment.retire_previous_values
    revoke_phone = enrolment.revoke_phone
    withdraw_phone = enrolment.withdraw_phone
    restore_withdrawals = enrolment.restore_withdrawals
    write_metadata = deployment.write_metadata
    save_evaluation_report = evaluation.save_evaluation_report
    archive_run = lifecycle.archive_run
    delete_run = lifecycle.delete_run
    finish_run = lifecycle.finish_run
    halt_run = lifecycle.halt_run
    seal_run = lifecycle.seal_run
    set_moved_to = deployment.set_moved_to
    set_run_state = lifecycle.set_run_state
    add_traffic = phones.add_traffic
    record_completion = phones.record_completion
    report_plan = phones.report_plan
    resume_phone = phones.resume_phone

    def add_run(
        self, header: RunHeader, weights: Mapping[Stream, np.ndarray], phone_canonical: bytes
    ) -> None:
        """Create this client's run at version 0. `store_file` must have stored the header's files."""
        versions = {}
        for stream, canonical in ((Stream.SHARD, b""), (Stream.PHONE, phone_canonical)):
            content_digest = compute_content_digest(weights[stream], canonical)
            digest = compute_version_digest(self.run_id, content_digest)
            version = AdapterVersion(
                stream=stream, number=0, digest=digest, weights=weights[stream], canonical=canonical
            )
            [name] = self.connection.write_blobs([encode_version(version)])
            versions[stream] = StoredVersion(0, digest, content_digest, 0, name)
        self.call(deployment.save_run, self.run_id, header, versions)

    def store_file(self, content: bytes) -> tuple[bytes, ...]:
        """Store the parts of a file that no run has stored yet, and return the digests of all its parts."""
        parts = [
            content[start : start + FILE_PART_BYTES] for start in range(0, len(content), FILE_PART_BYTES)
        ]
        digests = tuple(hashlib.sha256(part).digest() for part in parts)
        for digest in self.call(deployment.list_missing_file_parts, digests):
            [name] = self.connection.write_blobs([parts[digests.index(digest)]])
            self.call(deployment.save_file_part, digest, name)
        return digests

    def commit_group(
        self, shard_id: str, group: Sequence[AnyUpdate], submit: Submit | None = None
    ) -> list[Outcome]:
        """Do `submit_updates`, by default with commits of this client."""
        return submit_updates(self.run_constants, shard_id, group, submit or self.commit_submission)

    def commit_submission(self, submission: Submission) -> list[Outcome | None]:
        return self.commit_submissions([submission]).outcomes[0]

    def commit_submissions(self, submissions: Sequence[Submission]) -> GroupCommit:
        """Save every submission whose updates are all new, normally with one sum for each stream."""
        commit = GroupCommit([[] for _ in submissions])
        batches = [list(range(len(submissions)))]
        while batches:
            indices = batches.pop()
            outcomes = self._commit_together([submissions[index] for index in indices])
            for index in indices:
                sums = submissions[index].sums
                commit.outcomes[index] = [next(outcomes[key]) for key in sums for _ in sums[key].updates]
            undecided = [index for index in indices if not any(commit.outcomes[index])]
            if 0 < len(undecided) < len(indices):
                batches.append(undecided)
            elif len(undecided) > 1:
                # Two of the submissions conflict with each other.
                batches += [undecided[len(undecided) // 2 :], undecided[: len(undecided) // 2]]
        return commit

    def _commit_together(self, submissions: list[Submission]) -> dict[Stream, Iterator[Outcome | None]]:
        all_sums = [item.sums for item in submissions]
        totals = {
            stream: combine_sums(self.run_constants, stream, sums)
            for stream in Stream
            if (sums := [item[stream] for item in all_sums if stream in item])
        }
        names = self.connection.write_blobs([total.gradient_sum for total in totals.values()])
        stored_sums = {
            stream: updates.StoredSum(
                secrets.token_bytes(GROUP_ID_BYTES), name, total.rounding_sketch, total.updates
            )
            for (stream, total), name in zip(totals.items(), names, strict=True)
        }
        shard_ids = ",".join(sorted({item.shard_id for item in submissions}))
        if (decisions := self.call(updates.commit_updates, shard_ids, stored_sums)) is not None:
            return {stream: (item.outcome for item in items) for stream, items in decisions.items()}
        return {key: iter(updates.build_receipts(key, total.updates)) for key, total in totals.items()}

    def commit_round(self, proposal: RoundProposal) -> bool:
        """Return False, changing nothing, if the proposal is out of date or the run is halted."""
        head = proposal.head
        contents = {"version": encode_version(head.version)}
        if not head.pending_average_weights:
            contents["average"] = encode_vector(head.optimizer.average)
        if head.version.weights.size < LARGE_STREAM_VALUE_COUNT:
            contents["state"] = encode_optimizer_vectors(head.optimizer)
        names = dict(zip(contents, self.connection.write_blobs(list(contents.values())), strict=True))
        computed = rounds.ComputedRound(
            stream=head.version.stream,
            parent_digest=proposal.parent_digest,
            digest=head.version.digest,
            content_digest=proposal.content_digest,
            group_ids=tuple(group.group_id for group in proposal.groups),
            sketch=compute_sketch(proposal.gradient_sum, self.run_id),
            learning_rate=proposal.learning_rate,
            gradient_norm=proposal.gradient_norm,
            mean_staleness=proposal.mean_staleness,
            progress=proposal.progress,
            scalars=head.optimizer.scalars,
            pending_average_weights=head.pending_average_weights,
            version_blob_name=names["version"],
            average_blob_name=names.get("average"),
            state_blob_name=names.get("state"),
        )
        return self.call(rounds.save_round, computed)

    def save_optimizer_state(self, head: StreamHead, max_round_count: int) -> bool:
        """Save the momentum and covariances. Return False if `max_round_count` rounds followed."""
        [name] = self.connection.write_blobs([encode_optimizer_vectors(head.optimizer)])
        max_number = head.version.number + max_round_count - 1
        return self.call(rounds.save_optimizer_blob, head.version.stream, max_number, name)

    def add_candidate(self, candidate_index: int) -> None:
        """Retain a copy of the adapters that `export` would write, unless the index has one."""
        # The state is read first: if the run is sealed by then, the adapters are final.
        status = self.read_status()
        is_start = candidate_index == 0
        adapters = self.read_adapters(0 if is_start else None)
        candidate = Candidate(
            candidate_index=candidate_index,
            shard_version_number=adapters.shard_version_number,
            phone_version_number=adapters.phone_version_number,
            token_count=0 if is_start else status.token_count,
            is_final=status.state is RunState.SEALED and not is_start,
        )
        [name] = self.connection.write_blobs([encode_vector(adapters.weights)])
        self.call(evaluation.save_candidate, candidate, name)
