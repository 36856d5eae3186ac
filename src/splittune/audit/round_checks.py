"""Checks of one stream's rounds: the hash chain, and that they applied each update exactly once.

The run may still be training. Sums are checked for the rounds and groups that were committed before the
first update was read, because only their updates are certain to be seen.
"""

import itertools
from collections.abc import Sequence

import numpy as np

from splittune.audit.findings import Check, Findings
from splittune.ledger.operations import audit
from splittune.ledger.reader import LedgerReader
from splittune.ledger.records import GroupRecord, RoundRecord, RunState, Stream, UpdateRecord
from splittune.ledger.sketch import SKETCH_SIZE, compute_sketch
from splittune.ledger.vectors import (
    GROUP_ID_BYTES,
    DamagedWeightsError,
    compute_content_digest,
    compute_version_digest,
    decode_vector,
)

SKETCH_TOLERANCE = 1e-5
"""Rounding error of float32 sums, relative to the sum of the updates' sketch norms."""
MIN_SKETCH_TOLERANCE = 1e-30
"""The rounding error of denormal values is absolute."""
COUNT_NAMES = ("update_count", "sample_count", "token_count")
BATCH_UPDATE_COUNT = 512
"""The NumPy calls for one phone would cost more than all its other checks."""
_GROUP_ID_TYPE = f"S{GROUP_ID_BYTES}"


def _get_counts(record: RoundRecord | GroupRecord) -> list[int]:
    return [getattr(record, name) for name in COUNT_NAMES]


