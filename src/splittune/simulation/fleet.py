"""Many simulated phones, whose sessions run in worker processes that share the parent's model."""

import dataclasses
import gc
import logging
import math
import random
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from splittune.codec.interface import Reference, StepContext, TensorKind
from splittune.config.phone import PhoneSettings
from splittune.config.simulation import FleetSettings
from splittune.errors import RefusalCode, RefusalError, SplittuneError
from splittune.model.batch import build_token_batch
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.erasure import read_phone_run_id
from splittune.phone.session.opening import has_held_phone
from splittune.phone.session.trainer import train_phone
from splittune.phone.session.withdrawal import withdraw_phone
from splittune.processes import release_free_memory
from splittune.simulation.arrivals import ArrivalQueue, NightlyQueue, draw_first_nights
from splittune.simulation.compute_slots import ComputeSlots
from splittune.simulation.fleet_status import FleetStatus, write_fleet_status
from splittune.simulation.population import Population
from splittune.simulation.simulated_phone import (
    KILLED_STATUS,
    PhoneKey,
    SessionEnd,
    SessionOutcome,
    SimulatedPhone,
)
from splittune.simulation.worker_pool import ProcessPool, WorkerExit

MAX_CRASHES_PER_PHONE = 8
MAX_COMPUTATIONS_PER_PHONE = 3
TRAINING_SLOTS_PER_EVALUATING_SLOT = 8
MAX_STEERED_WAIT_SECONDS = 5.0
"""A phone that must wait longer releases its slot, if the phones outnumber the slots."""
STATUS_INTERVAL_SECONDS = 0.2
FINAL_EVALUATION_DELAY_SECONDS = 1.0
"""Limits an evaluating phone's wait once this fleet's training phones have finished."""
WARM_UP_MESSAGES = ("See you soon.", "I am on my way home now, and I will call you later.", "Thanks!")

logger = logging.getLogger(__name__)


def _is_revocation(error: RefusalError) -> bool:
    return error.code is RefusalCode.UNAUTHORIZED and "revoked" in error.detail


