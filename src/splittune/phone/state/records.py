"""The records of a phone's database. A field with a default can be added without a new format."""

import hmac
import secrets

import msgspec

from splittune.config.audience import Audience
from splittune.config.data import SampleSettings
from splittune.config.evaluation import PhoneRole
from splittune.phone.data.dataset import Segment
from splittune.protocol.messages import Enrolment, Receipt, ShardAddress, VersionStamp


def create_key() -> bytes:
    return secrets.token_bytes(32)


class UnconfirmedBatch(msgspec.Struct, frozen=True, kw_only=True):
    """A batch that was sent without a receipt, of a run or a phone that can save no more steps."""

    enrolment_digest: bytes
    """Of the phone and the deployment whose checkpoint shows whether it was saved."""
    unsaved_counts: tuple[int, int]
    """The range of counts in that checkpoint which prove that it was not."""
    message_keys: tuple[bytes, ...]
    """Of the messages that count as trained only because of it."""
    filter_hashes: bytes = b""
    """They enter the phrase filter unless the batch was not saved. Sorted, as in the run's phrase counts."""


class Identity(msgspec.Struct, kw_only=True):
    secret: bytes = msgspec.field(default_factory=create_key)
    """Never sent. A withdrawal replaces it."""
    message_secret: bytes = msgspec.field(default_factory=create_key)
    """Keys the digests of message IDs and of texts."""
    deployment_id: bytes = b""
    run_ids: tuple[bytes, ...] = ()
    """The runs that have records, that of the latest session last."""
    ended_run_ids: tuple[bytes, ...] = ()
    enrolment: Enrolment | None = None
    """The latest. Its credential is valid in all runs."""
    former_role: PhoneRole = "auto"
    """`train` if the phone may have trained in any run, and `evaluate` if it has only evaluated."""
    sent_batch_count: int = 0
    """A server's checkpoint with a higher count shows that a restore has lost sessions."""
    highest_sort_key: bytes = b""
    """It reveals that ID, so a withdrawal erases it."""
    common_prefix_length: int = 0
    """Of that key and those of the list that last raised it."""
    waiting_id_count: int = 0
    """Listed IDs that no run has taken. `highest_sort_key` covers them, so a checkpoint must count them."""
    erased_id_count: int = 0
    """IDs whose record was removed. An older backup may still count them as known."""
    joined_erased_id_count: int = 0
    """`erased_id_count` at the latest `join`. A lost session may have sent those that were erased later."""
    lost_id_count: int = 0
    """IDs that lost sessions may have sent, and that no list has had since."""
    lost_sort_key: bytes = b""
    """None of those is higher."""
    encoded_lost_sort_key: bytes = b""
    """As in the checkpoint, until a list has its prefix. Meanwhile `lost_sort_key` is above all keys."""
    waiting_digest: int = 0
    """Of the keys of those that no run had taken."""
    may_be_copy: bool = False
    """By the stamp of format 3, whose steps have no checkpoint. Only its open run can list them."""
    unconfirmed_batches: tuple[UnconfirmedBatch, ...] = ()
    """Until the next `join`, or the confirmation of the withdrawal."""

    @property
    def enrolment_key(self) -> bytes:
        return self.derive_key(b"enrolment")

    def assume_lost_ids(self) -> None:
        """Without a checkpoint, all IDs of the next list that has new ones count as trained."""
        self.lost_id_count, self.lost_sort_key, self.waiting_digest = 1, b"\xff", 0
        self.encoded_lost_sort_key = b""

    def derive_key(self, purpose: bytes) -> bytes:
        return hmac.digest(self.secret, purpose, "sha256")


