"""One session of a simulated phone, with its link, its kills and its changing text."""

import dataclasses
import enum
import itertools
import math
import os
import random
import re
import shutil
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from splittune.config.phone import PhoneSettings
from splittune.config.simulation import FleetSettings
from splittune.files import replace_file
from splittune.phone.client.transport import Link
from splittune.phone.download import download_phone_package
from splittune.phone.hooks import PhoneHooks
from splittune.phone.observer import ProgressObserver
from splittune.phone.runtime import PhoneRuntime, TextRuntime
from splittune.phone.session.erasure import erase_unlisted_messages, read_phone_run_id
from splittune.phone.session.opening import open_state
from splittune.phone.session.trainer import train_phone
from splittune.phone.storage import report_storage_errors
from splittune.processes import release_free_memory
from splittune.protocol.manifest import PhoneBundle
from splittune.protocol.messages import StepStage
from splittune.simulation.compute_slots import ComputeSlots
from splittune.simulation.link import create_link
from splittune.simulation.population import Population

KILLED_STATUS = 10
"""Exit status of a process that the simulation itself ended in the middle of a step."""
MAX_STAGE_COUNT_BEFORE_KILL = 12
HARMFUL_GRADIENT_FACTORS = {"flipped": -1.0, "scaled": 100.0}
_NIGHT_FILE_NAME = "night_index"
_DROPOUT_FILE_NAME = "dropped_out"
_DOWNLOAD_DIRECTORY_NAME = "download"
_DOWNLOAD_MARKER_FILE_NAME = "downloaded"


class PhoneKey(msgspec.Struct, frozen=True):
    index: int
    is_evaluating: bool = False

    def __str__(self) -> str:
        return f"{'evaluating ' * self.is_evaluating}phone {self.index}"

    def get_directory(self, fleet_directory: Path) -> Path:
        return fleet_directory / f"{'evaluating-' * self.is_evaluating}{self.index:06d}"


def list_phone_keys(fleet_directory: Path) -> list[PhoneKey]:
    matches = (re.fullmatch(r"(evaluating-)?(\d{6,})", path.name) for path in fleet_directory.iterdir())
    return [PhoneKey(int(match[2]), bool(match[1])) for match in matches if match]


def erase_phone_text(
    directory: Path,
    kept_messages: Sequence[str],
    bundle: PhoneBundle,
    load_runtime: Callable[[], TextRuntime],
) -> None:
    """Also close the runs that `bundle` replaces, since the phone may have no session that does."""
    erase_unlisted_messages(load_runtime, kept_messages, directory, bundle)
    if read_phone_run_id(directory) in bundle.manifest.previous_runs:
        with report_storage_errors(directory), open_state(directory, None, load_runtime, bundle) as state:
            for run in state.runs.values():
                if run.run_id != bundle.run_id and run.record.audience == bundle.manifest.audience:
                    state.close_run(run)


def _delete_previous_run_state(directory: Path, runtime: PhoneRuntime) -> None:
    """Each run starts with the first night."""
    if read_phone_run_id(directory) not in (None, runtime.bundle.manifest.run_id):
        for name in (_NIGHT_FILE_NAME, _DROPOUT_FILE_NAME):
            (directory / name).unlink(missing_ok=True)


class SessionEnd(enum.StrEnum):
    FINISHED = "finished"
    SUSPENDED = "suspended"
    ABANDONED = "abandoned"
    WITHDRAWN = "withdrawn"


class SessionOutcome(msgspec.Struct, frozen=True):
    state: SessionEnd
    retry_after_seconds: float = 0.0


class _StepLimit(ProgressObserver):
    """Sets `stop_event` after `max_step_count` saved steps."""

    def __init__(self, max_step_count: int | None, stop_event: threading.Event) -> None:
        self._max_step_count = max_step_count
        self._stop_event = stop_event
        self._step_counts = itertools.count(1)

    def report_task(self, task: str, fraction: float) -> None:
        if next(self._step_counts) == self._max_step_count:
            self._stop_event.set()