class RoundChecker:
    """Call `add_updates` with all updates, then `check_sums`. It keeps 24 bytes for each group."""

    def __init__(self, ledger: LedgerReader, stream: Stream, findings: Findings) -> None:
        self._ledger = ledger
        self._stream = stream
        self._joint_version_count = ledger.read_header().joint_version_count
        self._findings = findings
        self._digests: dict[int, bytes | None] = {}
        self._next_number = 0
        self._pending_updates: list[UpdateRecord] = []
        # A target is a round, or a group that awaits one: a sum that its updates must add up to.
        self._target_names: list[str] = []
        self._expected_counts: list[list[int]] = []
        self._expected_sketches: list[np.ndarray] = []
        self._group_ids_by_target: list[bytes] = []
        self._unknown_groups: dict[bytes, str] = {}
        """Groups that no target held when the check began, each with the name of one of its updates."""

        self._read_rounds()
        self._read_unclaimed_groups()
        self._index_groups()
        self._counts = np.zeros((len(self._target_names), len(COUNT_NAMES)), np.int64)
        self._sketch_sums = np.zeros((len(self._target_names), SKETCH_SIZE))
        self._sketch_norm_sums = np.zeros(len(self._target_names))

    def find_digest(self, version_number: int) -> bytes | None:
        if version_number not in self._digests:
            self._digests[version_number] = self._ledger.read_version_digest(self._stream, version_number)
        return self._digests[version_number]

    def add_updates(self, updates: Sequence[UpdateRecord]) -> None:
        self._pending_updates += updates
        if len(self._pending_updates) >= BATCH_UPDATE_COUNT:
            self._sum_pending_updates()

    def list_target_names(self, updates: Sequence[UpdateRecord]) -> list[str]:
        """Return the name of the round or unclaimed group of each update that was in one at the start."""
        return [self._target_names[target] for target in self._find_targets(updates)[1]]

    def _find_targets(self, updates: Sequence[UpdateRecord]) -> tuple[np.ndarray, np.ndarray]:
        """Return whether each update has a target, and the targets of those that have."""
        group_ids = np.array([update.group_id for update in updates], _GROUP_ID_TYPE)
        indices = np.searchsorted(self._group_ids, group_ids)
        is_known = indices < len(self._group_ids)
        is_known[is_known] = self._group_ids[indices[is_known]] == group_ids[is_known]
        return is_known, self._group_targets[indices[is_known]]

    def _sum_pending_updates(self) -> None:
        updates, self._pending_updates = self._pending_updates, []
        self._findings.update_counts[self._stream] += len(updates)
        self._findings.item_counts[Check.ONE_ROUND] += len(updates)
        is_known, targets = self._find_targets(updates)
        for update in itertools.compress(updates, (~is_known).tolist()):
            self._unknown_groups[update.group_id] = (
                f"the {self._stream} update of step {update.step_index} of phone {update.phone_id.hex()}"
            )
        if known := list(itertools.compress(updates, is_known.tolist())):
            self._findings.item_counts[Check.SKETCHES_MATCH] += len(known)
            values = decode_vector(b"".join([update.encoded_sketch for update in known]))
            sketches = values.reshape(len(known), SKETCH_SIZE).astype(np.float64)
            counts = [
                [1] * len(known),
                [item.sample_count for item in known],
                [item.token_count for item in known],
            ]
            np.add.at(self._counts, targets, np.transpose(counts))
            np.add.at(self._sketch_sums, targets, sketches)
            np.add.at(self._sketch_norm_sums, targets, np.linalg.norm(sketches, axis=1))

    def check_sums(self) -> None:
        self._sum_pending_updates()
        add_violation = self._findings.add_violation
        for target, name in enumerate(self._target_names):
            counts = self._counts[target].tolist()
            expected_counts = self._expected_counts[target]
            if counts != expected_counts:
                add_violation(
                    Check.ONE_ROUND,
                    f"{name} has {expected_counts} updates, samples and tokens; its updates have {counts}",
                )
            distance = np.linalg.norm(self._sketch_sums[target] - self._expected_sketches[target])
            tolerance = SKETCH_TOLERANCE * self._sketch_norm_sums[target] + MIN_SKETCH_TOLERANCE
            if not distance <= tolerance:
                add_violation(
                    Check.SKETCHES_MATCH,
                    f"the sketch of {name} is {distance:.3g} from its updates' sum; at most {tolerance:.3g}",
                )
        # In this order, a group that is claimed between the two reads is seen at least once.
        for group in self._ledger.call(audit.read_backlog).groups[self._stream]:
            self._unknown_groups.pop(group.group_id, None)
        for record in self._ledger.iterate_rounds(self._stream, self._next_number):
            for group_id in record.group_ids:
                self._unknown_groups.pop(group_id, None)
        for update_name in self._unknown_groups.values():
            add_violation(Check.ONE_ROUND, f"{update_name} is in no round, and does not await one")

    def _add_target(self, name: str, counts: list[int], sketch: np.ndarray, ids: Sequence[bytes]) -> None:
        self._target_names.append(name)
        self._expected_counts.append(counts)
        self._expected_sketches.append(sketch)
        self._group_ids_by_target.append(b"".join(ids))

    def _read_rounds(self) -> None:
        add_violation = self._findings.add_violation
        latest_number = self._ledger.read_view().version_numbers[self._stream]
        retained_numbers = set(self._ledger.list_retained_versions(self._stream))
        parent_digest = self._ledger.run_id
        totals = np.zeros(len(COUNT_NAMES), np.int64)
        for record in self._ledger.iterate_rounds(self._stream):
            name = f"{self._stream} round {record.number}"
            self._findings.item_counts[Check.VERSION_CHAIN] += 1
            if record.number != self._next_number:
                add_violation(Check.VERSION_CHAIN, f"{self._stream} round {self._next_number} is missing")
            if record.digest != compute_version_digest(parent_digest, record.content_digest):
                add_violation(Check.VERSION_CHAIN, f"the digest of {name} does not extend its parent's")
            if record.number in retained_numbers:
                self._check_weights(record)
            stored_totals = np.array([getattr(record, f"total_{count_name}") for count_name in COUNT_NAMES])
            if (stored_totals - totals).tolist() != _get_counts(record):
                add_violation(Check.ONE_ROUND, f"the totals of {name} are not its parent's plus its own")
            self._add_target(name, _get_counts(record), record.sketch, record.group_ids)
            self._digests[record.number] = parent_digest = record.digest
            self._next_number = record.number + 1
            totals = stored_totals
        self._findings.round_counts[self._stream] = max(self._next_number - 1, 0)
        if max(retained_numbers, default=-1) < latest_number:
            add_violation(
                Check.VERSION_CHAIN, f"the weights of the latest {self._stream} version are missing"
            )
        if self._stream is Stream.SHARD:
            for number in self._ledger.list_incomplete_versions():
                add_violation(Check.VERSION_CHAIN, f"the phone version of shard version {number} is missing")

    def _check_weights(self, record: RoundRecord) -> None:
        is_joint = record.number < self._joint_version_count
        streams = (Stream.PHONE, Stream.SHARD) if is_joint else (self._stream,)
        try:
            parts = [part for stream in streams if (part := self._ledger.find_version(stream, record.number))]
        except DamagedWeightsError as error:
            self._findings.add_violation(Check.VERSION_CHAIN, str(error))
            return
        if len(parts) < len(streams):
            return
        weights = np.concatenate([part.weights for part in parts])
        has_content = compute_content_digest(weights, parts[0].canonical) == record.content_digest
        if not has_content or any(part.digest != record.digest for part in parts):
            description = f"the weights of {self._stream} version {record.number} do not match its digest"
            self._findings.add_violation(Check.VERSION_CHAIN, description)

    def _read_unclaimed_groups(self) -> None:
        backlog = self._ledger.call(audit.read_backlog)
        for group in backlog.groups[self._stream]:
            name = f"unclaimed {self._stream} group {group.group_id.hex()}"
            if backlog.run_state is RunState.SEALED:
                self._findings.add_violation(Check.ONE_ROUND, f"the run is sealed, but has {name}")
            try:
                gradient_sums = self._ledger.peek_gradient_sums([group.group_id])
            except DamagedWeightsError as error:
                self._findings.add_violation(Check.ONE_ROUND, f"{name}: {error}")
                continue
            for gradient_sum in gradient_sums.values():
                sketch = compute_sketch(gradient_sum, self._ledger.run_id) - group.rounding_sketch
                self._add_target(name, _get_counts(group), sketch, [group.group_id])

    def _index_groups(self) -> None:
        group_counts = [len(ids) // GROUP_ID_BYTES for ids in self._group_ids_by_target]
        group_ids = np.frombuffer(b"".join(self._group_ids_by_target), _GROUP_ID_TYPE)
        self._group_ids_by_target.clear()
        order = np.argsort(group_ids, kind="stable")
        self._group_ids = group_ids[order]
        self._group_targets = np.repeat(np.arange(len(group_counts)), group_counts)[order]
        for index in np.flatnonzero(self._group_ids[1:] == self._group_ids[:-1]):
            first, second = (self._target_names[target] for target in self._group_targets[index:][:2])
            self._findings.add_violation(Check.ONE_ROUND, f"{first} and {second} hold the same group")
