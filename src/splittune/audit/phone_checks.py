"""Checks of one phone's history: against itself, and against the phone's updates in the ledger."""

from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from splittune.audit.findings import Check, Findings
from splittune.config.run import RunSettings
from splittune.errors import RefusalCode
from splittune.ledger.reader import LedgerReader
from splittune.ledger.records import SavedStep, ShardUpdateRecord, Stream
from splittune.ledger.update_rows import PhoneRows
from splittune.phone import history
from splittune.protocol.attempt_ids import is_valid_attempt_id
from splittune.protocol.refusals import REFUSAL_RULES

AnyStep = SavedStep | ShardUpdateRecord

HINTED_CODES = frozenset(code for code, rule in REFUSAL_RULES.items() if rule.is_temporary)


@dataclass(kw_only=True)
class _RecordedAttempt:
    grant: history.GrantEvent
    min_shard_version_number: int
    """The highest that the phone had seen when the attempt was granted."""


@dataclass(kw_only=True)
class PhoneChecker:
    """Call `check_history` for each of the phone's histories, then `check_updates`.

    A power loss, a full disk or an old directory removes events, so only a contradiction is a violation.
    """

    phone_id: bytes
    settings: RunSettings
    findings: Findings
    ledger: LedgerReader
    find_digest: Callable[[Stream, int], bytes | None]
    _unrecorded_updates: set[str] = field(default_factory=set)
    _attempts: dict[str, _RecordedAttempt] = field(default_factory=dict)
    _commits: dict[str, history.CommitEvent] = field(default_factory=dict)
    _unsent_attempt_ids: set[str] = field(default_factory=set)
    _sent_updates: dict[str, history.PhoneUpdateEvent] = field(default_factory=dict)
    _acknowledged_steps: set[tuple[int, str]] = field(default_factory=set)
    _acknowledged_update_ids: set[str] = field(default_factory=set)
    _highest_numbers: Counter[Stream] = field(default_factory=Counter)
    _join: history.JoinEvent | None = None
    _dataset: history.DatasetEvent | None = None
    _is_dataset_current: bool = True
    """False if the event with the session's batches may be lost."""
    _is_finished: bool = False
    """Whether the last session ended with all epochs of all its batches saved."""
    _is_run_closed: bool = False

    def check_history(self, path: Path) -> None:
        """Skip a file that the phone has deleted or replaced since it was listed, as for its next run."""
        expected_ids = {"run_id": self.ledger.run_id.hex(), "phone_id": self.phone_id.hex()}
        try:
            for event in history.read_history(path):
                # The first of each ID assigned the file to this phone.
                for name in [name for name in expected_ids if getattr(event, name, None)]:
                    if getattr(event, name) != expected_ids.pop(name):
                        return
                self._check_event(event)
        except FileNotFoundError:
            return
        except (msgspec.ValidationError, ValueError, OSError) as error:
            self.findings.add_violation(Check.HISTORIES_READABLE, f"{path}: {error}")

    def check_updates(self, rows: PhoneRows) -> set[str] | None:
        """Return the updates in gaps, or None without a `join`. `rows` were read before the histories."""
        if self._join is None:
            return None
        steps: dict[int, AnyStep] = {step.step_index: step for step in rows.steps}
        if self._join.saved_step_count > len(steps) or dict(self._acknowledged_steps).keys() - steps.keys():
            # In a run that is still training, steps may have been saved after `rows` were read.
            steps = {step.step_index: step for step in self.ledger.list_saved_steps(self.phone_id)}
        self._check_acknowledgements(steps, rows)
        self._check_step_origins(rows)
        self._check_phone_update_origins(rows)
        if self._is_finished and not self._is_run_closed:
            self._check_completeness(self._join, steps.values())
        return self._unrecorded_updates

    def _record_result(self, check: Check, is_satisfied: bool, violation: str) -> None:
        self.findings.item_counts[check] += 1
        if not is_satisfied:
            self.findings.add_violation(check, f"phone {self.phone_id.hex() or 'without an ID'}: {violation}")

    def _check_event(self, event: history.AnyEvent) -> None:
        self.findings.item_counts[Check.HISTORIES_READABLE] += 1
        if event.follows_gap:
            self._is_dataset_current = False
        match event:
            case history.StartEvent():
                if event.format_version > history.HISTORY_FORMAT_VERSION:
                    raise ValueError(f"format version {event.format_version}; upgrade splittune")
                self._is_dataset_current = self._dataset is None
            case history.DatasetEvent():
                self._is_dataset_current = True
                self._dataset = event
                self._is_finished = False
            case history.JoinEvent():
                self._check_join(event)
            case history.GrantEvent():
                self._check_grant(event)
            case history.CommitEvent():
                self._check_commit(event)
            case history.ReceiptEvent():
                self._check_receipt(event)
            case history.PhoneUpdateEvent():
                self._sent_updates[event.update_id] = event
            case history.PhoneReceiptEvent():
                self._acknowledged_update_ids.add(event.update_id)
            case history.RefusalEvent():
                self._check_refusal(event)
            case history.ExitEvent():
                self._is_finished |= event.is_finished and self._is_dataset_current
                self._unsent_attempt_ids.update(event.unsent_attempt_ids)

    def _check_version(self, stream: Stream, number: int, digest: str | None, min_number: int) -> None:
        name = f"{stream} version {number}"
        self._record_result(Check.VERSIONS_INCREASE, number >= min_number, f"{name} came after {min_number}")
        stored = self.find_digest(stream, number)
        self._record_result(
            Check.VERSIONS_MATCH,
            stored is not None and stored.hex() == digest,
            f"{name} {'is not' if stored is None else 'has another digest'} in the ledger",
        )
        self._highest_numbers[stream] = max(self._highest_numbers[stream], number)

    def _check_join(self, event: history.JoinEvent) -> None:
        known_count = max(
            len(dict(self._acknowledged_steps)), self._join.saved_step_count if self._join else 0
        )
        self._record_result(
            Check.RESUMED_FROM_LATEST,
            event.saved_step_count >= known_count,
            f"it resumed with {event.saved_step_count} saved steps, after {known_count} were acknowledged",
        )
        self._acknowledged_steps.update(event.saved_steps)
        self._join = event

    def _check_grant(self, event: history.GrantEvent) -> None:
        min_number = self._highest_numbers[Stream.PHONE]
        self._check_version(Stream.PHONE, event.version_number, event.version_digest, min_number)
        self._attempts[event.attempt_id] = _RecordedAttempt(
            grant=event, min_shard_version_number=self._highest_numbers[Stream.SHARD]
        )

    def _check_commit(self, event: history.CommitEvent) -> None:
        name = f"step {event.step_index}"
        phone_reference = (event.reference_version, event.reference_digest)
        self._commits[event.attempt_id] = event
        if attempt := self._attempts.get(event.attempt_id):
            shard_reference = (attempt.grant.shard_reference_version, attempt.grant.shard_reference_digest)
            self._record_result(
                Check.SAME_REFERENCE,
                shard_reference == phone_reference,
                f"{name} was encoded against {phone_reference}, and decoded against {shard_reference}",
            )
        error_bound = self.settings.codec.error_bound
        self._record_result(
            Check.ERROR_BOUND,
            event.activation_error <= error_bound,
            f"{name} has error {event.activation_error:.4g}; at most {error_bound:g}",
        )
        self.findings.max_activation_error = max(self.findings.max_activation_error, event.activation_error)
        if self._dataset is not None and self._is_dataset_current:
            counts = (event.sample_count, event.token_count)
            batch_counts = self._dataset.batch_sizes.get(event.batch_id)
            self._record_result(
                Check.ONCE_PER_EPOCH,
                counts == batch_counts,
                f"{name} has {counts} samples and tokens; its batch has {batch_counts}",
            )

    def _check_receipt(self, event: history.ReceiptEvent) -> None:
        self._acknowledged_steps.add((event.step_index, event.attempt_id))
        if event.shard_version_number is not None:
            # Concurrent steps end in any order, so only versions that were seen before the grant bound it.
            attempt = self._attempts.get(event.attempt_id)
            min_number = attempt.min_shard_version_number if attempt else 0
            self._check_version(
                Stream.SHARD, event.shard_version_number, event.shard_version_digest, min_number
            )

    def _check_refusal(self, event: history.RefusalEvent) -> None:
        if event.code in HINTED_CODES:
            has_hint = event.retry_after_seconds > 0
            self._record_result(
                Check.RETRY_HINTS, has_hint, f"`{event.request}` got {event.code} without a hint"
            )
            self.findings.hinted_refusal_count += has_hint
        elif event.code == RefusalCode.AUDIT_FAILED:
            self._record_result(Check.AUDITS_PASSED, False, "a shard's audit refused one of its steps")
        self._is_run_closed |= event.code == RefusalCode.RUN_CLOSED

    def _check_acknowledgements(self, steps: Mapping[int, AnyStep], rows: PhoneRows) -> None:
        for step_index, attempt_id in self._acknowledged_steps:
            saved_id = steps[step_index].attempt_id.hex() if step_index in steps else "no such step"
            self._record_result(
                Check.ACKNOWLEDGED_SAVED,
                saved_id == attempt_id,
                f"step {step_index} was acknowledged as attempt {attempt_id}; the ledger has {saved_id}",
            )
        saved_ids = {update.attempt_id.hex() for update in rows.phone_updates}
        for update_id in self._acknowledged_update_ids:
            self._record_result(
                Check.ACKNOWLEDGED_SAVED,
                update_id in saved_ids or self._is_phone_update_saved(update_id),
                f"phone update {update_id} was acknowledged; the ledger does not have it",
            )

    def _is_phone_update_saved(self, update_id: str) -> bool:
        sent = self._sent_updates.get(update_id)
        saved = self.ledger.find_phone_update(self.phone_id, sent.step_indexes[0]) if sent else None
        return saved is not None and saved.attempt_id.hex() == update_id

    def _check_step_origins(self, rows: PhoneRows) -> None:
        """Each step must be an attempt that the phone sent, on a reference that an earlier epoch built."""
        built_references: set[tuple[str, int]] = set()
        unrecorded_batch_ids: set[str] = set()
        acknowledged_ids = dict(self._acknowledged_steps)
        for step in sorted(rows.steps, key=lambda step: step.epoch_index):
            name = f"step {step.step_index}"
            attempt_id = step.attempt_id.hex()
            if (commit := self._commits.get(attempt_id)) is None:
                is_contradicted = acknowledged_ids.get(step.step_index, attempt_id) != attempt_id
                is_contradicted |= attempt_id in self._unsent_attempt_ids
                fields = (step.epoch_index, step.batch_id, step.sample_count, step.token_count)
                is_contradicted |= self._lacks_proof(step.attempt_id, step.step_index, *fields)
                self._record_missing_update(is_contradicted, f"attempt {attempt_id} of {name}")
                unrecorded_batch_ids.add(step.batch_id.hex())
                continue
            self._compare_fields(
                name,
                step_index=(step.step_index, commit.step_index),
                epoch_index=(step.epoch_index, commit.epoch_index),
                batch_id=(step.batch_id.hex(), commit.batch_id),
                sample_count=(step.sample_count, commit.sample_count),
                token_count=(step.token_count, commit.token_count),
            )
            if attempt := self._attempts.get(attempt_id):
                min_number = attempt.min_shard_version_number
                self._record_result(
                    Check.VERSIONS_INCREASE,
                    step.version_number >= min_number,
                    f"{name} used shard version {step.version_number} after {min_number}",
                )
            if commit.reference_version and commit.batch_id not in unrecorded_batch_ids:
                self._record_result(
                    Check.SAME_REFERENCE,
                    (commit.batch_id, commit.reference_version) in built_references,
                    f"{name} used reference version {commit.reference_version}, which no saved step built",
                )
            built_references.add((commit.batch_id, commit.reference_version + 1))

    def _lacks_proof(self, attempt_id: bytes, step_index: int, *fields: int | bytes) -> bool:
        """Return whether the phone cannot have offered an update that its history does not have."""
        join = self._join
        if join is None or join.attempt_key is None or step_index < join.first_proven_step_index:
            return False
        return not is_valid_attempt_id(attempt_id, bytes.fromhex(join.attempt_key), step_index, *fields)

    def _record_missing_update(self, is_contradicted: bool, name: str) -> None:
        if is_contradicted:
            self._record_result(Check.SAVED_WAS_SENT, False, f"it never sent {name}")
        else:
            self._unrecorded_updates.add(name)

    def _check_phone_update_origins(self, rows: PhoneRows) -> None:
        covered_indexes = {
            index
            for update_id in self._acknowledged_update_ids & self._sent_updates.keys()
            for index in self._sent_updates[update_id].step_indexes
        }
        for update in rows.phone_updates:
            update_id = update.attempt_id.hex()
            if sent := self._sent_updates.get(update_id):
                sent_fields = (min(sent.step_indexes), sent.token_count, sent.version_number)
            else:
                fields = (update.step_index, update.token_count, update.version_number)
                is_contradicted = update.step_index in covered_indexes or self._lacks_proof(
                    update.attempt_id, *fields
                )
                self._record_missing_update(is_contradicted, f"phone update {update_id}")
                continue
            step_index, token_count, version_number = sent_fields
            self._compare_fields(
                f"phone update {update_id}",
                step_index=(update.step_index, step_index),
                token_count=(update.token_count, token_count),
                version_number=(update.version_number, version_number),
            )

    def _compare_fields(self, update_name: str, **values: tuple[object, object]) -> None:
        for field_name, (saved, sent) in values.items():
            violation = f"{field_name} of {update_name} is {saved} in the ledger; the phone had {sent}"
            self._record_result(Check.SAVED_WAS_SENT, saved == sent, violation)

    def _check_completeness(self, join: history.JoinEvent, steps: Collection[AnyStep]) -> None:
        """A finished phone must have every epoch of every batch that it still holds."""
        for epoch_index in range(self.settings.training.epochs):
            epoch = [step for step in steps if step.epoch_index == epoch_index]
            if self._dataset is not None:
                is_complete = self._dataset.batch_sizes.keys() <= {step.batch_id.hex() for step in epoch}
            else:
                counts = (len(epoch), sum(step.sample_count for step in epoch))
                is_complete = counts == (join.batch_count, join.sample_count)
            violation = f"it finished, but epoch {epoch_index} in the ledger does not match its batches"
            self._record_result(Check.ALL_EPOCHS_SAVED, is_complete, violation)
