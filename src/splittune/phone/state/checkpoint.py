"""The record on a server that tells a restored phone what it has lost (journal/phone-restores.md).

A checkpoint is the count of sent batches, by which servers order them. The encrypted rest is the count of the
phone's message IDs, the start of the step's run ID, the digest of the IDs that no run has taken, and the
highest sort key.
"""

import functools
import logging
import operator
from collections import defaultdict
from collections.abc import Iterable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from splittune.phone.data.dataset import MAX_SORT_KEY_BYTES, compute_sort_key
from splittune.phone.state.messages import ListedMessage
from splittune.phone.state.phone_state import PhoneState
from splittune.phone.state.records import MessageRecord, create_key
from splittune.phone.state.run import PhoneRun
from splittune.phone.state.unconfirmed import compute_enrolment_digest
from splittune.phone.state.withdrawals import PendingWithdrawal

MAX_WAITING_LOCALE_COUNT = 10
_KEY_PART_BYTES = 16
_TRUNCATED_FLAG = 128

logger = logging.getLogger(__name__)


def seal_checkpoint(state: PhoneState, run_id: bytes) -> bytes:
    """Call once a batch's mark is committed, so that every copy without that mark has a lower count."""
    identity, messages = state.identity, state.messages
    header = identity.sent_batch_count.to_bytes(4)
    id_count = (
        messages.id_count + identity.erased_id_count + identity.waiting_id_count + identity.lost_id_count
    )
    listed = state.listed_messages or ()
    waiting = (item for item in listed if item.encoded_id and messages.get_record(item.key) is None)
    digest = _compute_set_digest(_select_ids_up_to(waiting, identity.highest_sort_key))
    is_bound_unknown = identity.lost_id_count and identity.encoded_lost_sort_key
    sort_key = _encode_sort_key(state, b"\xff" if is_bound_unknown else identity.highest_sort_key)
    content = id_count.to_bytes(4) + run_id[:2] + digest.to_bytes(6) + sort_key
    return header + AESSIV(identity.message_secret).encrypt(content, [header])


def record_join_checkpoint(state: PhoneState, sealed: bytes, joined_run: PhoneRun) -> None:
    digest = compute_enrolment_digest(state.identity.deployment_id, state.identity.enrolment_key)
    state.resolve_unconfirmed_batches(digest, int.from_bytes(sealed[:4]), is_last=True)
    record_lost_ids(state, sealed, joined_run)


def record_withdrawal_checkpoint(
    state: PhoneState, sealed: bytes, withdrawal: PendingWithdrawal, joined_run: PhoneRun | None = None
) -> None:
    digest = compute_enrolment_digest(withdrawal.deployment_id, withdrawal.enrolment_key)
    state.resolve_unconfirmed_batches(digest, int.from_bytes(sealed[:4]), is_last=False)
    record_lost_ids(state, sealed, joined_run)


def record_lost_ids(state: PhoneState, sealed: bytes, joined_run: PhoneRun | None = None) -> None:
    """Commit how many IDs a restore has lost, if any. Call after the listed steps are recorded."""
    identity, header = state.identity, sealed[:4]
    if int.from_bytes(header) <= identity.sent_batch_count:
        return
    identity.former_role, identity.sent_batch_count = "train", int.from_bytes(header)
    state.stage_identity()
    try:
        content = AESSIV(identity.message_secret).decrypt(sealed[4:], [header])
    except (InvalidTag, ValueError):
        # The key was lost with the database, or the backup is from before the key's creation.
        identity.assume_lost_ids()
        for run in state.runs.values():
            run.record.dictionary_key = create_key()
            run.stage_run()
        state.database.commit()
        return
    for run in state.runs.values():
        # The shard's pages may have rows of lost messages, whose deletion would not replace this key.
        run.record.dictionary_key = create_key()
        # Another run may end before it lists the steps of the lost sessions. And unless the last of those
        # was in `joined_run`, that run's unsent messages may have been trained in its successor.
        if run is not joined_run or not run.run_id.startswith(content[4:6]):
            run.record.joined_cohort_count = 0
        run.stage_run()
    known_count = state.messages.count_settled_ids() - len(_select_recent_ids(state))
    known_count += identity.joined_erased_id_count
    identity.lost_id_count = max(int.from_bytes(content[:4]) - known_count, 0)
    identity.waiting_digest = int.from_bytes(content[6:12])
    identity.lost_sort_key, identity.encoded_lost_sort_key = b"\xff", content[12:]
    state.database.commit()


