"""A phone's batches and progress in one run. Only this class changes them."""

import logging
import secrets
import time
from collections.abc import Iterable, Mapping, Sequence

from splittune.config.phone import MAX_PIPELINE_DEPTH
from splittune.phone.data.dataset import Segment, join_copy_counts, list_samples
from splittune.phone.state.database import Database
from splittune.phone.state.records import (
    BatchRecord,
    BatchText,
    GradientSum,
    HeldAdapters,
    Progress,
    RunRecord,
    create_key,
)
from splittune.protocol.messages import (
    JoinReply,
    LeaveReason,
    LeaveRequest,
    ListedStep,
    Receipt,
    VersionStamp,
)

CAUTIOUS_SESSION_COUNT = 3

logger = logging.getLogger(__name__)


class PhoneRun:
    """A method that does not say that it commits changes only memory and the staged records."""

    def __init__(self, database: Database, run_id: bytes, record: RunRecord | None = None) -> None:
        self.run_id = run_id
        self.record = record or database.read_record("run", run_id, RunRecord)
        self.batches = self.record.batches
        self.progress = database.find_record("progress", run_id, Progress) or Progress()
        self.progress.is_run_closed |= self.record.is_text_erased
        if self.progress.has_open_session:
            self.progress.has_open_session = False
            self.progress.cautious_session_count = CAUTIOUS_SESSION_COUNT
        self._database = database

    @property
    def expects_kill(self) -> bool:
        """If so, steps run one at a time, each with its own phone update (journal/phone-updates.md)."""
        return self.progress.cautious_session_count > 0

    @property
    def saved_step_count(self) -> int:
        return sum(batch.saved_epoch_count for batch in self.batches.values())

    @property
    def remaining_step_count(self) -> int:
        return sum(
            self.record.epoch_count - item.saved_epoch_count for item in self.list_planned_batches().values()
        )

    @property
    def remaining_token_count(self) -> int:
        batches = self.list_planned_batches().values()
        return sum(item.token_count * (self.record.epoch_count - item.saved_epoch_count) for item in batches)

    @property
    def repeated_token_count(self) -> int:
        return sum(batch.repeated_token_count for batch in self.batches.values())

    @property
    def first_listed_index(self) -> int:
        """From this index on, `join` must list the saved steps."""
        indexes = [batch.sent_step_index for batch in self.batches.values() if not batch.saved_epoch_count]
        return min([self.progress.first_unconfirmed_index, *(item for item in indexes if item is not None)])

    def list_planned_batches(self) -> dict[bytes, BatchRecord]:
        return {key: item for key, item in self.batches.items() if item.token_count and not item.is_skipped}

    def list_recent_batch_ids(self) -> set[bytes]:
        """Return the unsent batches that were added since the last `join`."""
        first_index = self.record.joined_cohort_count
        return {
            key
            for key, item in self.batches.items()
            if item.cohort_index >= first_index and not item.may_be_trained
        }

    def read_text(self, batch_id: bytes) -> BatchText:
        if not self.batches[batch_id].has_text:
            return BatchText(segments=[])
        return self._database.read_record("text", batch_id, BatchText)

    def read_sent_segments(self) -> list[Segment]:
        """It reads every text, since damage to a record's key would keep that record from being deleted."""
        texts = {key: self.read_text(key) for key, batch in self.batches.items() if batch.has_text}
        return [
            item for key, text in texts.items() if self.batches[key].may_be_trained for item in text.segments
        ]

    def read_adapters(self) -> HeldAdapters | None:
        return self._database.find_record("adapters", self.run_id, HeldAdapters)

    def read_sums(self) -> list[GradientSum]:
        """Return the gradients that no shard has answered."""
        return self._database.find_record("sums", self.run_id, list[GradientSum]) or []

    def stage_sums(self, sums: Iterable[GradientSum]) -> None:
        self._database.stage_record("sums", self.run_id, list(sums) or None)

    def read_count_tables(self) -> list[bytes]:
        indexes = range(self.record.count_table_count)
        return [self._database.read_record("counts", self.run_id + bytes([item]), bytes) for item in indexes]

    def stage_run(self) -> None:
        self._database.stage_record("run", self.run_id, self.record)
        self._database.stage_record("progress", self.run_id, self.progress)

    def try_commit(self, adapters: HeldAdapters | None = None) -> None:
        """Commit the progress, then `adapters`, if the storage has space."""
        self.stage_run()
        self._database.try_commit()
        if adapters is not None:
            self._database.stage_record("adapters", self.run_id, adapters)
            self._database.try_commit()

    def add_batches(self, batches: Iterable[list[Segment]], has_strings: bool) -> list[bytes]:
        texts = {secrets.token_bytes(16): BatchText(segments=segments) for segments in batches}
        for batch_id, text in texts.items():
            self.batches[batch_id] = BatchRecord(
                cohort_index=self.record.cohort_count,
                has_strings=has_strings,
                is_skipped=has_strings and self.record.skips_next_cohort,
            )
            self.stage_text(batch_id, text)
        self.record.cohort_count += 1
        return list(texts)

    def end_skipping(self) -> None:
        if self.record.skips_next_cohort:
            self.record.skips_next_cohort = False
            self.stage_run()

    def stage_text(self, batch_id: bytes, text: BatchText) -> None:
        batch = self.batches[batch_id]
        samples = list_samples(text.segments, self.record.samples)
        batch.has_text = bool(text.segments)
        batch.sample_count, batch.token_count = len(samples), sum(map(len, samples))
        batch.repeated_token_count = sum(map(bool, join_copy_counts(text.segments)))
        self._database.stage_record("text", batch_id, text if batch.has_text else None)
        self.stage_run()

    def erase_text(self) -> None:
        """Close the run. The batches' sizes stay, for the counts in a result."""
        for batch_id, batch in self.batches.items():
            batch.has_text = False
            self._database.stage_record("text", batch_id, None)
        self._stage_count_tables({}, 0)
        self._database.stage_record("adapters", self.run_id, None)
        self.stage_sums(())
        self.record.dictionary_key = create_key()
        self.record.locale_counts, self.record.cleared_fingerprints = {}, ()
        self.record.is_text_erased = self.progress.is_run_closed = True
        self.stage_run()

    def delete_records(self) -> None:
        """Call after `erase_text`."""
        for name in ("run", "progress"):
            self._database.stage_record(name, self.run_id, None)

    def commit_marks(
        self,
        texts: Mapping[bytes, BatchText],
        changed_tables: Mapping[int, bytes],
        table_count: int,
        new_filter: bytes | None,
    ) -> None:
        """Commit marked batches together with the counts of their phrases. Raises if that fails."""
        previous_count = self.record.count_table_count
        for batch_id, text in texts.items():
            self.stage_text(batch_id, text)
            self.batches[batch_id].is_marked = True
        self._stage_count_tables(changed_tables, table_count)
        if new_filter:
            self._database.stage_record("filter", b"", new_filter)
        try:
            self.stage_run()
            self._database.commit()
        except BaseException:
            self._database.discard_staged_records()
            self.record.count_table_count = previous_count
            for batch_id in texts:
                self.batches[batch_id].is_marked = False
            raise

    def record_unsent(self, batch_id: bytes) -> None:
        """Commit that the batch's only request has saved nothing."""
        self.batches[batch_id].sent_step_index = None
        self.try_commit()

    def drop_derived_data(self, batch_id: bytes) -> None:
        """Call for a batch that has lost a message. The next request deletes the shard's references."""
        self.record.dictionary_key = create_key()
        self.batches[batch_id].replay_step_index, self.batches[batch_id].is_reduced = None, True
        self.stage_sums(total for total in self.read_sums() if batch_id not in total.batch_ids)
        if self.progress.used_shard_ids:
            self.progress.dropped_batch_ids.add(batch_id)

    def record_join_reply(self, reply: JoinReply) -> None:
        progress = self.progress
        progress.enrolment = reply.enrolment or progress.enrolment
        progress.shards = reply.shards
        progress.is_run_closed |= reply.is_run_closed
        if renewed := reply.renewed_records:
            progress.last_receipt = renewed.last_receipt
            progress.last_update_receipt = renewed.last_update_receipt
            progress.highest_phone_version = renewed.highest_phone_version
            progress.highest_shard_version = renewed.highest_shard_version

    def record_listing(self, steps: Sequence[ListedStep], is_final: bool, has_messages: bool) -> None:
        """Call before `record_saved_step` for each of `steps`. `is_final` says that no other can be saved."""
        listed_ids = {step.batch_id for step in steps}
        unknown_ids = listed_ids - self.batches.keys()
        recent_ids = self.list_recent_batch_ids() if unknown_ids else set()
        for batch_id, batch in self.batches.items():
            if batch_id not in listed_ids and not batch.saved_epoch_count:
                batch.is_skipped |= batch.has_strings and batch_id in recent_ids
                batch.sent_step_index = None if is_final else batch.sent_step_index
        if unknown_ids:
            logger.warning("the phone's state is older than its saved steps")
            self.record.skips_next_cohort = not has_messages
        self.batches |= {batch_id: BatchRecord() for batch_id in unknown_ids}
        if self.record.first_proven_step_index is None:
            indexes = [step.receipt.step_index + 1 for step in steps]
            self.record.first_proven_step_index = max([self.progress.next_step_index, *indexes])

    def record_closure(self, *, ends_membership: bool = False) -> None:
        self.progress.is_run_closed = True
        self.progress.is_membership_ended |= ends_membership

    def record_step_conflict(self) -> None:
        self.progress.first_unconfirmed_index = 0

    def record_grant(self, version: VersionStamp, dropped_batch_ids: Iterable[bytes]) -> None:
        """Commit a new version or shard."""
        progress = self.progress
        progress.dropped_batch_ids.difference_update(dropped_batch_ids)
        highest = _select_highest(progress.highest_phone_version, version)
        if (
            highest != progress.highest_phone_version
            or progress.shards[0].shard_id not in progress.used_shard_ids
        ):
            progress.highest_phone_version = highest
            progress.used_shard_ids = {progress.shards[0].shard_id}
            self.try_commit()

    def record_saved_step(
        self, step: ListedStep, shard_version: VersionStamp | None, open_step_indexes: Iterable[int]
    ) -> None:
        """Idempotent. `open_step_indexes` are those of the phone's other steps that may be saved."""
        progress, batch = self.progress, self.batches[step.batch_id]
        if (new_epoch_count := step.epoch_index + 1 - batch.saved_epoch_count) > 0:
            batch.saved_epoch_count += new_epoch_count
            batch.saved_time = int(time.time())
            if batch.replay_step_index != step.receipt.step_index:
                batch.replay_step_index = None
            self.record.saved_token_count += new_epoch_count * batch.token_count
            progress.last_receipt = step.receipt
        progress.highest_shard_version = _select_highest(progress.highest_shard_version, shard_version)
        progress.next_step_index = max(progress.next_step_index, step.receipt.step_index + 1)
        progress.first_unconfirmed_index = min([progress.next_step_index, *open_step_indexes])

    def record_cut_gradient(self) -> None:
        self.progress.has_open_session = True

    def list_replayed_batch_ids(self) -> list[bytes]:
        return [
            key for key, batch in self.list_planned_batches().items() if batch.replay_step_index is not None
        ]

    def plan_replays(self, steps: Sequence[ListedStep]) -> None:
        """Call before `record_saved_step` for the steps of a `join`. An unknown one has no gradient."""
        unknown = [
            step for step in steps if step.epoch_index >= self.batches[step.batch_id].saved_epoch_count
        ]
        # More than can be in flight are those of a restore's lost sessions, which have sent their updates.
        for step in unknown if len(unknown) <= MAX_PIPELINE_DEPTH else ():
            batch = self.batches[step.batch_id]
            batch.replay_step_index = (
                step.receipt.step_index if batch.has_text and not batch.is_reduced else None
            )
        for batch in self.batches.values():
            batch.is_reduced = False

    def record_session_end(self) -> None:
        if self.progress.has_open_session:
            self.progress.has_open_session = False
            self.progress.cautious_session_count -= self.expects_kill

    def record_update_receipt(self, receipt: Receipt) -> None:
        self.progress.last_update_receipt = receipt
        self.stage_run()

    def record_leave(self, request: LeaveRequest) -> None:
        progress = self.progress
        progress.dropped_batch_ids.difference_update(request.dropped_batch_ids)
        if request.reason is not LeaveReason.SESSION_ENDED:
            progress.dropped_batch_ids.clear()
            progress.used_shard_ids.clear()

    def _stage_count_tables(self, changed_tables: Mapping[int, bytes], table_count: int) -> None:
        for index in {*changed_tables, *range(table_count, self.record.count_table_count)}:
            self._database.stage_record("counts", self.run_id + bytes([index]), changed_tables.get(index))
        self.record.count_table_count = table_count


def _select_highest(held: VersionStamp | None, other: VersionStamp | None) -> VersionStamp | None:
    """Of equal versions `held` is kept, since `other` may be signed with a retired key."""
    return other if held is None or (other is not None and other.number > held.number) else held
