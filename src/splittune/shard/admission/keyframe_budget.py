"""One shard's share of the fleet-wide keyframe byte rate (journal/admission.md)."""

import collections
import dataclasses
import math
from collections.abc import Hashable

WINDOW_SECONDS = 10.0
_BUCKETS_PER_WINDOW = 100
# A claim outlasts its shard by a window, so it exceeds the usage by only this part of the share.
_SPARE_CLAIM_FRACTION = 1 / 16
_MIN_SAMPLE_COUNT = 3
# An estimate is the largest observed cost times this margin, plus a term that shrinks with the sample count.
_ESTIMATE_MARGIN = 1.1
# Bytes are also reserved while their step runs, so the queue advances more slowly than the share.
_WAIT_MARGIN = 1.2
# Limit on the ratio of the costliest phone to the second one, above which its cost applies only to itself.
_MAX_COST_RATIO = 2.0
_MAX_PHONE_COUNT = 64
_MAX_COST_AGE_SECONDS = 60.0


@dataclasses.dataclass(slots=True)
class _Reservation:
    phone_id: bytes
    token_count: int
    remaining_bytes: int
    recorded_bytes: int = 0


@dataclasses.dataclass(slots=True)
class _Bucket:
    start: float
    byte_count: int = 0


@dataclasses.dataclass(slots=True)
class _SizeClass:
    """Completed steps whose token counts have one bit length. Small steps cost more bytes per token."""

    sample_count: int = 0
    max_bytes_per_token: float = 0.0
    """Of the recent phones, except for a single outlier."""
    phone_costs: dict[bytes, tuple[float, float]] = dataclasses.field(default_factory=dict)
    """Each recent phone's maximum bytes per token, and the time of its last step. Oldest first."""

    def get_phone_cost(self, phone_id: bytes) -> float:
        return self.phone_costs[phone_id][0] if phone_id in self.phone_costs else 0.0

    def record_cost(self, phone_id: bytes, bytes_per_token: float, now: float) -> None:
        self.sample_count += 1
        bytes_per_token = max(bytes_per_token, self.get_phone_cost(phone_id))
        entries = [
            (other_id, (cost, step_time))
            for other_id, (cost, step_time) in self.phone_costs.items()
            if other_id != phone_id and now - step_time <= _MAX_COST_AGE_SECONDS
        ]
        self.phone_costs = dict([*entries, (phone_id, (bytes_per_token, now))][-_MAX_PHONE_COUNT:])
        costs = sorted(cost for cost, _ in self.phone_costs.values())
        has_outlier = len(costs) > 1 and costs[-1] > _MAX_COST_RATIO * costs[-2]
        self.max_bytes_per_token = costs[-2 if has_outlier else -1]


