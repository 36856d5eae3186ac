"""The three requests of one evaluation: admit, forward and report."""

import asyncio
import math
import time
from dataclasses import dataclass, field

import msgspec
import torch

from splittune.codec.frames import get_max_frame_bytes
from splittune.config.run import RunSettings
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.evaluation.coding import decode_activation, encode_activation, encode_adapters
from splittune.evaluation.schedule import select_candidate
from splittune.ledger.client import Ledger
from splittune.ledger.records import EvaluationReport
from splittune.model.batch import BatchLayout
from splittune.model.divergence import compute_excess_loss
from splittune.model.head import OutputHead
from splittune.model.parts import ShardModel
from splittune.protocol.evaluation import (
    EvaluationFrame,
    EvaluationGrant,
    EvaluationOutput,
    EvaluationRequest,
    EvaluationResult,
)
from splittune.protocol.messages import Message
from splittune.shard.api.run_routes import PhoneRoute
from splittune.shard.evaluation.candidates import CandidateTracker
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.step.worker_pool import WorkerThreads
from splittune.shard.store_client import StoreClient

MAX_GRANT_COUNT = 16
GRANT_SECONDS = 30.0
"""A grant that has awaited its phone for this long stays valid, but no longer counts against the limit."""
MAX_KEPT_GRANT_COUNT = 4096
MAX_CACHED_CANDIDATE_COUNT = 4
COUNTER_NAMES = ("evaluation_tokens_total", "evaluation_compute_seconds_total")


@dataclass(frozen=True, kw_only=True)
class _CandidateAdapters:
    phone_frame: bytes
    shard_weights: torch.Tensor


@dataclass(kw_only=True)
class _OpenEvaluation:
    candidate_index: int
    batch_id: bytes
    layout: BatchLayout
    next_request: str = "forward"
    """Empty while the forward pass waits or runs."""
    expiry_time: float = field(default_factory=lambda: time.monotonic() + GRANT_SECONDS)