def skip_lost_ids(state: PhoneState) -> bool:
    """Erase the new messages that lost sessions may have sent, and return whether there were any."""
    identity = state.identity
    if identity.encoded_lost_sort_key:
        _decode_lost_sort_key(state)
    if not identity.lost_id_count:
        return False
    recent = _select_recent_ids(state)
    lost = {key: item.batch_ids for key, item in recent.items() if item.sort_key <= identity.lost_sort_key}
    # The whole list is skipped at once, or one run's messages would use up the count before another's.
    listed = (
        item for item in state.listed_messages or () if item.key in lost or state.messages.is_available(item)
    )
    suspects = _select_ids_up_to(listed, identity.lost_sort_key)
    waiting = _find_waiting_messages(suspects, identity.waiting_digest)
    lost = {message.key: () for message in suspects} | lost
    for message in waiting:
        del lost[message.key]
    remaining_count = identity.lost_id_count - len(lost)
    if lost or remaining_count <= len(waiting):
        identity.lost_id_count = remaining_count if remaining_count > len(waiting) else 0
        state.stage_identity()
    if lost:
        logger.warning(
            "%s is older than its saved steps; %d messages are skipped", state.directory, len(lost)
        )
        for key in lost:
            state.messages.mark_trained(key)
        state.replace_keys(dict.fromkeys(lost), set().union(*lost.values()))
    return bool(lost)


def _encode_sort_key(state: PhoneState, key: bytes) -> bytes:
    """Return 20 bytes. A long key's prefix that all listed IDs share is replaced by its length and digest."""
    length = max(min(state.identity.common_prefix_length, len(key) - _KEY_PART_BYTES, _TRUNCATED_FLAG - 1), 0)
    header = length + _TRUNCATED_FLAG * (len(key) > length + _KEY_PART_BYTES)
    part = key[length : length + _KEY_PART_BYTES].ljust(_KEY_PART_BYTES, b"\0")
    return bytes([header]) + _compute_prefix_digest(state, key[:length]) + part


def _decode_lost_sort_key(state: PhoneState) -> None:
    """Stage the bound, once a listed ID has its prefix."""
    identity, encoded = state.identity, state.identity.encoded_lost_sort_key
    is_truncated, length = divmod(encoded[0], _TRUNCATED_FLAG)
    ids = (item.encoded_id for item in state.listed_messages or () if item.encoded_id)
    for prefix in {compute_sort_key(item)[:length] for item in ids} if length else [b""]:
        if _compute_prefix_digest(state, prefix) == encoded[1:4]:
            key = (prefix + encoded[4:]).ljust(MAX_SORT_KEY_BYTES * is_truncated, b"\xff")
            identity.lost_sort_key, identity.encoded_lost_sort_key = key, b""
            identity.highest_sort_key = max(identity.highest_sort_key, key)
            state.stage_identity()
            return


def _compute_prefix_digest(state: PhoneState, prefix: bytes) -> bytes:
    return state.messages.compute_digest(b"k" + prefix)[:3]


def _find_waiting_messages(messages: list[ListedMessage], digest: int) -> list[ListedMessage]:
    """Return the messages of the locales that together have `digest`, which no lost session has sent."""
    groups = defaultdict(list)
    for message in messages:
        groups[message.locale].append(message)
    unions: dict[int, list[str]] = {0: []}
    for locale in list(groups)[:MAX_WAITING_LOCALE_COUNT]:
        group_digest = _compute_set_digest(groups[locale])
        unions |= {other ^ group_digest: [*locales, locale] for other, locales in unions.items()}
    return [message for locale in unions.get(digest, ()) for message in groups[locale]]


def _compute_set_digest(messages: Iterable[ListedMessage]) -> int:
    return functools.reduce(operator.xor, (int.from_bytes(message.key[:6]) for message in messages), 0)


def _select_ids_up_to(messages: Iterable[ListedMessage], sort_key: bytes) -> list[ListedMessage]:
    return [
        item
        for item in messages
        if item.text and item.encoded_id and compute_sort_key(item.encoded_id) <= sort_key
    ]


def _select_recent_ids(state: PhoneState) -> dict[bytes, MessageRecord]:
    """Return the IDs with an unsent part that a run has taken since its last `join`."""
    return state.messages.select_ids(set().union(*map(PhoneRun.list_recent_batch_ids, state.runs.values())))
