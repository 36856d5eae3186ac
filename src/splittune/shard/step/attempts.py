"""Admitted attempts: their slots, deadlines and state between requests."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from dataclasses import dataclass, field
from typing import Literal, NoReturn

from splittune.codec.interface import StepContext
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.protocol.messages import Receipt, StepOffer, StepReply, StepRequest
from splittune.shard.admission.queue import Outcome, Slot
from splittune.shard.admission.service import Admission
from splittune.shard.refusals import build_retryable_refusal

TICK_SECONDS = 0.05
MIN_LINK_BYTES_PER_SECOND = 30_000
"""A third of a 3G uplink. Each transfer extends an attempt's deadline by its duration at this rate."""
MAX_TURN_TIMEOUT_FACTOR = 16
"""Turn timeouts up to which `extend` prolongs a turn, for each attempt that shares the phone's processor."""
SUSPENDED_HINT_FRACTION = 0.25

RequestName = Literal["forward", "backward"]


@dataclass(eq=False, kw_only=True)
class Attempt:
    phone_id: bytes
    offer: StepOffer
    context: StepContext
    page_mask: int = 0
    """The slots of the pages in `context.dictionary`."""
    slot: Slot
    planned_token_count: float
    """Of the phone, over all epochs. It is extrapolated from the phone's remaining steps."""
    held_receipt: Receipt | None
    """The phone's newest receipt at admission. Its signature is verified."""
    is_connected: Callable[[], bool]
    """Whether the connection of the attempt's last request is open."""
    start_time: float = field(default_factory=time.monotonic)
    checkpoint: bytes = b""
    """Of the latest request."""
    next_request: RequestName | None = None
    """None while the shard works on the attempt, during which it cannot expire."""
    deadline: float = 0.0
    max_deadline: float = 0.0
    slot_deadline: float = 0.0
    """The turn's first deadline. `extend` keeps the attempt beyond it, but not its share of the limits."""
    is_suspended: bool = False
    is_lease_expired: bool = False
    """Whether the shard's lease has expired since the admission, so that other shards may use its slot."""
    replies: AsyncGenerator[StepReply, StepRequest] | None = None
    """The step's generator while it is suspended between `forward` and `backward`."""

    def compute_upload_timeout(self, byte_count: int) -> float:
        return self.deadline - time.monotonic() + byte_count / MIN_LINK_BYTES_PER_SECOND

    def is_retry_of(self, other: "Attempt") -> bool:
        return other.offer.step_index == self.offer.step_index or other.offer.batch_id == self.offer.batch_id


