"""Decides which steps start on a shard, which wait briefly and which are refused (journal/admission.md)."""

import collections
import dataclasses
import math
from collections.abc import Hashable

from splittune.errors import RefusalCode, RefusalError
from splittune.server.virtual_queue import VirtualQueue

MAX_WAITING_COUNT = 256

# A step joins the queue if its expected wait is below this fraction of `max_wait_seconds`. The difference
# is reserved for phones that waited out a hint, so that new requests cannot starve them.
_NEW_WAIT_FRACTION = 0.25
_RETURNING_WAIT_FRACTION = 0.75
_MAX_WAIT_RATIO = 5.0
_INITIAL_STEP_SECONDS = 1.0
_AVERAGED_STEP_COUNT = 64
# The handshakes of a wave of phones slow its first steps, so the first hints are up to 10 times too long.
_INITIAL_MAX_HINT_SECONDS = 8.0
# A gap between completions of this many mean step durations is an outage, and is excluded from the mean.
_OUTAGE_DURATION_RATIO = 4.0
# Phones over the cap return at this multiple of `max_active_phones` per mean age of the active phones.
_PHONE_RETURN_FACTOR = 8.0
_SWEEP_INTERVAL_SECONDS = 1.0


@dataclasses.dataclass(slots=True)
class _Step:
    phone_id: Hashable
    token_count: int
    since: float
    """Time at which the step entered its current state: waiting or in flight."""


@dataclasses.dataclass(slots=True)
class _ActivePhone:
    activated_at: float
    expected_at: float
    """Time of the phone's latest activity, or the end of its retry hint."""


