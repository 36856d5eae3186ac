"""The phone's updates: adapter gradients summed over saved steps, until a shard acknowledges them.

They are stored after each step, so after a kill only the steps in flight need a replay.
"""

import asyncio
import contextlib
import functools
import math
from collections import deque
from collections.abc import Iterator

import numpy as np

from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT
from splittune.errors import RefusalError
from splittune.phone.client.shard_client import convert_refusal
from splittune.phone.context import SessionContext
from splittune.phone.history import PhoneReceiptEvent, PhoneUpdateEvent, build_refusal_event
from splittune.phone.state.records import GradientSum
from splittune.phone.step.admission import AdmittedStep
from splittune.protocol.attempt_ids import create_attempt_id
from splittune.protocol.messages import MAX_LIST_LENGTH, StepStage, UpdateReply, UpdateRequest
from splittune.protocol.refusals import REFUSAL_RULES


class UpdateOutbox:
    def __init__(self, context: SessionContext) -> None:
        self._context = context
        self._open_sum: GradientSum | None = None
        self._sums = context.run.read_sums()
        """All without a final answer. One from an earlier session may be saved, so it gets no more steps."""
        self._closed_sums = deque(self._sums)
        self._unsent_updates: deque[UpdateRequest] = deque()

    @property
    def is_empty(self) -> bool:
        return not self._sums

    @property
    def unsent_update_count(self) -> int:
        return len(self._unsent_updates)

    async def add_gradient(
        self, attempt: AdmittedStep, gradient: np.ndarray | None, weighted_token_count: int
    ) -> None:
        """Add a saved step's gradient. The sum closes when it is full or spans two versions, and at None."""
        step = attempt.step
        self._context.run.batches[step.batch_id].replay_step_index = None
        if gradient is None:
            # The schedule of the phone's adapters is complete.
            await self.close_sum()
            return
        # The ledger refuses a whole sum if another update covers one of its steps, as it may a replay.
        total = None if step.is_replay else self._open_sum
        if total is None:
            total = GradientSum(gradient=gradient.tobytes(), version_number=attempt.version_number)
            self._sums.append(total)
            if step.is_replay:
                self._closed_sums.append(total)
            else:
                self._open_sum = total
        else:
            total.gradient = (np.frombuffer(total.gradient, np.float32) + gradient).tobytes()
        total.batch_ids.add(step.batch_id)
        total.version_number = min(total.version_number, attempt.version_number)
        total.step_indexes.append(step.step_index)
        total.token_count += step.token_count
        total.weighted_token_count += weighted_token_count
        total.epoch_index = step.epoch_index
        total.noise_factor = attempt.coder_context.gradient_noise_factor
        self._context.run.stage_sums(self._sums)
        self._context.run.try_commit()
        is_full = (
            total.token_count >= attempt.max_update_token_count or len(total.step_indexes) == MAX_LIST_LENGTH
        )
        is_stale = attempt.version_number > total.version_number
        if is_full or is_stale or self._context.run.expects_kill:
            await self.close_sum()
        elif step.is_replay:
            await self.encode_closed_sums()

    async def close_sum(self) -> None:
        """Turn the open sum, if any, into an update."""
        if self._open_sum is not None:
            self._closed_sums.append(self._open_sum)
            self._open_sum = None
        await self.encode_closed_sums()

    async def encode_closed_sums(self) -> None:
        while self._closed_sums:
            total = self._closed_sums.popleft()
            try:
                gradient = self._context.hooks.transform_gradient(
                    np.frombuffer(total.gradient, np.float32).copy()
                )
                frame = await self._encode_gradient(
                    gradient, math.ceil(total.token_count / total.noise_factor)
                )
            except asyncio.CancelledError:
                self._closed_sums.append(total)
                raise
            self._unsent_updates.append(self._create_update(total, frame))

    def discard_updates(self) -> None:
        self._unsent_updates.clear()
        self._sums.clear()

    async def estimate_update_bytes(self) -> int:
        """Return the size of a frame of white noise, which compresses worse than a gradient."""
        values = np.random.default_rng(0).standard_normal(self._context.runtime.spec.phone_layout.value_count)
        return len(await self._encode_gradient(values.astype(np.float32), NOMINAL_STEP_TOKEN_COUNT))

    @contextlib.contextmanager
    def take_update(self) -> Iterator[UpdateRequest | None]:
        """Yield the oldest unsent update for one request. If the request fails, it is sent again later."""
        update = self._unsent_updates.popleft() if self._unsent_updates else None
        try:
            if update is not None:
                self._context.hooks.observe_stage(StepStage.BEFORE_PHONE_UPDATE)
            yield update
        except BaseException:
            if update is not None:
                self._unsent_updates.appendleft(update)
            raise

    def accept_reply(
        self, update: UpdateRequest, reply: UpdateReply, *, precedes_commit: bool = False
    ) -> RefusalError | None:
        """Return the refusal if the update must be sent again.

        With `precedes_commit`, the caller commits the receipt. A kill before that only repeats the update.
        """
        context = self._context
        if reply.refusal is not None:
            refusal = convert_refusal(reply.refusal)
            context.history.record_event(build_refusal_event("update", refusal, len(update.gradient_frame)))
            if REFUSAL_RULES[refusal.code].is_temporary:
                self._unsent_updates.appendleft(update)
                return refusal
        self._sums = [total for total in self._sums if update.step_indexes[0] not in total.step_indexes]
        context.run.stage_sums(self._sums)
        if reply.receipt is not None:
            context.history.record_event(PhoneReceiptEvent(update_id=reply.receipt.attempt_id.hex()))
            context.run.record_update_receipt(reply.receipt)
            if not precedes_commit:
                context.run.try_commit()
            context.hooks.observe_stage(StepStage.PHONE_UPDATE_COMMITTED)
        return None

    async def send_update(self) -> None:
        """Send the oldest unsent update, if any, in a request of its own."""
        with self.take_update() as update:
            if update is None:
                return
            reply = await self._context.call_shard("update", update, UpdateReply)
        if refusal := self.accept_reply(update, reply):
            raise refusal

    async def _encode_gradient(self, gradient: np.ndarray, token_count: int) -> bytes:
        # Not on the compute thread: a stopped session must not wait for the computation that occupies it.
        encode = self._context.runtime.codec.adapters.encode_gradient
        return await self._context.workers.run_blocking(
            functools.partial(encode, gradient, np.random.default_rng(), token_count)
        )

    def _create_update(self, total: GradientSum, frame: bytes) -> UpdateRequest:
        fields = (min(total.step_indexes), total.token_count, total.version_number)
        update = UpdateRequest(
            update_id=create_attempt_id(self._context.attempt_key, *fields),
            step_indexes=tuple(sorted(total.step_indexes)),
            token_count=total.token_count,
            weighted_token_count=total.weighted_token_count,
            version_number=total.version_number,
            gradient_frame=frame,
        )
        self._context.history.record_event(
            PhoneUpdateEvent(
                update_id=update.update_id.hex(),
                step_indexes=list(update.step_indexes),
                token_count=update.token_count,
                version_number=update.version_number,
                frame_bytes=len(frame),
                epoch_index=total.epoch_index,
            )
        )
        return update
