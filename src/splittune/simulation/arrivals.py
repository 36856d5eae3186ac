"""The order in which simulated phones get an active slot."""

import heapq
import itertools
import math
import random
from collections import deque
from collections.abc import Iterable, Mapping

NIGHT_DAYS = 4 / 24
"""The sessions of one locale start within this time."""
SESSION_DAYS = 2 / 24
"""Sessions that start within this time may overlap."""


class ArrivalQueue:
    """Phones that have had no session go first, in the given order. The others follow by due time."""

    def __init__(self, phone_indexes: Iterable[int], slot_count: int) -> None:
        self.active_count = 0
        self._slot_count = slot_count
        self._new_indexes = deque(phone_indexes)
        self._returning: list[tuple[float, int, int]] = []
        """A heap of due time, sequence number and phone index."""
        self._sequence_numbers = itertools.count()

    @property
    def is_empty(self) -> bool:
        return not (self.active_count or self._new_indexes or self._returning)

    @property
    def next_start_time(self) -> float:
        """Infinite if no session can start before another ends."""
        if self.active_count >= self._slot_count:
            return math.inf
        if self._new_indexes:
            return -math.inf
        return self._returning[0][0] if self._returning else math.inf

    def start_session(self, now: float) -> int | None:
        """Return the index of the phone that takes a slot now, if any does."""
        if now < self.next_start_time:
            return None
        self.active_count += 1
        return self._new_indexes.popleft() if self._new_indexes else heapq.heappop(self._returning)[2]

    def end_session(self, phone_index: int, return_time: float | None) -> None:
        """Release the phone's slot. With `return_time` None, the phone does not return."""
        self.active_count -= 1
        if return_time is not None:
            heapq.heappush(self._returning, (return_time, next(self._sequence_numbers), phone_index))

    def limit_due_times(self, max_time: float) -> None:
        self._returning = sorted(
            (min(time, max_time), number, index) for time, number, index in self._returning
        )


class NightlyQueue(ArrivalQueue):
    """Phones return once a day, on a clock that stands still until the earlier sessions have ended."""

    def __init__(self, first_days: Mapping[int, float], slot_count: int) -> None:
        """`first_days` has the time of each phone's first session, in days."""
        super().__init__((), slot_count)
        self._returning = sorted((day, 0, index) for index, day in first_days.items())
        self._active_days: dict[int, float] = {}

    @property
    def next_start_time(self) -> float:
        if super().next_start_time > min(self._active_days.values(), default=math.inf) + SESSION_DAYS:
            return math.inf
        return -math.inf if self._returning and self.active_count < self._slot_count else math.inf

    def start_session(self, now: float) -> int | None:
        if now < self.next_start_time:
            return None
        day, _, phone_index = heapq.heappop(self._returning)
        self._active_days[phone_index] = day
        self.active_count += 1
        return phone_index

    def end_session(self, phone_index: int, return_time: float | None) -> None:
        day = self._active_days.pop(phone_index)
        super().end_session(phone_index, None if return_time is None else day + 1)


def draw_first_nights(locales: Mapping[int, str], random_source: random.Random) -> dict[int, float]:
    """Return the `first_days` of phones with these locales."""
    names = sorted(set(locales.values()))
    random_source.shuffle(names)
    return {
        phone_index: names.index(locale) / len(names) + random_source.uniform(0, NIGHT_DAYS)
        for phone_index, locale in locales.items()
    }