class AdmissionController:
    """Bounds one shard's in-flight tokens, waiting steps and active phones. Not thread-safe.

    The caller invokes `poll_queue` periodically, and `release_slot` for every ticket that was admitted.
    """

    def __init__(
        self, max_active_phones: int, max_wait_seconds: float, idle_timeout_seconds: float = 30.0
    ) -> None:
        self.max_active_phones = max_active_phones
        self.in_flight_token_count = 0
        self._base_wait_seconds = max_wait_seconds
        self._idle_timeout_seconds = idle_timeout_seconds
        self._capacity_token_count = 0
        self._in_flight: dict[Hashable, _Step] = {}
        self._waiting: collections.OrderedDict[Hashable, _Step] = collections.OrderedDict()
        self._waiting_token_count = 0
        self._phones: dict[Hashable, _ActivePhone] = {}
        self._refused_steps = VirtualQueue(_INITIAL_MAX_HINT_SECONDS)
        self._refused_phones = VirtualQueue()
        self._mean_step_seconds = _INITIAL_STEP_SECONDS
        self._completed_step_count = 0
        self._last_completion_at = 0.0
        self._mean_phone_age_seconds = 0.0
        self._swept_at = -math.inf

    @property
    def active_phone_count(self) -> int:
        return len(self._phones)

    @property
    def waiting_count(self) -> int:
        return len(self._waiting)

    @property
    def _max_wait_seconds(self) -> float:
        """Slots free up once per step duration, so slow steps need a longer wait to be served in order."""
        return min(
            max(self._base_wait_seconds, self._mean_step_seconds), _MAX_WAIT_RATIO * self._base_wait_seconds
        )

    def set_capacity(self, token_count: int) -> None:
        """Set the limit of in-flight tokens. Waiting steps use an increase at the next `poll_queue`."""
        self._capacity_token_count = token_count

    def request_slot(
        self,
        ticket: Hashable,
        phone_id: Hashable,
        token_count: int,
        *,
        is_returning: bool,
        may_wait: bool,
        now: float,
    ) -> bool:
        """Return True if the step is admitted and False if it is queued, or raise `RefusalError`.

        `is_returning` says that the phone waited out a hint. A step with `may_wait=False` is admitted
        only if nothing is waiting, and is never queued.
        """
        assert ticket not in self._in_flight and ticket not in self._waiting, "the ticket is in use"
        phone = self._activate_phone(phone_id, now)
        step = _Step(phone_id, token_count, now)
        if not self._waiting and self._has_capacity(step):
            self._start_step(ticket, step, now)
        elif may_wait and self._can_enqueue(is_returning):
            self._waiting[ticket] = step
            self._waiting_token_count += token_count
        else:
            raise self._create_overload_refusal(step, now)
        phone.expected_at = now
        return ticket in self._in_flight

    def release_slot(self, ticket: Hashable, now: float, *, completed: bool) -> list[Hashable]:
        """End an admitted step or cancel a waiting one, if known. Return the tickets that this admits."""
        if ticket in self._waiting:
            self._dequeue_step(ticket)
        elif step := self._in_flight.get(ticket):
            if completed:
                self._record_completion(step, now)
            del self._in_flight[ticket]
            self.in_flight_token_count -= step.token_count
            if phone := self._phones.get(step.phone_id):
                phone.expected_at = max(phone.expected_at, now)
        return self._admit_waiting_steps(now)

    def poll_queue(self, now: float) -> tuple[list[Hashable], list[tuple[Hashable, RefusalError]]]:
        """Return the newly admitted tickets, and the tickets that waited too long with their refusals."""
        self._remove_idle_phones(now)
        admitted = self._admit_waiting_steps(now)
        refused = []
        while self._waiting:
            ticket, step = next(iter(self._waiting.items()))
            if now - step.since < self._max_wait_seconds:
                break
            refused.append((ticket, self._create_overload_refusal(self._dequeue_step(ticket), now)))
            admitted += self._admit_waiting_steps(now)
        return admitted, refused

    def remove_phone(self, phone_id: Hashable) -> None:
        """Stop counting a phone as active. Its tickets stay valid until they are released."""
        self._phones.pop(phone_id, None)

    def _activate_phone(self, phone_id: Hashable, now: float) -> _ActivePhone:
        self._remove_idle_phones(now)
        if phone_id not in self._phones:
            if len(self._phones) >= self.max_active_phones:
                age_seconds = max(self._mean_phone_age_seconds, _SWEEP_INTERVAL_SECONDS)
                phones_per_second = _PHONE_RETURN_FACTOR * max(self.max_active_phones, 1) / age_seconds
                raise RefusalError(
                    RefusalCode.TOO_MANY_PHONES,
                    f"max_active_phones={self.max_active_phones} is reached",
                    self._refused_phones.schedule_retry(1, phones_per_second, now),
                )
            self._phones[phone_id] = _ActivePhone(activated_at=now, expected_at=now)
        return self._phones[phone_id]

    def _remove_idle_phones(self, now: float) -> None:
        if now - self._swept_at < _SWEEP_INTERVAL_SECONDS:
            return
        self._swept_at = now
        busy_phone_ids = {step.phone_id for step in (*self._in_flight.values(), *self._waiting.values())}
        self._phones = {
            phone_id: phone
            for phone_id, phone in self._phones.items()
            if phone_id in busy_phone_ids or now - phone.expected_at < self._idle_timeout_seconds
        }
        total_age_seconds = sum(now - phone.activated_at for phone in self._phones.values())
        self._mean_phone_age_seconds = total_age_seconds / max(len(self._phones), 1)

    def _has_capacity(self, step: _Step) -> bool:
        fits = self.in_flight_token_count + step.token_count <= self._capacity_token_count
        return fits or not self._in_flight

    def _can_enqueue(self, is_returning: bool) -> bool:
        fraction = _RETURNING_WAIT_FRACTION if is_returning else _NEW_WAIT_FRACTION
        max_count = MAX_WAITING_COUNT if is_returning else MAX_WAITING_COUNT // 2
        expected_wait_seconds = self._waiting_token_count / self._estimate_tokens_per_second()
        return len(self._waiting) < max_count and expected_wait_seconds < fraction * self._max_wait_seconds

    def _start_step(self, ticket: Hashable, step: _Step, now: float) -> None:
        step.since = now
        self._in_flight[ticket] = step
        self.in_flight_token_count += step.token_count

    def _dequeue_step(self, ticket: Hashable) -> _Step:
        step = self._waiting.pop(ticket)
        self._waiting_token_count -= step.token_count
        return step

    def _admit_waiting_steps(self, now: float) -> list[Hashable]:
        admitted = []
        while self._waiting:
            ticket, step = next(iter(self._waiting.items()))
            if not self._has_capacity(step):
                break
            self._start_step(ticket, self._dequeue_step(ticket), now)
            admitted.append(ticket)
        return admitted

    def _record_completion(self, step: _Step, now: float) -> None:
        is_outage = now - self._last_completion_at > _OUTAGE_DURATION_RATIO * self._mean_step_seconds
        if is_outage and self._completed_step_count >= _AVERAGED_STEP_COUNT:
            # Above the mean, so that a lasting slowdown is still learned.
            earliest_start = now - 2 * self._mean_step_seconds
            for delayed_step in self._in_flight.values():
                delayed_step.since = max(delayed_step.since, earliest_start)
        self._last_completion_at = now
        self._completed_step_count += 1
        weight = 1 / min(self._completed_step_count, _AVERAGED_STEP_COUNT)
        self._mean_step_seconds += weight * (max(now - step.since, 0.001) - self._mean_step_seconds)

    def _estimate_tokens_per_second(self) -> float:
        """Little's law. Unlike a count of recent completions, it does not fall to zero in an outage."""
        return max(self.in_flight_token_count, self._capacity_token_count, 1) / self._mean_step_seconds

    def _create_overload_refusal(self, step: _Step, now: float) -> RefusalError:
        phone = self._phones.get(step.phone_id)
        if phone and phone.expected_at > now:
            hint_seconds = phone.expected_at - now  # An early retry keeps its one entry in the virtual queue.
        else:
            tokens_per_second = self._estimate_tokens_per_second()
            hint_seconds = self._refused_steps.schedule_retry(step.token_count, tokens_per_second, now)
            if phone:
                phone.expected_at = now + hint_seconds
        detail = f"{self.in_flight_token_count} tokens are in flight and {len(self._waiting)} steps wait"
        return RefusalError(RefusalCode.OVERLOADED, detail, hint_seconds)
