"""Which messages of an ended run count as trained only because a request may have been saved."""

import hashlib
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from splittune.phone.data.dataset import Segment
from splittune.phone.state.messages import MessageIndex
from splittune.phone.state.records import Identity, UnconfirmedBatch
from splittune.phone.state.run import PhoneRun


def compute_enrolment_digest(deployment_id: bytes, enrolment_key: bytes) -> bytes:
    return hashlib.sha256(deployment_id + enrolment_key).digest()[:8]


def list_unconfirmed_batches(
    identity: Identity, messages: MessageIndex, run: PhoneRun, sent_segments: Sequence[Segment]
) -> list[UnconfirmedBatch]:
    """Call before the run releases its messages. A message belongs to the first of its sent batches."""
    batches = run.batches
    unconfirmed_counts = {
        key: batch.sent_batch_count
        for key, batch in batches.items()
        if batch.sent_batch_count
        and batch.may_be_trained
        and not (batch.saved_epoch_count or batch.is_skipped)
    }
    keys_by_count = defaultdict(list)
    for key, record in messages.select_ids(set(unconfirmed_counts)).items():
        sent_ids = {batch_id for batch_id in record.batch_ids if batches[batch_id].may_be_trained}
        is_complete = len(sent_ids) == len(record.batch_ids)
        if (
            is_complete
            and sent_ids <= unconfirmed_counts.keys()
            and not (record.is_trained or record.trained_ranges)
        ):
            keys_by_count[min(map(unconfirmed_counts.__getitem__, sent_ids))].append(key)
    # A checkpoint that lacks an acknowledged batch is from a recovered store, and proves nothing.
    saved_count = max(
        (item.sent_batch_count for item in batches.values() if item.saved_epoch_count), default=0
    )
    return [
        UnconfirmedBatch(
            enrolment_digest=compute_enrolment_digest(identity.deployment_id, identity.enrolment_key),
            unsaved_counts=(saved_count, count),
            message_keys=tuple(keys),
            filter_hashes=_sort_hashes(sent_segments, set(keys)),
        )
        for count, keys in keys_by_count.items()
        if saved_count < count
    ]


def _sort_hashes(segments: Sequence[Segment], message_keys: set[bytes]) -> bytes:
    hashes = b"".join(segment.filter_hashes for segment in segments if segment.message_key in message_keys)
    return np.sort(np.frombuffer(hashes, np.uint32)).tobytes()
