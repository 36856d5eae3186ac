"""What an evaluating phone does in place of training steps."""

import functools
import hmac
import time
from collections.abc import Iterable

import msgspec

from splittune.evaluation.coding import decode_activation, decode_adapters, encode_activation
from splittune.evaluation.keyboard import Keyboard
from splittune.evaluation.scoring import score_batch
from splittune.evaluation.sums import EvaluationSums, PhoneReport
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.phone.context import SessionContext
from splittune.phone.data.batches import Sample, join_messages
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.byte_limit import require_step_budget
from splittune.protocol.evaluation import (
    EvaluationFrame,
    EvaluationGrant,
    EvaluationOutput,
    EvaluationRequest,
    EvaluationResult,
)
from splittune.protocol.messages import Message

_BATCH_ID_BYTES = 16
_BATCH_KEY_LABEL = b"evaluation 2"
"""Changes with the definition of a figure, since reports with one batch ID are compared."""
_build_keyboard = functools.lru_cache(maxsize=1)(Keyboard)


def select_evaluated_samples(samples: Iterable[Sample], max_token_count: int) -> list[Sample]:
    """Return the first samples, so that new messages do not change the batch.

    A sample that alone has more than `max_token_count` tokens is truncated to the remaining count.
    """
    selected: list[Sample] = []
    remaining_count = max_token_count
    for sample in samples:
        if len(sample) - 1 > remaining_count:
            is_truncated = len(sample) - 1 > max_token_count and remaining_count >= 2
            return selected + [sample[: remaining_count + 1]] * is_truncated
        remaining_count -= len(sample) - 1
        selected.append(sample)
    return selected


async def evaluate_candidates(
    context: SessionContext, all_samples: Iterable[Sample], locale: str = ""
) -> float | None:
    """Return the seconds until the next candidate is expected, or None if nothing is left to evaluate."""
    runtime = context.runtime
    all_samples = list(join_messages(all_samples, runtime.spec))
    size_class = sum(len(sample) - 1 for sample in all_samples).bit_length()
    samples = select_evaluated_samples(all_samples, runtime.settings.evaluation_token_count)
    if not samples:
        return None
    batch = build_token_batch(samples)
    key = context.state.identity.derive_key(_BATCH_KEY_LABEL)
    batch_id = hmac.digest(key, msgspec.msgpack.encode(samples), "sha256")[:_BATCH_ID_BYTES]
    request = EvaluationRequest(batch_id, batch.layout.sample_row_counts)
    compute = context.workers.run_computation
    while True:
        with require_step_budget(context, samples):
            grant = await context.call_shard("evaluation/admit", request, EvaluationGrant, step_count=1)
            if grant.adapter_frame is None:
                delay_milliseconds = grant.return_delay_milliseconds
                return None if delay_milliseconds is None else delay_milliseconds / 1000
            context.hooks.observe_samples(samples)
            activation = await compute(
                functools.partial(_compute_activation, runtime, batch, grant.adapter_frame)
            )
            output = await context.call_shard(
                "evaluation/forward", activation, EvaluationOutput, step_count=1
            )
            sums = await compute(functools.partial(_compute_sums, runtime, batch, output))
            result = EvaluationResult(
                PhoneReport(**msgspec.structs.asdict(sums), size_class=size_class, locale=locale)
            )
            await context.call_shard("evaluation/report", result, Message)
            context.retries.record_success(time.monotonic())


def _compute_activation(runtime: PhoneRuntime, batch: TokenBatch, adapter_frame: bytes) -> EvaluationFrame:
    adapters = decode_adapters(adapter_frame, runtime.spec.phone_layout)
    return EvaluationFrame(encode_activation(runtime.model.compute_output(batch, adapters)))


def _compute_sums(runtime: PhoneRuntime, batch: TokenBatch, output: EvaluationOutput) -> EvaluationSums:
    final_hidden = decode_activation(output.frame, batch.layout.row_count, runtime.spec.hidden_size)
    keyboard = _build_keyboard(runtime.tokenizer, runtime.spec.vocabulary_size, runtime.spec.eos_token_id)
    sums = score_batch(runtime.model.head, keyboard, final_hidden, batch)
    return sums.replace_loss_sum(sums.loss_sum - output.excess_loss)