class Fleet:
    """The process must have started no thread, and must use BLAS with one thread only."""

    def __init__(
        self,
        runtime: PhoneRuntime,
        population: Population,
        directory: Path,
        settings: FleetSettings,
        phone_settings: PhoneSettings,
        evaluating_population: Population | None = None,
        enrolment_path: Path | None = None,
    ) -> None:
        """With `enrolment_path`, each phone downloads the package before its first session."""
        self._enrolment_path = enrolment_path
        self._runtime = runtime
        self._population = population
        self._evaluating_population = evaluating_population or Population({}, FleetSettings())
        self._directory = directory
        self._settings = settings
        self._phone_settings = phone_settings
        self._slots = ComputeSlots(directory, settings)
        self._message_count = sum(map(population.count_messages, population.phone_indexes))
        self._crash_counts = Counter[PhoneKey]()

    def run_phones(
        self,
        phone_indexes: Sequence[int],
        evaluating_indexes: Sequence[int] = (),
        removed_keys: Sequence[PhoneKey] = (),
    ) -> Counter[SessionEnd]:
        """Run each phone until it finishes or abandons the run. Raises SplittuneError if one fails.

        The phones of `removed_keys` have no user. The evaluating ones withdraw.
        """
        # A phone that never reports again would otherwise count towards the quorum of `export`.
        evaluating_indexes = [*(key.index for key in removed_keys if key.is_evaluating), *evaluating_indexes]
        self._prepare_fork()
        slot_count = self._settings.active_phones
        order = random.Random(self._runtime.settings.seed).sample(phone_indexes, len(phone_indexes))
        training = ArrivalQueue(order, slot_count)
        if self._settings.arrivals == "nightly":
            locales = {index: self._population.get_main_locale(index) for index in order}
            first_days = draw_first_nights(locales, random.Random(self._runtime.settings.seed))
            training = NightlyQueue(first_days, slot_count)
        evaluating = ArrivalQueue(
            evaluating_indexes, math.ceil(slot_count / TRAINING_SLOTS_PER_EVALUATING_SLOT)
        )
        queues = {False: training, True: evaluating}
        state_counts = Counter[SessionEnd]()
        status_time = -math.inf
        with ProcessPool(self._run_session, PhoneKey, SessionOutcome) as pool:
            while not (training.is_empty and evaluating.is_empty):
                now = time.monotonic()
                for is_evaluating, queue in queues.items():
                    if (phone_index := queue.start_session(now)) is not None:
                        pool.start_job(PhoneKey(phone_index, is_evaluating))
                if now >= status_time:
                    self._write_status(training)
                    status_time = now + STATUS_INTERVAL_SECONDS
                wake_time = min(status_time, training.next_start_time, evaluating.next_start_time)
                for key, result in pool.collect_outcomes(max(0.0, wake_time - time.monotonic())):
                    outcome = self._resolve_exit(key, result) if isinstance(result, WorkerExit) else result
                    return_time = time.monotonic() + outcome.retry_after_seconds
                    is_suspended = outcome.state is SessionEnd.SUSPENDED
                    queues[key.is_evaluating].end_session(key.index, return_time if is_suspended else None)
                    state_counts[outcome.state] += 1
                    if training.is_empty and not key.is_evaluating:
                        evaluating.limit_due_times(time.monotonic() + FINAL_EVALUATION_DELAY_SECONDS)
        self._write_status(training)
        return state_counts

    def _write_status(self, training: ArrivalQueue) -> None:
        status = FleetStatus(active_phone_count=training.active_count, is_training_finished=training.is_empty)
        write_fleet_status(self._directory, status)

    def _run_session(self, key: PhoneKey) -> SessionOutcome:
        """Runs in a worker process."""
        directory = key.get_directory(self._directory)
        if key.is_evaluating and key.index not in self._evaluating_population.phone_indexes:
            self._withdraw_phone(key, directory)
            return SessionOutcome(SessionEnd.WITHDRAWN)
        phone = SimulatedPhone(
            key=key,
            directory=directory,
            runtime=self._runtime,
            population=self._evaluating_population if key.is_evaluating else self._population,
            settings=self._settings,
            phone_settings=self._select_phone_settings(key),
            slots=self._slots,
            enrolment_path=self._enrolment_path,
            computation_count=self._select_computation_count(key),
        )
        try:
            return phone.run_session()
        except RefusalError as error:
            if not _is_revocation(error):
                raise
            logger.warning("%s is revoked, and leaves the run", key)
            return SessionOutcome(SessionEnd.ABANDONED)

    def _withdraw_phone(self, key: PhoneKey, directory: Path) -> None:
        """Leave the run's quorum. A revoked phone keeps its identity, or it would return unrevoked."""
        run_id = read_phone_run_id(directory)
        if run_id == self._runtime.bundle.manifest.run_id:
            try:
                train_phone(self._runtime, None, directory, self._select_phone_settings(key))
            except RefusalError as error:
                if _is_revocation(error):
                    return
                raise
        elif run_id or not has_held_phone(directory):
            return
        withdraw_phone(self._runtime, directory)

    def _select_computation_count(self, key: PhoneKey) -> int:
        """With spare cores, a phone with much of the text gets several slots, or it would finish alone."""
        if key.is_evaluating or (self._runtime.compute.threads_per_step or 1) == 1:
            return 1
        fraction = self._population.count_messages(key.index) / max(self._message_count, 1)
        return min(1 + int(fraction * self._slots.slot_count), MAX_COMPUTATIONS_PER_PHONE)

    def _select_phone_settings(self, key: PhoneKey) -> PhoneSettings:
        settings = self._phone_settings
        steered_wait_seconds = min(settings.max_wait_seconds, MAX_STEERED_WAIT_SECONDS)
        if key.is_evaluating:
            return dataclasses.replace(settings, role="evaluate", max_wait_seconds=steered_wait_seconds)
        if settings.role == "auto":
            # A phone that the server chose to evaluate would count as training until the run is sealed.
            settings = dataclasses.replace(settings, role="train")
        if self._settings.arrivals != "steered":
            return dataclasses.replace(settings, max_wait_seconds=math.inf)
        if self._population.phone_count > self._settings.active_phones:
            return dataclasses.replace(settings, max_wait_seconds=steered_wait_seconds)
        return settings

    def _resolve_exit(self, key: PhoneKey, worker_exit: WorkerExit) -> SessionOutcome:
        """A phone whose process was killed starts again."""
        self._crash_counts[key] += worker_exit.status < 0
        was_killed = worker_exit.status < 0 or worker_exit.status == KILLED_STATUS
        if not was_killed or self._crash_counts[key] > MAX_CRASHES_PER_PHONE:
            raise SplittuneError(f"{key} failed with exit status {worker_exit.status}")
        return SessionOutcome(SessionEnd.SUSPENDED)

    def _prepare_fork(self) -> None:
        """Do once what every phone would otherwise do in private memory."""
        runtime = self._runtime
        random_generator = np.random.default_rng(0)
        # A first step imports modules and builds the libraries' tables.
        batch = build_token_batch(runtime.build_batches(WARM_UP_MESSAGES)[0])
        adapters = np.linspace(-0.01, 0.01, runtime.spec.phone_layout.value_count, dtype=np.float32)
        forward_pass = runtime.model.forward(batch, adapters)
        context = StepContext(
            layout=batch.layout, reference=Reference(), epoch_index=0, random_generator=random_generator
        )
        _, gradient = runtime.model.head.compute_loss_gradient(forward_pass.output, batch)
        encoder = runtime.codec.open_step(context)
        decoder = runtime.codec.open_step(context)
        for kind, tensor in zip(TensorKind, [forward_pass.output] * 2 + [gradient] * 2, strict=True):
            decoder.decode(kind, encoder.encode(kind, tensor))
        adapter_codec = runtime.codec.adapters
        adapter_gradient = forward_pass.backward(gradient)
        adapter_codec.encode_gradient(adapter_gradient, random_generator)
        adapter_codec.decode_sync(
            adapter_codec.encode_sync(adapter_codec.quantize(adapters, None), None), None
        )
        gc.collect()
        gc.freeze()
        release_free_memory()