@dataclasses.dataclass(frozen=True, kw_only=True)
class SimulatedPhone:
    """Its state between sessions is in `directory`, so that any process can run the next session."""

    key: PhoneKey
    directory: Path
    runtime: PhoneRuntime
    population: Population
    settings: FleetSettings
    phone_settings: PhoneSettings
    slots: ComputeSlots
    enrolment_path: Path | None = None
    computation_count: int = 1

    def run_session(self) -> SessionOutcome:
        _delete_previous_run_state(self.directory, self.runtime)
        has_dropped_out = (self.directory / _DROPOUT_FILE_NAME).exists()
        night_index = self._read_night_index()
        messages = self._get_messages(night_index)
        if has_dropped_out and self._create_random("abandon").random() < self.settings.abandon_fraction:
            erase_unlisted_messages(lambda: self.runtime, messages, self.directory, self.runtime.bundle)
            return SessionOutcome(SessionEnd.ABANDONED)
        self._wait_for_start(messages)
        link = create_link(self.settings.link, self._create_random("link"))
        stop_event = threading.Event()
        hooks = PhoneHooks(
            enter_compute=self.slots.hold_slot,
            computation_count=self.computation_count,
            observe_stage=self._plan_kill(night_index, has_dropped_out),
        )
        if (factor := HARMFUL_GRADIENT_FACTORS.get(self.settings.harm)) and self._is_harmful():
            hooks = dataclasses.replace(hooks, transform_gradient=lambda gradient: factor * gradient)
        with link.share_connection():
            self._download_package(link)
            result = train_phone(
                self.runtime,
                messages,
                self.directory,
                self.phone_settings,
                max_epochs=self.settings.epochs_per_launch
                or (1 if self.settings.arrivals == "nightly" else None),
                stop_event=stop_event if self.settings.steps_per_session else None,
                observer=_StepLimit(self.settings.steps_per_session, stop_event),
                hooks=hooks,
                link=link,
            )
        has_final_text = night_index >= self.settings.nights - 1
        if result.is_finished and (has_final_text or result.is_run_closed):
            return SessionOutcome(SessionEnd.FINISHED)
        if result.retry_after_seconds is None:
            self._write_night_index(night_index + 1)
        return SessionOutcome(SessionEnd.SUSPENDED, result.retry_after_seconds or 0.0)

    def _download_package(self, link: Link) -> None:
        """Download and check the package once. The copy is deleted, since all phones share one runtime."""
        marker_path = self.directory / _DOWNLOAD_MARKER_FILE_NAME
        if self.enrolment_path is None or marker_path.exists():
            return
        directory = self.directory / _DOWNLOAD_DIRECTORY_NAME
        timeout_seconds = self.phone_settings.offline_timeout_seconds
        download_phone_package(self.enrolment_path, directory, timeout_seconds=timeout_seconds, link=link)
        marker_path.touch()
        shutil.rmtree(directory)

    def _create_random(self, purpose: str) -> random.Random:
        return random.Random(f"{self.runtime.settings.seed} {self.key} {purpose}")

    def _read_night_index(self) -> int:
        """Return the number of earlier sessions, without those that the server deferred."""
        path = self.directory / _NIGHT_FILE_NAME
        return int(path.read_text() or 0) if path.exists() else 0

    def _write_night_index(self, night_index: int) -> None:
        replace_file(self.directory / _NIGHT_FILE_NAME, b"%d" % night_index, is_durable=False)

    def _is_harmful(self) -> bool:
        seed = self.runtime.settings.seed
        return not self.key.is_evaluating and self.key.index in self.population.select_harmful_phones(seed)

    def _get_messages(self, night_index: int) -> list[str]:
        messages = self.population.get_current_messages(self.key.index, night_index)
        if self.settings.harm != "garbage" or not self._is_harmful():
            return messages
        tokenizer = self.runtime.tokenizer
        token_ids = range(tokenizer.get_vocab_size())
        random_source = self._create_random("garbage")
        token_counts = (len(tokenizer.encode(text).ids) for text in messages)
        return [tokenizer.decode(random_source.choices(token_ids, k=count)) for count in token_counts]

    def _wait_for_start(self, messages: Sequence[str]) -> None:
        """Sleep until `start_time`. Tokenizing comes first, since it would spread the phones' arrivals."""
        start_time = self.settings.start_time
        if start_time is None or time.time() >= start_time:
            return
        hooks = PhoneHooks(enter_compute=self.slots.hold_slot)
        train_phone(self.runtime, messages, self.directory, self.phone_settings, max_bytes=0, hooks=hooks)
        release_free_memory()
        time.sleep(max(0.0, start_time - time.time()))

    def _plan_kill(self, night_index: int, has_dropped_out: bool) -> Callable[[StepStage], None]:
        """Return a stage observer that ends the process without any cleanup, if this session is killed."""
        drops_out = (
            not has_dropped_out and self._create_random("drop").random() < self.settings.dropout_fraction
        )
        random_source = self._create_random(f"kill {night_index}")
        is_killed = drops_out or random_source.random() < self.settings.killed_session_fraction
        remaining_stage_count = (
            random_source.randrange(MAX_STAGE_COUNT_BEFORE_KILL) if is_killed else math.inf
        )

        def observe_stage(stage: StepStage) -> None:
            nonlocal remaining_stage_count
            remaining_stage_count -= 1
            if remaining_stage_count == -1:
                if drops_out:
                    (self.directory / _DROPOUT_FILE_NAME).touch()
                self._write_night_index(night_index + 1)
                os._exit(KILLED_STATUS)

        return observe_stage
