"""Decides which steps start on a shard, which wait and which are refused (journal/admission.md).

Only phones near the front of the queue have a request waiting on the shard. The others sleep on a hint.
"""

import enum
import math
from dataclasses import dataclass

from splittune.config.phone import MAX_PIPELINE_DEPTH
from splittune.errors import RefusalCode, RefusalError
from splittune.shard.admission.capacity import Capacity, StepRate
from splittune.shard.admission.keyframe_budget import KeyframeBudget
from splittune.shard.admission.phone_order import PhoneOrder, QueuedPhone, QueuePosition

MAX_QUEUED_PHONE_COUNT = 65_536
MAX_WAITING_COUNT = 256
MAX_WAIT_SECONDS = 10.0
MAX_EXPECTED_WAIT_SECONDS = 0.75 * MAX_WAIT_SECONDS
MAX_EARLY_SECONDS = 3.0
"""A step that is due later than this, and later than two step durations, is refused as ahead of the run."""
MAX_DISPLACED_RUN_LENGTH = 3
"""Consecutive admissions of displaced phones, after which another phone is served."""
LARGE_PHONE_FRACTION = 1 / 3
"""Of the shard's remaining tokens. With only `phone_token_count`, a larger phone would finish alone."""

# A hint is this fraction of the expected wait, less the lead, so that the phone returns before its turn.
HINT_FRACTION = 0.9
HINT_LEAD_SECONDS = 0.75
MIN_HINT_SECONDS = 0.05
INITIAL_MAX_HINT_SECONDS = 8.0
"""The first steps are up to 10 times too slow, so the longest hint grows from this with the queue's age."""
MAX_HINT_SECONDS = 6 * 3600.0

IDLE_TIME_CONSTANT_SECONDS = 2.0
MAX_IDLE_FRACTION = 0.6
"""Above it, the sleeping phones' hints were too long, and no phone is paced (journal/fleet-scheduling.md)."""
MIN_UNPACED_STEP_COUNT = 10
"""The steps in flight that an idle shard is assumed to reach without pacing."""
PIPELINED_STEP_COUNT = 2
"""The steps that one phone is assumed to keep in flight."""

RANK_TIMEOUT_SECONDS = 2.0
PHONE_TIMEOUT_SECONDS = 60.0


class Outcome(enum.Enum):
    COMPLETED = enum.auto()
    FAILED = enum.auto()
    EXPIRED = enum.auto()


@dataclass(eq=False, kw_only=True)
class Slot:
    """One attempt's claim on a shard's capacity. The queue sets the last three fields."""

    phone_id: bytes
    token_count: int
    remaining_token_count: int
    """The tokens of the phone's plan that follow this step."""
    remaining_step_count: int = 0
    """With 0, the remaining steps are assumed to have the size of this one."""
    sends_keyframes: bool
    fallback_keyframe_bytes: int = 0
    """For a step with a reference: the keyframes that its encoder may send instead of residuals."""
    is_displaced: bool = False
    """Whether the phone comes from another shard, on which it has already waited."""
    precedes_retry: bool = False
    """Whether the phone's next step had a grant before, so that it is already due."""
    next_step_delay_seconds: float | None = None
    """None if the phone may request its next step at once."""
    admitted_at: float = math.inf
    concurrent_token_count: int = 0
    """The shard's admitted tokens at `admitted_at`."""

    @property
    def may_send_keyframes(self) -> bool:
        return self.sends_keyframes or self.fallback_keyframe_bytes > 0