class KeyframeBudget:
    """Admits a step only if its keyframes fit the sliding window whenever they arrive. Not thread-safe.

    Invariant: the bytes recorded in any window of `window_seconds` are at most
    `max(share * window_seconds, the largest single reservation)`, plus the bytes that no reservation
    covered, which `unreserved_bytes` counts. A lower share applies to reservations made after it is set.
    """

    def __init__(self, initial_bytes_per_token: float, window_seconds: float = WINDOW_SECONDS) -> None:
        self.unreserved_bytes = 0
        self.confirmed_claim_bytes = math.inf
        """The bytes of a window that the store has reserved for this shard."""
        self._max_claimed_usage_bytes = 0.0
        self._last_shortage_at = -math.inf
        self._initial_bytes_per_token = initial_bytes_per_token
        self._window_seconds = window_seconds
        self._bucket_seconds = window_seconds / _BUCKETS_PER_WINDOW
        self._bytes_per_second = 0.0
        self._requested_bytes_per_second = math.inf
        self._share_increase_at = -math.inf
        self._buckets: collections.deque[_Bucket] = collections.deque()
        self._window_bytes = 0
        self._reservations: dict[Hashable, _Reservation] = {}
        self._reserved_bytes = 0
        self._last_reserved_record_at = -math.inf
        self._size_classes: dict[int, _SizeClass] = collections.defaultdict(_SizeClass)

    def set_share(self, bytes_per_second: float, now: float) -> None:
        """Call repeatedly. A higher share applies after a window, when a lost shard's bytes have left it."""
        self._expire_buckets(now)
        if bytes_per_second > self._requested_bytes_per_second:
            self._share_increase_at = now + self._window_seconds
        self._requested_bytes_per_second = bytes_per_second
        if bytes_per_second < self._bytes_per_second or now >= self._share_increase_at:
            self._bytes_per_second = bytes_per_second

    def get_window_bytes(self, now: float) -> int:
        """Return the bytes recorded in the window that ends at `now`, to within one bucket."""
        self._expire_buckets(now)
        return self._window_bytes

    def count_used_bytes(self, now: float) -> int:
        """Return the recorded and reserved bytes. An excess over the share must not starve other shards."""
        return int(min(self.get_window_bytes(now) + self._reserved_bytes, self._max_claimed_usage_bytes))

    def count_requested_bytes(self, now: float) -> int:
        """Return the bytes to claim: the whole share if a step has recently exceeded the confirmed claim."""
        has_shortage = now - self._last_shortage_at < self._window_seconds
        spare_bytes = self._limit_bytes * (1 if has_shortage else _SPARE_CLAIM_FRACTION)
        return int(min(self.count_used_bytes(now) + spare_bytes, self._limit_bytes))

    def inherit_bytes(self, byte_count: int, now: float) -> None:
        """Count the claim of this shard's previous process as used."""
        self._max_claimed_usage_bytes = byte_count
        self._add_window_bytes(byte_count, now)

    def has_capacity(
        self, token_count: int, now: float, phone_id: bytes = b"", fallback_bytes: int = 0
    ) -> bool:
        """A positive `fallback_bytes`, which a step with a reference has, replaces the estimate."""
        step_bytes = fallback_bytes or self._estimate_bytes(token_count, phone_id)
        total_bytes = self.get_window_bytes(now) + self._reserved_bytes + step_bytes
        if int(min(total_bytes, self._limit_bytes)) > self.confirmed_claim_bytes:
            self._last_shortage_at = now
            return False
        if step_bytes > self._limit_bytes:
            # Such a step never fits, so it gets a window to itself.
            return not self._reserved_bytes and now - self._last_reserved_record_at > self._window_seconds
        return total_bytes <= self._limit_bytes

    def estimate_step_seconds(self, token_count: int) -> float:
        """Return the interval at which the budget admits steps of `token_count` tokens."""
        window_fraction = min(self._estimate_bytes(token_count) / self._limit_bytes, 1.0)
        return _WAIT_MARGIN * window_fraction * self._window_seconds

    def reserve_bytes(
        self, ticket: Hashable, token_count: int, phone_id: bytes = b"", fallback_bytes: int = 0
    ) -> None:
        """Reserve bytes for all keyframes of a step for which `has_capacity` is true."""
        estimated_bytes = fallback_bytes or self._estimate_bytes(token_count, phone_id)
        # A step with a reference sends fewer keyframes, so its cost per token must not enter the estimates.
        self._reservations[ticket] = _Reservation(
            phone_id, 0 if fallback_bytes else token_count, estimated_bytes
        )
        self._reserved_bytes += estimated_bytes
        self._max_claimed_usage_bytes = self._limit_bytes

    def record_bytes(self, ticket: Hashable | None, byte_count: int, now: float) -> None:
        """Count keyframe bytes that arrived or left. A ticket with no reservation is treated as None."""
        covered_bytes = 0
        if reservation := self._reservations.get(ticket):
            covered_bytes = min(byte_count, reservation.remaining_bytes)
            reservation.remaining_bytes -= covered_bytes
            reservation.recorded_bytes += byte_count
            self._last_reserved_record_at = now
        self._reserved_bytes -= covered_bytes
        self.unreserved_bytes += byte_count - covered_bytes
        self._add_window_bytes(byte_count, now)

    def release_unused_bytes(self, ticket: Hashable) -> None:
        """Call once all of a step's frames have arrived."""
        if reservation := self._reservations.get(ticket):
            self._reserved_bytes -= reservation.remaining_bytes
            reservation.remaining_bytes = 0

    def _add_window_bytes(self, byte_count: int, now: float) -> None:
        self._expire_buckets(now)
        if not self._buckets or now >= self._buckets[-1].start + self._bucket_seconds:
            self._buckets.append(_Bucket(now))
        self._buckets[-1].byte_count += byte_count
        self._window_bytes += byte_count

    def release_bytes(self, ticket: Hashable, now: float, *, completed: bool) -> None:
        """Return the unused part of a reservation, if the ticket has one."""
        self._expire_buckets(now)
        self.release_unused_bytes(ticket)
        reservation = self._reservations.pop(ticket, None)
        if reservation and completed and reservation.recorded_bytes and reservation.token_count:
            size_class = self._size_classes[reservation.token_count.bit_length()]
            bytes_per_token = reservation.recorded_bytes / reservation.token_count
            size_class.record_cost(reservation.phone_id, bytes_per_token, now)

    def _estimate_bytes(self, token_count: int, phone_id: bytes = b"") -> int:
        bit_length = token_count.bit_length()
        own_class = self._size_classes[bit_length]
        is_measured = own_class.sample_count >= _MIN_SAMPLE_COUNT
        # Any measured class gives a bound: a larger step costs no more per token, and a smaller step costs
        # no more in total than the smallest step of that class.
        bounds = [
            (_ESTIMATE_MARGIN + 1 / size_class.sample_count)
            * size_class.max_bytes_per_token
            * max(token_count, 2 ** (length - 1))
            for length, size_class in ({bit_length: own_class} if is_measured else self._size_classes).items()
            if size_class.sample_count >= _MIN_SAMPLE_COUNT
        ]
        estimated_bytes = min([token_count * self._initial_bytes_per_token, *bounds])
        min_bytes_per_token = max(own_class.max_bytes_per_token, own_class.get_phone_cost(phone_id))
        return math.ceil(max(estimated_bytes, token_count * min_bytes_per_token))

    @property
    def _limit_bytes(self) -> float:
        return max(self._bytes_per_second, 1.0) * self._window_seconds

    def _expire_buckets(self, now: float) -> None:
        while self._buckets and self._buckets[0].start + self._bucket_seconds < now - self._window_seconds:
            self._window_bytes -= self._buckets.popleft().byte_count
