"""The order in which a shard serves phones: weighted fair queueing (journal/pacing.md).

A phone's weight is its remaining tokens, so all known phones finish together and the mix of users is steady.
Virtual time is counted in admitted tokens. A phone keeps its position while it sleeps on a hint.
"""

import bisect
import itertools
import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

BURSTS_PER_PLAN = 16
"""The steps of a burst share one connection, adapter sync and phone update."""
MAX_BURST_TOKEN_COUNT = 8192
AVERAGED_BURST_COUNT = 32
MAX_HINT_RUN_FRACTION = 0.6
"""A hint covers at most this part of the remaining run, in case the run becomes faster."""
UNTRUSTED_PHONE_FRACTION = 0.02
MAX_UNTRUSTED_RATIO = 3
"""The largest reports count up to this multiple of the next one, which bounds the effect of a wrong one."""


class QueuePosition(NamedTuple):
    virtual_time: float
    arrival_number: int


@dataclass(slots=True, kw_only=True)
class QueuedPhone:
    position: QueuePosition
    phase: float
    """Spreads the last steps of equal phones over the end of the run."""
    is_displaced: bool
    """Whether the phone comes from another shard, and has had no grant from this one."""
    is_ranked: bool = False
    """Whether later phones' hints count this one. False during its burst, and while it is overdue."""
    planned_token_count: int = 0
    remaining_token_count: int = 0
    burst_step_count: int = 0
    burst_token_count: int = 0
    burst_start: float = 0.0
    expected_at: float = 0.0
    """Time of the phone's latest activity, or the end of its hint."""
    admitted_token_count: int = 0
    slot_count: int = 0
    """Admitted and waiting steps."""
    has_completed_step: bool = False
    has_expired_attempt: bool = False
    """Since the phone's last completed step."""


