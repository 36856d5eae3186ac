"""The enforcement of a session's `max_bytes` over concurrent requests."""

import asyncio
import sys
from dataclasses import dataclass

from splittune.errors import ByteLimitError

HEAD_BYTES = 768
"""Upper bound on the HTTP heads of a request and its reply."""
HANDSHAKE_BYTES = 5120
"""A proxy tunnel and a TLS handshake with a post-quantum key share and a small certificate."""
RECORD_OVERHEAD_DIVISOR = 128
"""A TLS record adds 22 bytes, so this allows for records of 2,816 bytes."""
MIN_REPLY_BYTES = 512
"""Enough for a refusal, and for the reply to `ping`, `update` or `leave`."""


class ReservationError(ByteLimitError):
    """A request does not fit in the budget, so it was not sent."""


@dataclass(frozen=True, kw_only=True)
class Reservation:
    total_bytes: int
    reply_bytes: int
    """Limit on the reply's body."""


class ByteBudget:
    """Each request reserves its own size and a limit on its reply, which the shard obeys."""

    def __init__(self, max_bytes: int | None) -> None:
        self.is_limited = max_bytes is not None
        self.control_bytes = 0
        """Kept from the requests of steps, for liveness probes and the session's last update."""
        self._handshake_bytes = HANDSHAKE_BYTES
        self._unspent_bytes = sys.maxsize if max_bytes is None else max_bytes
        self._reserved_bytes = 0
        self._released = asyncio.Event()

    @property
    def step_bytes(self) -> int:
        """What steps may still spend, including the reservations of open requests."""
        return max(self._unspent_bytes - self.control_bytes, 0)

    def count_wire_bytes(self, body_bytes: int, needs_handshake: bool) -> int:
        """Return an upper bound on the ciphertext of a request and reply whose bodies total `body_bytes`."""
        record_overhead_bytes = body_bytes // RECORD_OVERHEAD_DIVISOR
        return body_bytes + record_overhead_bytes + HEAD_BYTES + needs_handshake * self._handshake_bytes

    def record_exchange(self, body_bytes: int, spent_bytes: int) -> None:
        """Measure the handshake, whose certificate has any size. The HTTP heads remain in it as a margin."""
        overhead_bytes = spent_bytes - body_bytes - body_bytes // RECORD_OVERHEAD_DIVISOR
        self._handshake_bytes = max(self._handshake_bytes, overhead_bytes)

    async def reserve_bytes(
        self, request_bytes: int, max_reply_bytes: int, *, needs_handshake: bool, step_count: int | None
    ) -> Reservation:
        """Wait until the request fits beside the open ones. Raises ReservationError if it never will.

        The reply gets an equal share among `step_count` steps, or at least half of that share if the open
        requests leave less. None marks a request that may use `control_bytes`.
        """
        fixed_bytes = self.count_wire_bytes(request_bytes, needs_handshake)
        max_probe_bytes = self.count_wire_bytes(MIN_REPLY_BYTES, needs_handshake=True) + HEAD_BYTES
        while True:
            spare_bytes = (self._unspent_bytes if step_count is None else self.step_bytes) - fixed_bytes
            if spare_bytes < MIN_REPLY_BYTES:
                raise ReservationError(f"a request of {request_bytes} bytes would exceed max_bytes")
            probe_bytes = min(max_probe_bytes, spare_bytes // 2) if step_count is None else 0
            share_bytes = max((spare_bytes - probe_bytes) // (step_count or 1), MIN_REPLY_BYTES)
            share_bytes = min(share_bytes, self.count_wire_bytes(max_reply_bytes, needs_handshake=False))
            granted_bytes = min(share_bytes, spare_bytes - self._reserved_bytes)
            if granted_bytes >= max(share_bytes // 2, MIN_REPLY_BYTES):
                self._reserved_bytes += fixed_bytes + granted_bytes
                reply_bytes = granted_bytes - granted_bytes // RECORD_OVERHEAD_DIVISOR
                return Reservation(total_bytes=fixed_bytes + granted_bytes, reply_bytes=reply_bytes)
            self._released.clear()
            await self._released.wait()

    def release_bytes(self, reservation: Reservation, spent_bytes: int) -> None:
        self._reserved_bytes -= reservation.total_bytes
        self._unspent_bytes -= spent_bytes
        self._released.set()
