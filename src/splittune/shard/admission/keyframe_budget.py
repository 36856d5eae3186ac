"""Spends the keyframe bytes that the leader has granted to a shard (journal/admission.md)."""

import collections
import dataclasses
import math
from collections.abc import Hashable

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
    """Admits a step only if the estimate of its keyframes fits the grant. Not thread-safe.

    Invariant: `recorded_bytes` is at most the highest `max_total_bytes` so far, plus `unreserved_bytes`.
    """

    def __init__(self, initial_bytes_per_token: float) -> None:
        self.max_total_bytes = math.inf
        """The value that `recorded_bytes` may reach."""
        self.recorded_bytes = 0
        self.reserved_bytes = 0
        self.unreserved_bytes = 0
        """The part of `recorded_bytes` that no reservation covered."""
        self.step_bytes = 0
        """The estimate for the step that last asked for capacity."""
        self._initial_bytes_per_token = initial_bytes_per_token
        self._reservations: dict[Hashable, _Reservation] = {}
        self._size_classes: dict[int, _SizeClass] = collections.defaultdict(_SizeClass)

    def has_capacity(self, token_count: int, phone_id: bytes = b"", fallback_bytes: int = 0) -> bool:
        """A positive `fallback_bytes`, which a step with a reference has, replaces the estimate."""
        self.step_bytes = fallback_bytes or self._estimate_bytes(token_count, phone_id)
        return self.recorded_bytes + self.reserved_bytes + self.step_bytes <= self.max_total_bytes

    def estimate_step_seconds(self, token_count: int, bytes_per_second: float) -> float:
        """Return the interval at which a share of `bytes_per_second` admits steps of `token_count` tokens."""
        return _WAIT_MARGIN * self._estimate_bytes(token_count) / max(bytes_per_second, 1.0)

    def reserve_bytes(
        self, ticket: Hashable, token_count: int, phone_id: bytes = b"", fallback_bytes: int = 0
    ) -> None:
        """Reserve bytes for all keyframes of a step for which `has_capacity` is true."""
        estimated_bytes = fallback_bytes or self._estimate_bytes(token_count, phone_id)
        # A step with a reference sends fewer keyframes, so its cost per token must not enter the estimates.
        self._reservations[ticket] = _Reservation(
            phone_id, 0 if fallback_bytes else token_count, estimated_bytes
        )
        self.reserved_bytes += estimated_bytes

    def record_bytes(self, ticket: Hashable | None, byte_count: int) -> None:
        """Count keyframe bytes that arrived or left. A ticket with no reservation is treated as None."""
        covered_bytes = 0
        if reservation := self._reservations.get(ticket):
            covered_bytes = min(byte_count, reservation.remaining_bytes)
            reservation.remaining_bytes -= covered_bytes
            reservation.recorded_bytes += byte_count
        self.reserved_bytes -= covered_bytes
        self.unreserved_bytes += byte_count - covered_bytes
        self.recorded_bytes += byte_count

    def release_unused_bytes(self, ticket: Hashable) -> None:
        """Call once all of a step's frames have arrived."""
        if reservation := self._reservations.get(ticket):
            self.reserved_bytes -= reservation.remaining_bytes
            reservation.remaining_bytes = 0

    def release_bytes(self, ticket: Hashable, now: float, *, completed: bool) -> None:
        """Return the unused part of a reservation, if the ticket has one."""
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