class PhoneOrder:
    """Without `paces_phones`, phones are served round-robin."""

    def __init__(self, *, paces_phones: bool) -> None:
        self.phones: dict[bytes, QueuedPhone] = {}
        self._mean_burst_token_count = 0.0
        self._burst_count = 0
        self._paces_phones = paces_phones
        self._virtual_time = 0.0
        self._arrival_numbers = itertools.count()
        self._sorted_positions: list[QueuePosition] = []
        self._sorted_token_counts: list[int] = []
        self._total_token_count = 0

    def enqueue_phone(self, phone_id: bytes, remaining_token_count: int, is_displaced: bool) -> QueuedPhone:
        """Return the phone's entry. A new phone is due at once."""
        phone = self.phones.get(phone_id)
        if phone is None:
            position = self._create_position(-1.0 if is_displaced else self._virtual_time)
            phase = zlib.crc32(phone_id) / 2**32
            phone = QueuedPhone(position=position, phase=phase, is_displaced=is_displaced)
            self.phones[phone_id] = phone
            self._sorted_token_counts.insert(0, 0)
        self._set_remaining_tokens(phone, remaining_token_count)
        self._add_rank(phone)
        return phone

    def remove_phone(self, phone_id: bytes) -> None:
        phone = self.phones.pop(phone_id)
        self.remove_rank(phone)
        self._set_remaining_tokens(phone, 0)
        del self._sorted_token_counts[0]

    def remove_rank(self, phone: QueuedPhone) -> None:
        if phone.is_ranked:
            del self._sorted_positions[self._count_earlier_phones(phone)]
            phone.is_ranked = False

    def count_tokens_until_due(self, phone: QueuedPhone) -> float:
        """A phone never waits for more tokens than all phones have left."""
        return min(max(phone.position.virtual_time - self._virtual_time, 0.0), self.count_remaining_tokens())

    def count_tokens_before(self, phone: QueuedPhone) -> float:
        """Return the tokens until every earlier phone has had a burst, and the phone is due or nearly so."""
        earlier_count = 0 if phone.burst_token_count else self._count_earlier_phones(phone)
        max_token_count = MAX_HINT_RUN_FRACTION * self.count_remaining_tokens()
        due_token_count = min(self.count_tokens_until_due(phone), max_token_count)
        return max(earlier_count * self._mean_burst_token_count, due_token_count)

    def is_late(self, position: QueuePosition, tolerance_token_count: float) -> bool:
        """Return whether `position` has been due for longer than the tolerance and one burst."""
        return self._virtual_time - position.virtual_time > tolerance_token_count + MAX_BURST_TOKEN_COUNT

    def count_remaining_tokens(self) -> int:
        largest = self._list_largest_token_counts()
        max_token_count = MAX_UNTRUSTED_RATIO * largest[0]
        return self._total_token_count - sum(max(count - max_token_count, 0) for count in largest)

    def compute_largest_fraction(self) -> float:
        """Return the largest phone's part of the remaining tokens."""
        return self._list_largest_token_counts()[-1] / max(self._total_token_count, 1)

    def count_phone_tokens(self, phones: Iterable[QueuedPhone]) -> int:
        """Return the part of `count_remaining_tokens` that belongs to `phones`."""
        max_token_count = MAX_UNTRUSTED_RATIO * self._list_largest_token_counts()[0]
        return sum(min(phone.remaining_token_count, max_token_count) for phone in phones)

    def skip_tokens(self, token_count: float) -> None:
        """Advance by capacity that no phone used, so that absent or slow phones delay no others."""
        self._virtual_time += token_count

    def record_admission(
        self,
        phone: QueuedPhone,
        token_count: int,
        remaining_token_count: int,
        remaining_step_count: int,
        *,
        ends_burst: bool,
        extends_burst: bool = False,
    ) -> None:
        """Advance the virtual time, and move the phone back if this step ends its burst."""
        start = max(self._virtual_time, phone.position.virtual_time)
        self._virtual_time = start + token_count
        self._set_remaining_tokens(phone, remaining_token_count)
        self.remove_rank(phone)
        if not phone.burst_token_count:
            phone.burst_start = start
        phone.burst_token_count += token_count
        phone.burst_step_count += 1
        max_burst_token_count = min(phone.planned_token_count // BURSTS_PER_PLAN, MAX_BURST_TOKEN_COUNT)
        is_full = phone.burst_token_count + token_count > max_burst_token_count
        if not extends_burst and (ends_burst or is_full or phone.is_displaced or not self._paces_phones):
            self._record_burst(phone.burst_token_count)
            phone.position = self._create_position(
                self._compute_next_burst_start(phone, remaining_step_count)
            )
            phone.burst_token_count = phone.burst_step_count = 0
        phone.is_displaced = False
        if remaining_token_count:
            self._add_rank(phone)

    def make_due(self, phone: QueuedPhone) -> None:
        """The phone follows those that are already due, so it can starve none."""
        if phone.position.virtual_time > self._virtual_time:
            self.remove_rank(phone)
            phone.position = self._create_position(self._virtual_time)

    def _create_position(self, virtual_time: float) -> QueuePosition:
        return QueuePosition(virtual_time, next(self._arrival_numbers))

    def _count_earlier_phones(self, phone: QueuedPhone) -> int:
        return bisect.bisect_left(self._sorted_positions, phone.position)

    def _record_burst(self, token_count: int) -> None:
        self._burst_count = min(self._burst_count + 1, AVERAGED_BURST_COUNT)
        self._mean_burst_token_count += (token_count - self._mean_burst_token_count) / self._burst_count

    def _compute_next_burst_start(self, phone: QueuedPhone, remaining_count: int) -> float:
        """Space the phone's remaining steps evenly over the tokens that all phones have left."""
        if not self._paces_phones or not phone.remaining_token_count:
            return self._virtual_time
        served_count = phone.burst_step_count
        fraction = served_count / (
            served_count + remaining_count - phone.phase * min(served_count, remaining_count)
        )
        return phone.burst_start + fraction * (phone.burst_token_count + self.count_remaining_tokens())

    def _list_largest_token_counts(self) -> list[int]:
        """Return the largest trusted report, followed by the untrusted ones."""
        return self._sorted_token_counts[-2 - int(UNTRUSTED_PHONE_FRACTION * len(self.phones)) :] or [0]

    def _add_rank(self, phone: QueuedPhone) -> None:
        if not phone.is_ranked and not phone.burst_token_count:
            bisect.insort(self._sorted_positions, phone.position)
            phone.is_ranked = True

    def _set_remaining_tokens(self, phone: QueuedPhone, token_count: int) -> None:
        token_counts = self._sorted_token_counts
        del token_counts[bisect.bisect_left(token_counts, phone.remaining_token_count)]
        bisect.insort(token_counts, token_count)
        self._total_token_count += token_count - phone.remaining_token_count
        phone.remaining_token_count = token_count
        phone.planned_token_count = max(phone.planned_token_count, token_count)
