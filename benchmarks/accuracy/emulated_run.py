"""Two streams of rounds with an exact and repeatable staleness.

A step passes three first-in, first-out queues: the uplink, the gradient pass and the downlink. It leaves one
when the tokens behind it exceed that queue's share of the limits, so no result depends on timing.
"""

import collections
import math
import random
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field, replace

import numpy as np

from benchmarks.accuracy.arrivals import Step
from splittune.codec.interface import AdapterCodec, Dictionary, Reference
from splittune.config.run import RunSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import TokenBatch
from splittune.model.spec import ModelSpec
from splittune.references.pages import PagePlan, PageTable, build_dictionary, create_page
from splittune.training.clip_norms import measure_clip_norms
from splittune.training.optimizer_state import OptimizerState
from splittune.training.progress import RunProgress
from splittune.training.round_plan import RoundPlan, plan_rounds
from splittune.training.stream_optimizer import RoundSum, StreamOptimizer, create_optimizers
from splittune.training.traffic_plan import TrafficPlan, create_traffic_planner
from splittune.training.update_weight import compute_share_factor, weigh_update


@dataclass(frozen=True, kw_only=True)
class Capacity:
    """What the emulated machines and links would hold if the run set no limits."""

    computing_token_count: int = 8192
    admitted_token_count: int = 65536
    is_synchronous: bool = False
    """Both streams have the shard's round size, and no gradient is stale."""
    lost_update_fraction: float = 0.0
    """Of the phone updates, those that never reach a shard."""


@dataclass(frozen=True, kw_only=True)
class StepRequest:
    step: Step
    references: tuple[Reference, ...]
    """The phone's and the shard's."""
    dictionary: Dictionary | None = None
    traffic_plan: TrafficPlan
    sends_cut_gradient: bool = True
    phone_canonical: bytes
    shard_weights: np.ndarray


@dataclass(frozen=True, kw_only=True)
class StepReply:
    phone_gradient: np.ndarray
    shard_gradient: np.ndarray
    references: tuple[Reference, ...]
    page: tuple[bytes, ...] = ()
    byte_counts: dict[str, int]
    activation_error: float
    weighted_token_count: int


@dataclass(kw_only=True)
class Update:
    phone_index: int
    gradient: np.ndarray
    token_count: int
    weighted_token_count: int
    version_number: int


@dataclass(kw_only=True)
class AdmittedStep:
    step: Step
    token_count: int
    phone_canonical: bytes
    phone_version_number: int
    sends_cut_gradient: bool
    page_plan: PagePlan | None
    shard_version_number: int = 0
    weighted_token_count: int = 0
    reply: Future[StepReply] = field(default_factory=Future)


class EmulatedStream:
    def __init__(self, optimizer: StreamOptimizer, weights: np.ndarray, clip_norm: float) -> None:
        self.weights = optimizer.project(weights)
        self.state = OptimizerState()
        self.stalenesses: list[float] = []
        self.gradient_norms: list[float] = []
        self.update_weights: list[float] = []
        self.clipped_update_count = 0
        self.unclaimed_token_count = 0
        self._optimizer = optimizer
        self._clip_norm = clip_norm
        self._updates: list[tuple[float, Update]] = []

    @property
    def version_number(self) -> int:
        return len(self.stalenesses)

    def add_update(self, update: Update, round_token_count: int, progress: RunProgress) -> None:
        update.gradient, weight, is_clipped = weigh_update(
            update.gradient, update.token_count, update.weighted_token_count, self._clip_norm
        )
        self.update_weights.append(weight)
        self.clipped_update_count += is_clipped
        self._updates.append((weight, update))
        self.unclaimed_token_count += update.token_count
        if self.unclaimed_token_count >= round_token_count:
            self.close_round(progress)

    def close_round(self, progress: RunProgress) -> None:
        if not self._updates:
            return
        mean_version = float(np.mean([update.version_number for _, update in self._updates]))
        round_sum = RoundSum(
            gradient_sum=np.sum([weight * update.gradient for weight, update in self._updates], axis=0),
            token_count=self.unclaimed_token_count,
            weighted_token_count=sum(weight * update.token_count for weight, update in self._updates),
            mean_staleness=self.version_number - mean_version,
        )
        result = self._optimizer.apply_round(self.weights, self.state, round_sum, progress)
        self.weights = result.weights
        self.state = result.state
        self.stalenesses.append(round_sum.mean_staleness)
        self.gradient_norms.append(result.gradient_norm)
        self.unclaimed_token_count = 0
        self._updates = []

    def summarize_rounds(self) -> dict[str, float]:
        return {
            "round_count": self.version_number,
            "mean_staleness": round(float(np.mean(self.stalenesses)), 2),
            "mean_update_weight": round(float(np.mean(self.update_weights)), 3),
            "median_gradient_norm": round(float(np.median(self.gradient_norms)), 3),
            "max_gradient_norm": round(max(self.gradient_norms), 3),
        }