class MessageRecord(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    has_id: bool
    """Otherwise the record's key is derived from the text, and the record ends with the run."""
    text_digest: bytes = b""
    """Set while a run holds the message. No other run then takes it."""
    batch_ids: tuple[bytes, ...] = ()
    is_trained: bool = False
    """If so, no run takes the message."""
    fingerprints: bytes = b""
    """Of the text that a run took, then of its edits. See `compute_fingerprint`."""
    is_deleted: bool = False
    """The latest list lacked the ID. If it returns with an unrelated text, it is a new message."""
    trained_ranges: tuple[tuple[int, int], ...] = ()
    """The tokens that ended runs may have trained on, if those are not all."""
    tokenizer_id: str = ""
    range_digest: bytes = b""
    """The start of the digest of the text to which the ranges refer. An edit or a deletion erases it."""
    sort_key: bytes = b""
    """Of the ID, while a run holds the message."""
    range_length: int = 0
    """Format 3 stored that text's length. The first list replaces it with `range_digest`."""


class BatchText(msgspec.Struct, kw_only=True):
    """A batch only ever loses messages, so the ledger's key (phone, batch, epoch) also covers each token."""

    segments: list[Segment]
    reference_key: bytes = msgspec.field(default_factory=create_key)
    """Encrypts the batch's references on both sides. A deletion replaces it, which makes them unreadable."""


class BatchRecord(msgspec.Struct, kw_only=True, omit_defaults=True):
    cohort_index: int = 0
    """Equal for the batches that one call added."""
    has_text: bool = False
    sample_count: int = 0
    token_count: int = 0
    repeated_token_count: int = 0
    is_marked: bool = False
    """Whether the batch's phrases are in the run's counts."""
    sent_step_index: int | None = None
    """Committed before the first request that can save a step of the batch. No attempt has a lower index."""
    sent_batch_count: int = 0
    """The identity's count at that commit. Every request that can save the batch has at least this one."""
    saved_epoch_count: int = 0
    saved_time: int = 0
    """Unix seconds at which the phone learned of the last saved epoch."""
    replay_step_index: int | None = None
    """Of the last saved epoch, until its cut gradient is in a sum, or a replay has been tried."""
    is_reduced: bool = False
    """It has lost a message since the last `join`, so a newly listed step may have had other tokens."""
    has_strings: bool = True
    """Whether a message has no ID, so that no checkpoint covers it."""
    is_skipped: bool = False
    """A session that a restored backup lacks may have trained on the same messages."""

    @property
    def may_be_trained(self) -> bool:
        return self.sent_step_index is not None or self.saved_epoch_count > 0 or self.is_skipped


class RunRecord(msgspec.Struct, kw_only=True):
    samples: SampleSettings
    epoch_count: int
    tokenizer_id: str
    audience: Audience = Audience()
    history_path: str = ""
    """Within the state directory."""
    batches: dict[bytes, BatchRecord] = {}
    """By batch ID. A sent batch stays after its text is deleted."""
    locale_counts: dict[str, int] = {}
    """Of the messages that the run has taken."""
    cohort_count: int = 0
    joined_cohort_count: int = 0
    """`cohort_count` at the latest `join`."""
    skips_next_cohort: bool = False
    """A `join` has listed unknown batches in a call that had no messages."""
    cleared_fingerprints: tuple[bytes, ...] = ()
    """Of the plain strings with all epochs that an empty list has erased, until the next list."""
    saved_token_count: int = 0
    dictionary_key: bytes = msgspec.field(default_factory=create_key)
    """Encrypts the pages on both sides. Each may hold rows of any batch, so every deletion replaces it."""
    count_table_count: int = 0
    """The run's records of phrase counts."""
    has_earlier_phrases: bool = False
    """Whether the phrase filter also has another run's phrases."""
    is_text_erased: bool = False
    """The run is closed, and stores no more text."""
    first_proven_step_index: int | None = 0
    """Earlier steps have attempt IDs without a MAC. None from an import until the next `join`."""
    has_uncounted_messages: bool = False
    """An imported run kept no phrase counts of its deleted messages."""
    has_unmatched_text: bool = False
    """An imported run's segments do not name their messages yet."""


class BudgetOverrun(msgspec.Struct):
    """Only `require_step_budget` changes it."""

    exceeded_budget: tuple[int, int] | None = None
    """The bytes that did not suffice for the next step, and that step's row count."""
    overrun_count: int = 0
    """Consecutive sessions whose step exceeded a budget below `exceeded_budget`."""
    skipped_session_count: int = 0
    """Since the last of those."""


class Progress(msgspec.Struct, kw_only=True):
    """What a run's servers have told the phone. It can resume without this record."""

    enrolment: Enrolment | None = None
    shards: list[ShardAddress] = []
    """The phone's shard, then others to ask if it fails."""
    next_step_index: int = 0
    """Above the index of every step that the phone knows to be saved."""
    first_unconfirmed_index: int = 0
    """Steps from this index on may be saved without the phone's knowledge."""
    last_receipt: Receipt | None = None
    last_update_receipt: Receipt | None = None
    highest_phone_version: VersionStamp | None = None
    highest_shard_version: VersionStamp | None = None
    used_shard_ids: set[str] = set()
    """The shard of the last grant, while the servers may hold references of the phone."""
    dropped_batch_ids: set[bytes] = set()
    """Batches whose references the phone's shard has yet to delete."""
    has_open_session: bool = False
    """Set from a receipt with a cut gradient to the end of its session, so the next one learns of a kill."""
    cautious_session_count: int = 0
    """Sessions with steps that must end without a kill before the phone stops expecting one."""
    is_run_closed: bool = False
    is_membership_ended: bool = False
    """The run is closed, and either refuses this phone or was replaced by a later one."""
    next_run_url: str | None = None
    overrun: BudgetOverrun = msgspec.field(default_factory=BudgetOverrun)

    @property
    def is_evaluating(self) -> bool:
        return self.enrolment is not None and self.enrolment.is_evaluating


class HeldAdapters(msgspec.Struct, frozen=True, kw_only=True):
    version: VersionStamp
    canonical: bytes


class GradientSum(msgspec.Struct, kw_only=True):
    """The gradient of the phone's adapters, summed over saved steps."""

    gradient: bytes
    """float32."""
    version_number: int
    """The oldest that any of the steps used."""
    step_indexes: list[int] = []
    batch_ids: set[bytes] = set()
    token_count: int = 0
    weighted_token_count: int = 0
    epoch_index: int = 0
    noise_factor: float = 1.0