class AttemptTable:
    """An attempt holds its admission slot until it is removed from this table, or suspended."""

    def __init__(self, admission: Admission, turn_timeout_seconds: float) -> None:
        self._admission = admission
        self.turn_timeout_seconds = turn_timeout_seconds
        self._expired_count = 0
        self._attempts: dict[bytes, dict[bytes, Attempt]] = {}
        """By phone ID, then attempt ID."""

    @property
    def has_attempts(self) -> bool:
        """Whether a draining shard has an attempt to wait for."""
        return any(item.next_request is None or not item.is_suspended for item in self._list_attempts())

    def collect_metrics(self) -> dict[str, float]:
        return {"expired_attempts_total": self._expired_count}

    async def add_attempt(self, attempt: Attempt, *, may_wait: bool) -> None:
        """Acquire the attempt's slot, or refuse. It replaces idle attempts of the same step or batch."""
        offer = attempt.offer
        for other in list(self._attempts.get(attempt.phone_id, {}).values()):
            if attempt.is_retry_of(other) and other.next_request is not None:
                self.remove_attempt(other, Outcome.FAILED)
        if any(other.is_suspended for other in self._attempts.get(attempt.phone_id, {}).values()):
            detail = "the phone has not finished a step whose turn it has extended"
            raise RefusalError(
                RefusalCode.OVERLOADED, detail, SUSPENDED_HINT_FRACTION * self.turn_timeout_seconds
            )
        phone_attempts = self._attempts.setdefault(attempt.phone_id, {})
        if offer.attempt_id in phone_attempts:
            raise FrameError("attempt_id is in use")
        phone_attempts[offer.attempt_id] = attempt
        with self.remove_on_error(attempt):
            await self._admission.acquire_slot(attempt.slot, may_wait=may_wait)

    def has_phone(self, phone_id: bytes) -> bool:
        return phone_id in self._attempts

    def has_other_step(self, attempt: Attempt) -> bool:
        """Return whether the phone has an attempt that `attempt` would not replace."""
        return not all(map(attempt.is_retry_of, self._attempts.get(attempt.phone_id, {}).values()))

    def expect_request(self, attempt: Attempt, name: RequestName, reply_bytes: int) -> None:
        """Start the timeout for the phone's next request, which follows a reply of `reply_bytes`."""
        attempt.next_request = name
        transfer_seconds = reply_bytes / MIN_LINK_BYTES_PER_SECOND
        start_time = time.monotonic() + transfer_seconds
        attempt_count = max(len(self._attempts.get(attempt.phone_id, {})), 1)
        attempt.deadline = attempt.slot_deadline = start_time + self.turn_timeout_seconds
        attempt.max_deadline = (
            start_time + attempt_count * MAX_TURN_TIMEOUT_FACTOR * self.turn_timeout_seconds
        )

    def extend_turns(self, phone_id: bytes, is_connected: Callable[[], bool]) -> None:
        """Restart the timeout of each attempt that awaits a request of the phone."""
        deadline = time.monotonic() + self.turn_timeout_seconds
        for attempt in self._attempts.get(phone_id, {}).values():
            if attempt.next_request is not None:
                attempt.deadline = min(max(attempt.deadline, deadline), attempt.max_deadline)
                # A NAT may drop the attempt's own connection, which stays idle.
                attempt.is_connected = is_connected

    def claim_attempt(
        self, phone_id: bytes, attempt_id: bytes, name: RequestName, is_connected: Callable[[], bool]
    ) -> Attempt:
        """Stop the attempt's timeout, if it has not expired and `name` is its next request."""
        attempt = self._attempts.get(phone_id, {}).get(attempt_id)
        if attempt is None or attempt.next_request != name or time.monotonic() > attempt.deadline:
            raise build_retryable_refusal(RefusalCode.ATTEMPT_EXPIRED, f"no such attempt awaits `{name}`")
        attempt.next_request = None
        attempt.is_connected = is_connected
        return attempt

    def record_keyframe_bytes(self, attempt: Attempt, byte_count: int) -> None:
        self._admission.record_keyframe_bytes(attempt.slot, byte_count)

    def release_unused_keyframe_bytes(self, attempt: Attempt) -> None:
        self._admission.release_unused_keyframe_bytes(attempt.slot)

    def expire_admitted_attempts(self) -> None:
        for attempt in self._list_attempts():
            attempt.is_lease_expired = math.isfinite(attempt.slot.admitted_at)

    def _list_attempts(self) -> list[Attempt]:
        return [attempt for attempts in self._attempts.values() for attempt in attempts.values()]

    @contextlib.contextmanager
    def remove_on_error(self, attempt: Attempt) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            is_late = isinstance(error, RefusalError) and error.code is RefusalCode.ATTEMPT_EXPIRED
            is_expired = is_late and attempt.is_connected()
            self.remove_attempt(attempt, Outcome.EXPIRED if is_expired else Outcome.FAILED)
            raise

    def remove_attempt(self, attempt: Attempt, outcome: Outcome) -> None:
        """Release the attempt's slot and tensors. Idempotent."""
        phone_attempts = self._attempts.get(attempt.phone_id, {})
        if phone_attempts.get(attempt.offer.attempt_id) is not attempt:
            return
        del phone_attempts[attempt.offer.attempt_id]
        if not phone_attempts:
            del self._attempts[attempt.phone_id]
        attempt.replies = None
        self._admission.release_slot(attempt.slot, outcome)

    async def enforce_deadlines(self) -> NoReturn:
        """Remove the attempts whose timeout or lease has expired, or whose connection has closed."""
        while True:
            await asyncio.sleep(TICK_SECONDS)
            now = time.monotonic()
            for attempt in self._list_attempts():
                is_late = now > attempt.deadline
                has_failed = attempt.is_lease_expired or not attempt.is_connected()
                if attempt.next_request is not None and (is_late or has_failed):
                    self._expired_count += 1
                    self.remove_attempt(attempt, Outcome.EXPIRED if is_late else Outcome.FAILED)
                elif attempt.next_request and now > attempt.slot_deadline and not attempt.is_suspended:
                    attempt.is_suspended = self._admission.suspend_slot(attempt.slot)
