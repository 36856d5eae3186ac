"""Byte accounting and eviction policy of the reference cache. No I/O, and not thread-safe.

Epochs scan references cyclically, so evicting a resident reference to admit another gains nothing: a full
cache refuses new references instead. Only phones that are overdue, judged by the absences after which
other phones returned, are evicted. journal/reference-cache.md has the measurements.
"""

from collections import OrderedDict
from collections.abc import Callable

# Shares of the budget, in ascending order.
EVICTION_SHARE = 0.92
"""Above this, overdue phones are evicted."""
ADMISSION_SHARE = 0.95
"""Above this, new references are refused. The space that remains is for the growth of resident ones."""
CAPACITY_SHARE = 0.98
"""Above this, every write is refused. The remainder is for writes while the index is incomplete."""

MIN_OVERDUE_SECONDS = 120.0
DISK_FULL_PRESSURE_SECONDS = 60.0
MAX_NONRESIDENT_PHONE_COUNT = 100_000


class CacheIndex:
    """One entry for each phone. The file system is the index of a phone's references."""

    def __init__(self, budget_bytes: int, clock: Callable[[], float]) -> None:
        self.budget_bytes = budget_bytes
        self.used_bytes = 0
        self.is_complete = False
        self._clock = clock
        self._discovered_bytes = 0
        self._phone_bytes: dict[bytes, int] = {}
        self._resident_visit_times: OrderedDict[bytes, float] = OrderedDict()
        self._nonresident_visit_times: OrderedDict[bytes, float] = OrderedDict()
        self._longest_absence_seconds = 0.0
        self._longest_absence_expiry = float("-inf")
        self._disk_full_deadline = float("-inf")

    @property
    def phone_count(self) -> int:
        return len(self._phone_bytes)

    @property
    def overdue_seconds(self) -> float:
        """The absence after which a phone is presumed not to return."""
        return max(MIN_OVERDUE_SECONDS, 2 * self._longest_absence_seconds)

    def get_phone_bytes(self, phone_id: bytes) -> int:
        return self._phone_bytes.get(phone_id, 0)

    def record_visit(self, phone_id: bytes) -> None:
        """Note that a phone is active. The return of an evicted phone reveals the period of the scan."""
        now = self._clock()
        is_resident = phone_id in self._phone_bytes
        visit_times = self._resident_visit_times if is_resident else self._nonresident_visit_times
        self.record_absence(now - visit_times.pop(phone_id, now))
        visit_times[phone_id] = now
        self._trim_nonresident_phones()

    def record_absence(self, absence_seconds: float) -> None:
        """Track the longest absence. It expires unless one of at least half its length recurs."""
        now = self._clock()
        if now > self._longest_absence_expiry:
            self._longest_absence_seconds = 0.0
        if 2 * absence_seconds >= self._longest_absence_seconds:
            self._longest_absence_seconds = max(self._longest_absence_seconds, absence_seconds)
            self._longest_absence_expiry = now + self.overdue_seconds

    def get_longest_absence(self) -> tuple[float, float]:
        """Return the longest absence, and the seconds until it expires."""
        return self._longest_absence_seconds, max(0.0, self._longest_absence_expiry - self._clock())

    def restore_longest_absence(self, absence_seconds: float, remaining_seconds: float) -> None:
        self._longest_absence_seconds = absence_seconds
        self._longest_absence_expiry = self._clock() + remaining_seconds

    def restore_visit(self, phone_id: bytes, visit_time: float) -> None:
        """Date a resident phone's last visit before those of all other resident phones."""
        self._resident_visit_times[phone_id] = visit_time
        self._resident_visit_times.move_to_end(phone_id, last=False)

    def get_longest_absent_phone(self) -> bytes | None:
        return next(iter(self._resident_visit_times), None)

    def record_disk_full(self) -> None:
        self._disk_full_deadline = self._clock() + DISK_FULL_PRESSURE_SECONDS

    def record_scan(self, phone_id: bytes, byte_count: int) -> None:
        """Replace a phone's byte count with the one measured on disk."""
        difference = byte_count - self.get_phone_bytes(phone_id)
        self._discovered_bytes += difference
        self.add_bytes(phone_id, difference)

    def reserve_bytes(self, phone_id: bytes, byte_count: int, is_replacement: bool) -> bool:
        """Charge a write to a phone if the budget allows it."""
        limit_bytes = self.budget_bytes * (CAPACITY_SHARE if is_replacement else ADMISSION_SHARE)
        if self.used_bytes + byte_count > limit_bytes:
            return False
        growth_bytes = self.used_bytes + byte_count - self._discovered_bytes
        if not self.is_complete and growth_bytes > self.budget_bytes * (1 - CAPACITY_SHARE):
            return False
        self.add_bytes(phone_id, byte_count)
        return True

    def add_bytes(self, phone_id: bytes, byte_count: int) -> None:
        """Change a phone's byte count. A phone is resident while it is positive."""
        previous_bytes = self.get_phone_bytes(phone_id)
        phone_bytes = max(0, previous_bytes + byte_count)
        self.used_bytes += phone_bytes - previous_bytes
        if phone_bytes:
            self._phone_bytes[phone_id] = phone_bytes
            self._nonresident_visit_times.pop(phone_id, None)
            self._resident_visit_times.setdefault(phone_id, self._clock())
        else:
            self.detach_phone(phone_id)

    def detach_phone(self, phone_id: bytes) -> int:
        """Make a phone nonresident. Return its bytes, which stay charged until `release_bytes`."""
        if phone_id in self._resident_visit_times:
            self._nonresident_visit_times[phone_id] = self._resident_visit_times.pop(phone_id)
            self._trim_nonresident_phones()
        return self._phone_bytes.pop(phone_id, 0)

    def forget_phone(self, phone_id: bytes) -> None:
        """Drop the visit time of a detached phone that will not return."""
        self._nonresident_visit_times.pop(phone_id, None)

    def release_bytes(self, byte_count: int) -> None:
        self.used_bytes -= byte_count

    def select_victim(self) -> bytes | None:
        """Return the phone to evict next, or None if there is enough space or every phone is protected."""
        if not self.is_complete or not self._resident_visit_times:
            return None
        phone_id, visit_time = next(iter(self._resident_visit_times.items()))
        if self.used_bytes > self.budget_bytes * CAPACITY_SHARE:
            # Only a restart with a smaller budget, or writes during a rebuild, get here.
            return phone_id
        now = self._clock()
        needs_space = self.used_bytes > self.budget_bytes * EVICTION_SHARE or now < self._disk_full_deadline
        return phone_id if needs_space and now - visit_time > self.overdue_seconds else None

    def _trim_nonresident_phones(self) -> None:
        if len(self._nonresident_visit_times) > MAX_NONRESIDENT_PHONE_COUNT:
            self._nonresident_visit_times.popitem(last=False)