def count_tokens(steps: collections.deque[AdmittedStep]) -> int:
    return sum(step.token_count for step in steps)


class EmulatedRun:
    def __init__(
        self,
        settings: RunSettings,
        spec: ModelSpec,
        adapter_codec: AdapterCodec,
        phones: list[list[TokenBatch]],
        capacity: Capacity,
        submit_step: Callable[[StepRequest], Future[StepReply]],
        initial_weights: np.ndarray | None = None,
    ) -> None:
        """`initial_weights` are the trained adapters from which the run starts, if any."""
        start_weights = (
            initialize_adapters(spec, settings.seed).numpy() if initial_weights is None else initial_weights
        )
        weights = np.split(start_weights, [spec.phone_layout.value_count])
        self._plan_traffic = create_traffic_planner(settings, spec)
        optimizers = create_optimizers(
            settings.training, spec, initial_weights is not None, self._plan_traffic
        )
        clip_norms = measure_clip_norms(spec, settings.training, initial_weights)
        self.phone_stream = EmulatedStream(optimizers.phone, weights[0], clip_norms.phone)
        self.shard_stream = EmulatedStream(optimizers.shard, weights[1], clip_norms.shard)
        self.references: dict[tuple[int, int], tuple[Reference, ...]] = {}
        self.page_tables: dict[int, PageTable] = collections.defaultdict(PageTable)
        self.byte_counts: dict[str, list[int]] = collections.defaultdict(
            lambda: [0] * settings.training.epochs
        )
        self.max_activation_error = 0.0
        self._settings = settings.training
        self._seed = settings.seed
        self._uses_dictionary = settings.codec.uses_dictionary
        self._adapter_codec = adapter_codec
        self._phones = phones
        self._capacity = capacity
        self._submit_step = submit_step
        self._random_generator = np.random.default_rng(settings.seed)
        self._loss_generator = random.Random(settings.seed)
        self._progress = RunProgress()
        self._canonical = adapter_codec.quantize(self.phone_stream.weights, None)
        self._canonical_version_number = 0
        self._held_versions: dict[int, tuple[int, bytes | None]] = {}
        self._planned_token_counts: dict[int, int] = {}
        self._remaining_token_counts: dict[int, int] = {}
        """Of the phones that have joined and not finished."""
        self._peak_phone_count = 0
        self._step_counts = collections.Counter[int]()
        self._unsent_updates: dict[int, Update] = {}
        self._uplink: collections.deque[AdmittedStep] = collections.deque()
        self._computing: collections.deque[AdmittedStep] = collections.deque()
        self._downlink: collections.deque[AdmittedStep] = collections.deque()

    def join_phone(self, phone_index: int) -> None:
        if phone_index in self._held_versions:
            return
        self._held_versions[phone_index] = (0, None)
        token_count = self._settings.epochs * sum(
            batch.layout.token_count for batch in self._phones[phone_index]
        )
        self._planned_token_counts[phone_index] = self._remaining_token_counts[phone_index] = token_count
        self._peak_phone_count = max(self._peak_phone_count, len(self._remaining_token_counts))
        self._progress = replace(
            self._progress,
            reported_token_count=self._progress.reported_token_count + token_count,
            phone_count=self._progress.phone_count + 1,
        )

    def admit_step(self, step: Step) -> None:
        self.join_phone(step.phone_index)
        trains_phone_adapters = self._plan_traffic(self._progress).trains_phone_adapters(
            random.Random(f"{self._seed} {step.phone_index}").randbytes(16),
            self._step_counts[step.phone_index],
            self._settings.epochs * len(self._phones[step.phone_index]),
        )
        self._step_counts[step.phone_index] += 1
        version_number, canonical = self._sync_adapters(step, trains_phone_adapters)
        self._uplink.append(
            AdmittedStep(
                step=step,
                token_count=self._phones[step.phone_index][step.batch_index].layout.token_count,
                phone_canonical=canonical,
                phone_version_number=version_number,
                sends_cut_gradient=trains_phone_adapters,
                page_plan=self._plan_page(step),
            )
        )
        while count_tokens(self._uplink) > self._get_link_token_count():
            self._start_pass(self._uplink.popleft())
        is_round_full = count_tokens(self._computing) >= self._plan_rounds().shard_round_token_count
        while self._capacity.is_synchronous and is_round_full and self._computing:
            self._finish_pass(self._computing.popleft())

    def finish_run(self) -> np.ndarray:
        """Return the adapters that the run exports."""
        while self._uplink:
            self._start_pass(self._uplink.popleft())
        while self._computing:
            self._finish_pass(self._computing.popleft())
        while self._downlink:
            self._finish_step(self._downlink.popleft())
        self.phone_stream.close_round(self._progress)
        self.shard_stream.close_round(self._progress)
        return np.concatenate([self.phone_stream.state.average, self.shard_stream.state.average])

    def _sync_adapters(self, step: Step, trains_phone_adapters: bool) -> tuple[int, bytes]:
        """Return the number and the canonical form of the version on which the phone computes `step`."""
        number, canonical = self._held_versions[step.phone_index]
        traffic_plan = self._plan_traffic(self._progress)
        max_version_lag = traffic_plan.compute_max_version_lag(
            self._plan_rounds().phone_round_token_count, trains_phone_adapters
        )
        if canonical is None or self.phone_stream.version_number - number > max_version_lag:
            frame = self._adapter_codec.encode_sync(self._canonical, canonical)
            self.byte_counts["adapter_sync"][step.epoch_index] += len(frame)
            number, canonical = self.phone_stream.version_number, self._canonical
            self._held_versions[step.phone_index] = (number, canonical)
        return number, canonical

    def _plan_page(self, step: Step) -> PagePlan | None:
        """A step is predicted only from the pages of steps that were saved before its admission."""
        has_dictionary = self._uses_dictionary and len(self._phones[step.phone_index]) > 1
        if step.epoch_index or not has_dictionary:
            return None
        return self.page_tables[step.phone_index].plan_page(step.batch_index)

    def _plan_rounds(self) -> RoundPlan:
        """Return the run's plan, with its limits lowered to the capacity."""
        capacity = self._capacity
        admitted_token_count = 0 if capacity.is_synchronous else capacity.admitted_token_count
        plan = plan_rounds(
            self._settings,
            self._progress,
            capacity.computing_token_count,
            admitted_token_count,
            self._plan_traffic(self._progress).phone_step_fraction,
        )
        return replace(
            plan,
            max_computing_token_count=min(plan.max_computing_token_count, capacity.computing_token_count),
            max_admitted_token_count=min(plan.max_admitted_token_count, admitted_token_count),
            max_summed_token_count=0 if capacity.is_synchronous else plan.max_summed_token_count,
        )

    def _get_link_token_count(self) -> int:
        """Return the tokens that one direction holds."""
        plan = self._plan_rounds()
        return max(plan.max_admitted_token_count - plan.max_computing_token_count, 0) // 2

    def _start_pass(self, admitted: AdmittedStep) -> None:
        key = (admitted.step.phone_index, admitted.step.batch_index)
        free_token_count = max(self._plan_rounds().max_computing_token_count - admitted.token_count, 0)
        while count_tokens(self._computing) > free_token_count or any(
            key == (other.step.phone_index, other.step.batch_index) for other in self._computing
        ):
            self._finish_pass(self._computing.popleft())
        admitted.shard_version_number = self.shard_stream.version_number
        plan = admitted.page_plan
        admitted.reply = self._submit_step(
            StepRequest(
                step=admitted.step,
                references=self.references.get(key, (Reference(), Reference())),
                dictionary=plan and build_dictionary(b"", plan.pages.values(), plan.merges_pages),
                traffic_plan=self._plan_traffic(self._progress),
                sends_cut_gradient=admitted.sends_cut_gradient,
                phone_canonical=admitted.phone_canonical,
                shard_weights=self.shard_stream.weights,
            )
        )
        self._computing.append(admitted)

    def _finish_pass(self, admitted: AdmittedStep) -> None:
        step = admitted.step
        reply = admitted.reply.result()
        self.references[step.phone_index, step.batch_index] = reply.references
        if admitted.page_plan is not None:
            self.page_tables[step.phone_index].release_slot(step.batch_index)
            if reply.page:
                self.page_tables[step.phone_index].add_page(admitted.page_plan, create_page(b"", reply.page))
        self.max_activation_error = max(self.max_activation_error, reply.activation_error)
        for name, byte_count in reply.byte_counts.items():
            self.byte_counts[name][step.epoch_index] += byte_count
        share_factor = compute_share_factor(
            self._planned_token_counts[step.phone_index],
            len(self._remaining_token_counts),
            self._peak_phone_count,
            self._progress,
        )
        admitted.weighted_token_count = math.ceil(share_factor * reply.weighted_token_count)
        self._remaining_token_counts[step.phone_index] -= admitted.token_count
        if not self._remaining_token_counts[step.phone_index]:
            del self._remaining_token_counts[step.phone_index]
        acknowledged_token_count = self._progress.acknowledged_token_count + admitted.token_count
        self._progress = replace(self._progress, acknowledged_token_count=acknowledged_token_count)
        update = Update(
            phone_index=step.phone_index,
            gradient=reply.shard_gradient,
            token_count=admitted.token_count,
            weighted_token_count=admitted.weighted_token_count,
            version_number=admitted.shard_version_number,
        )
        self.shard_stream.add_update(update, self._plan_rounds().shard_round_token_count, self._progress)
        self._downlink.append(admitted)
        while count_tokens(self._downlink) > self._get_link_token_count():
            self._finish_step(self._downlink.popleft())

    def _finish_step(self, admitted: AdmittedStep) -> None:
        step = admitted.step
        gradient = admitted.reply.result().phone_gradient
        if not gradient.size:
            self._send_phone_update(step)
            return
        empty_update = Update(
            phone_index=step.phone_index,
            gradient=np.zeros_like(gradient),
            token_count=0,
            weighted_token_count=0,
            version_number=admitted.phone_version_number,
        )
        update = self._unsent_updates.setdefault(step.phone_index, empty_update)
        update.gradient += gradient
        update.token_count += admitted.token_count
        update.weighted_token_count += admitted.weighted_token_count
        is_stale = admitted.phone_version_number > update.version_number
        is_full = update.token_count >= self._plan_rounds().max_summed_token_count
        if step.ends_session or is_stale or is_full:
            self._send_phone_update(step)

    def _send_phone_update(self, step: Step) -> None:
        update = self._unsent_updates.pop(step.phone_index, None)
        if update is None or self._loss_generator.random() < self._capacity.lost_update_fraction:
            return
        token_count = math.ceil(update.token_count / self._plan_traffic(self._progress).gradient_noise_factor)
        frame = self._adapter_codec.encode_gradient(update.gradient, self._random_generator, token_count)
        self.byte_counts["adapter_gradient"][step.epoch_index] += len(frame)
        update.gradient = self._adapter_codec.decode_gradient(frame)
        self.phone_stream.add_update(update, self._plan_rounds().phone_round_token_count, self._progress)
        self._publish_phone_version()

    def _publish_phone_version(self) -> None:
        if self.phone_stream.version_number > self._canonical_version_number:
            self._canonical_version_number = self.phone_stream.version_number
            weights = self.phone_stream.weights
            self._canonical = self._adapter_codec.quantize(weights, self._canonical)