@dataclass(kw_only=True)
class EvaluationService:
    """Evaluations need no recovery, because a phone can repeat one."""

    settings: RunSettings
    store: StoreClient
    candidates: CandidateTracker
    model: ShardModel
    phone_head: OutputHead
    package_excess_loss_nats: float
    threads: WorkerThreads
    _grants: dict[bytes, _OpenEvaluation] = field(default_factory=dict)
    """By phone ID, oldest first."""
    _adapters: dict[int, _CandidateAdapters] = field(default_factory=dict)
    _counters: dict[str, float] = field(default_factory=lambda: dict.fromkeys(COUNTER_NAMES, 0))

    def list_routes(self) -> list[PhoneRoute]:
        max_frame_bytes = get_max_frame_bytes(
            self.settings.samples.max_batch_token_count, self.model.spec.hidden_size
        )
        return [
            PhoneRoute(
                "evaluation/admit",
                EvaluationRequest,
                self.admit_phone,
                self.settings.max_evaluation_token_count,
            ),
            PhoneRoute("evaluation/forward", EvaluationFrame, self.run_forward, max_frame_bytes),
            PhoneRoute("evaluation/report", EvaluationResult, self.save_result),
        ]

    def collect_metrics(self) -> dict[str, float]:
        return {**self._counters, **self.candidates.collect_metrics()}

    async def admit_phone(self, phone_id: bytes, request: EvaluationRequest) -> EvaluationGrant:
        layout = self._parse_layout(request)
        self.candidates.run_tracker.require_current()
        record = await self.store.call_ledger(Ledger.read_phone, phone_id)
        if record is None or not record.is_evaluating:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the phone trains, so it may not evaluate")
        newest = await self.candidates.fetch_newest_candidate()
        reports = await self.store.call_ledger(Ledger.list_phone_reports, phone_id)
        baseline_indexes = await self.candidates.fetch_baseline_indexes(newest.candidate_index)
        index = select_candidate(reports, request.batch_id, baseline_indexes, newest.candidate_index)
        if index is None:
            delay_milliseconds = math.ceil(1000 * self.candidates.estimate_successor_delay(newest))
            return EvaluationGrant(None, None if newest.is_final else delay_milliseconds)
        adapters = await self._load_adapters(index)
        self._add_grant(
            phone_id, _OpenEvaluation(candidate_index=index, batch_id=request.batch_id, layout=layout)
        )
        return EvaluationGrant(adapters.phone_frame)

    async def run_forward(self, phone_id: bytes, request: EvaluationFrame) -> EvaluationOutput:
        grant = self._get_grant(phone_id, "forward")
        grant.next_request = ""
        try:
            async with self.threads.evaluation_lock:
                weights = (await self._load_adapters(grant.candidate_index)).shard_weights
                output = await asyncio.wrap_future(
                    self.threads.pass_executor.submit(self._compute_output, grant, weights, request.frame)
                )
        except BaseException:
            del self._grants[phone_id]
            raise
        grant.next_request = "report"
        grant.expiry_time = time.monotonic() + GRANT_SECONDS
        return output

    async def save_result(self, phone_id: bytes, result: EvaluationResult) -> Message:
        grant = self._get_grant(phone_id, "report")
        del self._grants[phone_id]
        if result.sums.token_count != grant.layout.token_count or not result.sums.is_consistent:
            raise FrameError(f"the sums are impossible for a batch of {grant.layout.token_count} tokens")
        report = EvaluationReport(
            phone_id=phone_id,
            candidate_index=grant.candidate_index,
            batch_id=grant.batch_id,
            sums=msgspec.msgpack.encode(result.sums),
        )
        await self.store.call_ledger(Ledger.save_evaluation_report, report)
        return Message()

    def _parse_layout(self, request: EvaluationRequest) -> BatchLayout:
        layout = BatchLayout(request.sample_row_counts)
        valid_counts = range(1, self.model.spec.max_position_count)
        max_token_count = self.settings.max_evaluation_token_count
        if not 0 < layout.token_count <= max_token_count or any(
            count not in valid_counts for count in layout.sample_row_counts
        ):
            raise FrameError(
                f"sample_row_counts must be from 1 to {valid_counts[-1]}, with 1 to {max_token_count} tokens"
            )
        return layout

    def _add_grant(self, phone_id: bytes, grant: _OpenEvaluation) -> None:
        now, previous = time.monotonic(), self._grants.get(phone_id)
        others = {key: item for key, item in self._grants.items() if key != phone_id}
        expired_ids = [key for key, item in others.items() if item.next_request and now >= item.expiry_time]
        if len(others) - len(expired_ids) >= MAX_GRANT_COUNT or (previous and not previous.next_request):
            raise build_retryable_refusal(RefusalCode.OVERLOADED, "too many evaluations are in progress")
        for key in expired_ids[:-MAX_KEPT_GRANT_COUNT]:
            del others[key]
        self._grants = others | {phone_id: grant}

    def _get_grant(self, phone_id: bytes, request_name: str) -> _OpenEvaluation:
        grant = self._grants.get(phone_id)
        if grant is None or grant.next_request != request_name:
            raise build_retryable_refusal(
                RefusalCode.ATTEMPT_EXPIRED, f"no evaluation awaits `{request_name}`"
            )
        return grant

    async def _load_adapters(self, candidate_index: int) -> _CandidateAdapters:
        adapters = self._adapters.pop(candidate_index, None)
        if adapters is None:
            adapters = await self.store.run_with_ledger(self._read_adapters, candidate_index)
        self._adapters[candidate_index] = adapters
        if len(self._adapters) > MAX_CACHED_CANDIDATE_COUNT:
            del self._adapters[next(iter(self._adapters))]
        return adapters

    def _read_adapters(self, ledger: Ledger, candidate_index: int) -> _CandidateAdapters:
        weights = torch.from_numpy(ledger.read_candidate_adapters(candidate_index).weights)
        layout = self.model.spec.phone_layout
        return _CandidateAdapters(
            phone_frame=encode_adapters(weights[: layout.value_count].numpy(), layout),
            shard_weights=weights[layout.value_count :],
        )

    def _compute_output(
        self, grant: _OpenEvaluation, shard_weights: torch.Tensor, activation_frame: bytes
    ) -> EvaluationOutput:
        start_time = time.thread_time()
        shape = (grant.layout.row_count, self.model.spec.hidden_size)
        activation = torch.from_numpy(decode_activation(activation_frame, *shape))
        final_hidden = self.model.compute_output(activation, grant.layout, shard_weights)
        frame = encode_activation(final_hidden.numpy())
        sent_hidden = torch.from_numpy(decode_activation(frame, *shape))
        excess_loss = compute_excess_loss(
            self.model.head, final_hidden, self.phone_head, sent_hidden, grant.layout
        )
        excess_loss += self.package_excess_loss_nats * grant.layout.token_count
        self._counters["evaluation_tokens_total"] += grant.layout.token_count
        self._counters["evaluation_compute_seconds_total"] += (
            time.thread_time() - start_time
        ) * torch.get_num_threads()
        return EvaluationOutput(frame, excess_loss)
