"""One stream's unclaimed groups, rounds and versions. Vectors appear only as blob names. No I/O."""

import bisect

import msgspec

from splittune.ledger import events
from splittune.ledger.events import StoredOptimizer, StoredVersion
from splittune.ledger.records import GroupRecord, RoundRecord, StreamStatus

RECENT_LOSS_ROUND_COUNT = 20
DAY_SECONDS = 86_400
SAMPLE_INTERVAL_SECONDS = 5


class UnclaimedGroup(msgspec.Struct, array_like=True):
    record: GroupRecord
    blob_name: str
    phone_ids: list[bytes] = []
    """Kept only with differential privacy."""


class RoundPage(msgspec.Struct, array_like=True, frozen=True):
    """A blob with the list of the `RoundRecord`s from `start_number` up to the next page."""

    start_number: int
    blob_name: str


class StreamState(msgspec.Struct):
    groups: dict[bytes, UnclaimedGroup] = {}
    unclaimed_phone_ids: set[bytes] = set()
    """The union of the groups' `phone_ids`."""
    unclaimed_counts: tuple[int, int, int] = (0, 0, 0)
    """Updates, samples and tokens."""
    round_pages: list[RoundPage] = []
    rounds: list[RoundRecord] = []
    """Those after the pages. There is always one."""
    token_samples: list[tuple[float, int]] = []
    """The commit time and the parent's `total_token_count` of some rounds of the last day."""
    versions: dict[int, StoredVersion] = {}
    optimizer: StoredOptimizer = StoredOptimizer()

    @property
    def version_number(self) -> int:
        return self.rounds[-1].number

    @property
    def token_count(self) -> int:
        return self.rounds[-1].total_token_count + self.unclaimed_counts[2]

    def build_status(self) -> StreamStatus:
        update_count, sample_count, token_count = self.unclaimed_counts
        return StreamStatus(
            version_number=self.version_number,
            update_count=self.rounds[-1].total_update_count + update_count,
            sample_count=self.rounds[-1].total_sample_count + sample_count,
            token_count=self.token_count,
            unclaimed_token_count=token_count,
        )

    def compute_recent_loss(self) -> float | None:
        losses = [item.loss for item in self.rounds[-RECENT_LOSS_ROUND_COUNT:] if item.loss is not None]
        return sum(losses) / len(losses) if losses else None

    def compute_token_rate(self, now: float, window_seconds: float) -> float:
        """Return the tokens per second in the window, which starts at the first round at the earliest."""
        index = bisect.bisect(self.token_samples, (now - window_seconds,))
        if index == len(self.token_samples):
            return 0.0
        start_time = now - window_seconds if index else self.token_samples[0][0]
        return (self.rounds[-1].total_token_count - self.token_samples[index][1]) / max(now - start_time, 1.0)

    def list_blob_names(self) -> list[str]:
        holders = (*self.groups.values(), *self.round_pages, *self.versions.values())
        optimizer_names = filter(None, (self.optimizer.average_blob_name, self.optimizer.state_blob_name))
        return [*(item.blob_name for item in holders), *optimizer_names]  # type: ignore[attr-defined]

    def find_page_index(self, number: int) -> int:
        return bisect.bisect(self.round_pages, number, key=lambda page: page.start_number) - 1

    def list_dispensable_blobs(self) -> set[str]:
        """Return the blobs without which rounds continue: earlier versions, and the optimizer's vectors."""
        names = {item.blob_name for number, item in self.versions.items() if number != self.version_number}
        return names | {self.optimizer.average_blob_name, self.optimizer.state_blob_name}

    def add_group(self, event: events.GroupSaved) -> None:
        self.groups[event.group.group_id] = UnclaimedGroup(event.group, event.blob_name)
        self._count_group(event.group, 1)

    def add_round(self, record: RoundRecord) -> list[str]:
        """Return the blob names of the claimed sums."""
        # An imported round's groups are no longer stored.
        claimed = [self.groups.pop(key) for key in record.group_ids if key in self.groups]
        for group in claimed:
            self._count_group(group.record, -1)
            self.unclaimed_phone_ids.difference_update(group.phone_ids)
        self.rounds.append(record)
        samples = self.token_samples
        if record.number == 1:
            samples.append((record.committed_at, record.total_token_count))
        elif samples and record.committed_at >= samples[-1][0] + SAMPLE_INTERVAL_SECONDS:
            samples.append((record.committed_at, record.total_token_count - record.token_count))
            del samples[: max(bisect.bisect(samples, (record.committed_at - DAY_SECONDS,)) - 1, 0)]
        return [group.blob_name for group in claimed]

    def change_versions(self, event: events.VersionsChanged) -> list[str]:
        """Return the blob names of the pruned versions."""
        self.versions[event.added.number] = event.added
        return [self.versions.pop(number).blob_name for number in event.pruned_numbers]

    def replace_optimizer(self, optimizer: StoredOptimizer) -> list[str]:
        """Return the names of the replaced blobs."""
        previous, self.optimizer = self.optimizer, optimizer
        kept_names = ("", optimizer.average_blob_name, optimizer.state_blob_name)
        return [
            name for name in (previous.average_blob_name, previous.state_blob_name) if name not in kept_names
        ]

    def archive_rounds(self, event: events.RoundsArchived) -> None:
        self.round_pages.append(RoundPage(self.rounds[0].number, event.blob_name))
        del self.rounds[: event.round_count]

    def _count_group(self, group: GroupRecord, sign: int) -> None:
        update_count, sample_count, token_count = self.unclaimed_counts
        self.unclaimed_counts = (
            update_count + sign * group.update_count,
            sample_count + sign * group.sample_count,
            token_count + sign * group.token_count,
        )