class AdmissionQueue:
    """No I/O, and not thread-safe. Call `poll_slots` periodically, and `release_slot` for every slot."""

    def __init__(self, capacity: Capacity, keyframes: KeyframeBudget, *, paces_phones: bool = True) -> None:
        self.admitted_token_count = 0
        self.active_phone_count = 0
        """Phones with an admitted step."""
        self._keyframes = keyframes
        self.capacity = capacity
        self._order = PhoneOrder(paces_phones=paces_phones)
        self._rate = StepRate()
        self._admitted: set[Slot] = set()
        self._wait_deadlines: dict[Slot, float] = {}
        self._overdue_token_count = 0
        self._displaced_run_length = 0
        self._idle_fraction = 0.0
        """The part of the recent time in which another step could have started."""
        self._started_at = 0.0
        self._polled_at = math.inf
        self._swept_at = -math.inf
        self._keyframes_blocked_at = -math.inf

    @property
    def waiting_count(self) -> int:
        return len(self._wait_deadlines)

    @property
    def phone_count(self) -> int:
        return len(self._order.phones)

    @property
    def remaining_token_count(self) -> int:
        """Of all phones but the overdue ones, which may have moved to another shard."""
        queued_token_count = max(self._order.count_remaining_tokens() - self._overdue_token_count, 0)
        return queued_token_count + self.admitted_token_count

    def has_phone(self, phone_id: bytes) -> bool:
        return phone_id in self._order.phones

    def estimate_phone_seconds(self, default_token_count: int) -> float:
        """Return the shard's time for the remaining steps of an average phone."""
        token_count = self._order.count_remaining_tokens() / max(self.phone_count, 1) or default_token_count
        return max(token_count, 1) / self._estimate_peak_tokens_per_second()

    def list_slots(self) -> list[Slot]:
        """Return the admitted slots and the waiting ones."""
        return [*self._admitted, *self._wait_deadlines]

    def lacks_keyframe_bytes(self, now: float) -> bool:
        """Return whether the keyframe budget has recently delayed a step."""
        return now - self._keyframes_blocked_at < MAX_WAIT_SECONDS

    def request_slot(self, slot: Slot, *, may_wait: bool, now: float) -> bool:
        """Return True if the slot is admitted and False if it waits, or raise `RefusalError`."""
        phone = self._enqueue_phone(slot, now)
        if self._is_underused():
            self._order.make_due(phone)
        if self._is_ahead(slot):
            # The keyframe budget slows the pace, and an operator must see it as the cause.
            cause = (
                RefusalCode.KEYFRAME_BUDGET if self.lacks_keyframe_bytes(now) else RefusalCode.AHEAD_OF_RUN
            )
            raise self._build_refusal(slot, cause, now)
        if phone.slot_count >= MAX_PIPELINE_DEPTH:
            raise self._build_refusal(slot, RefusalCode.OVERLOADED, now)
        may_wait = may_wait and self._can_wait(slot)
        phone.slot_count += 1
        self._wait_deadlines[slot] = now + MAX_WAIT_SECONDS
        code = self._schedule_slots(now)[slot]
        if code is None:
            self._admit_slot(slot, now)
        elif not may_wait:
            self._cancel_wait(slot)
            raise self._build_refusal(slot, code, now)
        return code is None

    def release_slot(self, slot: Slot, outcome: Outcome, now: float) -> list[Slot]:
        """End an admitted slot or cancel a waiting one, if it is either. Return the newly admitted slots."""
        if slot in self._wait_deadlines:
            self._cancel_wait(slot)
        elif slot in self._admitted:
            self._end_slot(slot, outcome, now)
        return self._admit_waiting_slots(now)

    def poll_slots(self, capacity: Capacity, now: float) -> list[tuple[Slot, RefusalError | None]]:
        """Apply `capacity`. Return the slots that stop waiting, each with its refusal or None if admitted."""
        self.capacity = capacity
        elapsed_seconds = max(now - self._polled_at, 0.0)
        if not self._wait_deadlines or self._rate.is_stalled(now):
            self._order.skip_tokens(self._estimate_tokens_per_second() * elapsed_seconds)
        free_token_count = capacity.admitted_token_count - self.admitted_token_count
        is_idle = not self._wait_deadlines and free_token_count >= self._rate.mean_token_count
        weight = -math.expm1(-elapsed_seconds / IDLE_TIME_CONSTANT_SECONDS)
        self._idle_fraction += weight * (is_idle - self._idle_fraction)
        self._polled_at = now
        self._remove_overdue_phones(now)
        admitted = self._admit_waiting_slots(now)
        results: list[tuple[Slot, RefusalError | None]] = []
        for slot in [slot for slot, deadline in self._wait_deadlines.items() if now >= deadline]:
            code = self._schedule_slots(now)[slot]
            self._cancel_wait(slot)
            results.append((slot, self._build_refusal(slot, code or RefusalCode.OVERLOADED, now)))
        return results + [(slot, None) for slot in admitted + self._admit_waiting_slots(now)]

    def remove_phone(self, phone_id: bytes, now: float) -> None:
        """Remove a phone that leaves, unless it has a slot or will return at the end of a hint."""
        phone = self._order.phones.get(phone_id)
        if phone is not None and not phone.slot_count and phone.expected_at <= now:
            self._order.remove_phone(phone_id)

    def _schedule_slots(self, now: float) -> dict[Slot, RefusalCode | None]:
        """Return why each waiting slot waits, in the order of service. None marks the one that starts next.

        Displaced phones go first, and all others follow in the order in which they are due. A slot that waits
        for its phone's share blocks no other.
        """
        prefers_displaced = self._displaced_run_length < MAX_DISPLACED_RUN_LENGTH

        def rank_slot(slot: Slot) -> tuple[bool, QueuePosition]:
            phone = self._get_phone(slot)
            return phone.is_displaced != prefers_displaced, phone.position

        capacity = self.capacity
        has_phone_capacity = self.active_phone_count < capacity.active_phone_count
        codes: dict[Slot, RefusalCode | None] = {}
        has_predecessor = are_keyframes_blocked = False
        for slot in sorted(self._wait_deadlines, key=rank_slot):
            if self._exceeds_phone_share(slot):
                codes[slot] = RefusalCode.OVERLOADED
            elif not has_phone_capacity and not self._get_phone(slot).admitted_token_count:
                codes[slot] = RefusalCode.TOO_MANY_PHONES
                has_predecessor = True
            elif slot.may_send_keyframes and (
                are_keyframes_blocked
                or not self._keyframes.has_capacity(
                    slot.token_count, slot.phone_id, slot.fallback_keyframe_bytes
                )
            ):
                codes[slot] = RefusalCode.KEYFRAME_BUDGET
                are_keyframes_blocked = True
                self._keyframes_blocked_at = now
            else:
                can_start = capacity.can_admit(self.admitted_token_count, slot.token_count)
                codes[slot] = None if can_start and not has_predecessor else RefusalCode.OVERLOADED
                has_predecessor = True
        return codes

    def _enqueue_phone(self, slot: Slot, now: float) -> QueuedPhone:
        if not self._order.phones:
            self._started_at = now
        if self.phone_count >= MAX_QUEUED_PHONE_COUNT and slot.phone_id not in self._order.phones:
            detail = f"{MAX_QUEUED_PHONE_COUNT} phones are queued"
            raise RefusalError(RefusalCode.TOO_MANY_PHONES, detail, PHONE_TIMEOUT_SECONDS)
        remaining_token_count = slot.token_count + slot.remaining_token_count
        phone = self._order.enqueue_phone(slot.phone_id, remaining_token_count, slot.is_displaced)
        phone.expected_at = now
        return phone

    def _get_phone(self, slot: Slot) -> QueuedPhone:
        return self._order.phones[slot.phone_id]

    def _exceeds_phone_share(self, slot: Slot) -> bool:
        """A phone whose attempt expired gets one step at a time until it completes one."""
        phone = self._get_phone(slot)
        if not phone.admitted_token_count:
            return False
        if phone.has_expired_attempt:
            return True
        is_large = phone.remaining_token_count > LARGE_PHONE_FRACTION * self._order.count_remaining_tokens()
        capacity = self.capacity
        max_token_count = capacity.phone_token_count
        if is_large and phone.has_completed_step:
            max_token_count = capacity.large_phone_token_count
        return phone.admitted_token_count + slot.token_count > max_token_count

    def _can_wait(self, slot: Slot) -> bool:
        is_near_front = self._estimate_wait_seconds(slot) <= MAX_EXPECTED_WAIT_SECONDS
        return not self._wait_deadlines or (is_near_front and self.waiting_count < MAX_WAITING_COUNT)

    def _admit_waiting_slots(self, now: float) -> list[Slot]:
        admitted = []
        while slot := next((slot for slot, code in self._schedule_slots(now).items() if code is None), None):
            self._admit_slot(slot, now)
            admitted.append(slot)
        return admitted

    def _admit_slot(self, slot: Slot, now: float) -> None:
        phone = self._get_phone(slot)
        del self._wait_deadlines[slot]
        self._admitted.add(slot)
        self._displaced_run_length = self._displaced_run_length + 1 if phone.is_displaced else 0
        self.admitted_token_count += slot.token_count
        self.active_phone_count += not phone.admitted_token_count
        phone.admitted_token_count += slot.token_count
        if slot.may_send_keyframes:
            self._keyframes.reserve_bytes(slot, slot.token_count, slot.phone_id, slot.fallback_keyframe_bytes)
        self._rate.record_admission(slot.token_count, slot.sends_keyframes)
        positions = [
            self._get_phone(other).position
            for other in self._wait_deadlines
            if not self._exceeds_phone_share(other)
        ]
        is_behind = bool(positions) and self._order.is_late(min(positions), self._count_early_tokens())
        step_count = slot.remaining_step_count or math.ceil(slot.remaining_token_count / slot.token_count)
        self._order.record_admission(
            phone,
            slot.token_count,
            slot.remaining_token_count,
            step_count,
            ends_burst=is_behind,
            extends_burst=slot.precedes_retry and phone.burst_step_count + 1 < MAX_PIPELINE_DEPTH,
        )
        slot.admitted_at = now
        slot.concurrent_token_count = self.admitted_token_count
        has_predecessor = any(position < phone.position for position in positions)
        must_wait = has_predecessor or (self._is_ahead(slot) and not self._is_underused())
        if slot.remaining_token_count and must_wait:
            slot.next_step_delay_seconds = self._issue_hint(slot, now)

    def _cancel_wait(self, slot: Slot) -> None:
        del self._wait_deadlines[slot]
        self._get_phone(slot).slot_count -= 1

    def _end_slot(self, slot: Slot, outcome: Outcome, now: float) -> None:
        phone = self._get_phone(slot)
        self._admitted.remove(slot)
        self.admitted_token_count -= slot.token_count
        phone.admitted_token_count -= slot.token_count
        self.active_phone_count -= not phone.admitted_token_count
        phone.slot_count -= 1
        phone.expected_at = max(phone.expected_at, now)
        self._keyframes.release_bytes(slot, now, completed=outcome is Outcome.COMPLETED)
        if outcome is Outcome.COMPLETED:
            phone.has_completed_step = True
            phone.has_expired_attempt = False
            self._rate.record_completion(slot.admitted_at, slot.concurrent_token_count, now)
            return
        self._order.make_due(phone)
        phone.has_expired_attempt |= outcome is Outcome.EXPIRED

    def _remove_overdue_phones(self, now: float) -> None:
        if now - self._swept_at < RANK_TIMEOUT_SECONDS / 2:
            return
        self._swept_at = now
        overdue_phones = []
        for phone_id, phone in list(self._order.phones.items()):
            overdue_seconds = 0.0 if phone.slot_count else now - phone.expected_at
            if overdue_seconds >= PHONE_TIMEOUT_SECONDS:
                self._order.remove_phone(phone_id)
            elif overdue_seconds >= RANK_TIMEOUT_SECONDS:
                self._order.remove_rank(phone)
                overdue_phones.append(phone)
        self._overdue_token_count = self._order.count_phone_tokens(overdue_phones)

    def _estimate_tokens_per_second(self) -> float:
        """Return the throughput at full capacity. It exceeds the actual one while capacity is unused."""
        return 1 / max(self._estimate_token_seconds())

    def _estimate_peak_tokens_per_second(self) -> float:
        return max(self._estimate_tokens_per_second(), self._rate.peak_tokens_per_second)

    def _estimate_token_seconds(self) -> tuple[float, float]:
        """Return the interval between tokens that the capacity allows, and that of the keyframe budget."""
        is_phone_limited = self.active_phone_count >= self.capacity.active_phone_count
        token_count = self.admitted_token_count if is_phone_limited else self.capacity.admitted_token_count
        rate = self._rate
        step_token_count = max(round(rate.mean_token_count), 1)
        keyframe_seconds = rate.keyframe_fraction * self._keyframes.estimate_step_seconds(
            step_token_count, self.capacity.keyframe_bytes_per_second
        )
        return 1 / rate.estimate_tokens_per_second(token_count), keyframe_seconds / step_token_count

    def _is_underused(self) -> bool:
        """False if the largest phone could not keep its share of the steps, and so would finish alone."""
        if self._idle_fraction <= MAX_IDLE_FRACTION or self._wait_deadlines:
            return False
        capacity_seconds, keyframe_seconds = self._estimate_token_seconds()
        step_count = max(len(self._admitted), MIN_UNPACED_STEP_COUNT) * self._order.compute_largest_fraction()
        return keyframe_seconds < capacity_seconds and step_count <= PIPELINED_STEP_COUNT

    @property
    def _early_seconds(self) -> float:
        return min(max(MAX_EARLY_SECONDS, 2 * self._rate.mean_seconds), MAX_EXPECTED_WAIT_SECONDS)

    def _count_early_tokens(self) -> float:
        return self._early_seconds * self._estimate_tokens_per_second()

    def _is_ahead(self, slot: Slot) -> bool:
        return self._order.count_tokens_until_due(self._get_phone(slot)) > self._count_early_tokens()

    def _estimate_wait_seconds(self, slot: Slot) -> float:
        return self._order.count_tokens_before(self._get_phone(slot)) / self._estimate_tokens_per_second()

    def _issue_hint(self, slot: Slot, now: float) -> float:
        wait_seconds = self._estimate_wait_seconds(slot)
        lead_seconds = (1 - HINT_FRACTION) * wait_seconds + HINT_LEAD_SECONDS
        hint_seconds = max(wait_seconds - min(lead_seconds, self._early_seconds / 2), MIN_HINT_SECONDS)
        # If the shard returns to its peak rate, the other phones finish in this time.
        run_seconds = self._order.count_remaining_tokens() / self._estimate_peak_tokens_per_second()
        max_seconds = min(
            INITIAL_MAX_HINT_SECONDS + min(2 * (now - self._started_at), run_seconds), MAX_HINT_SECONDS
        )
        if hint_seconds > max_seconds:
            # Clamping would make a burst of phones return together.
            hint_seconds = max_seconds / 2 + hint_seconds % (max_seconds / 2)
        self._get_phone(slot).expected_at = now + hint_seconds
        return hint_seconds

    def _build_refusal(self, slot: Slot, code: RefusalCode, now: float) -> RefusalError:
        return RefusalError(code, retry_after_seconds=self._issue_hint(slot, now))
