"""The leader's rounds: turns the acknowledged updates of both streams into versions, and seals the run."""

import contextlib
import logging
import math
import random
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np

from splittune.aggregator.open_round import OpenRound, Quantize, RoundNoise
from splittune.aggregator.state_saver import StateSaver
from splittune.config.training import TrainingSettings
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    NotLeaderError,
    ObjectLostError,
    SplittuneError,
    StoreUnavailableError,
)
from splittune.ledger.client import Ledger
from splittune.ledger.records import AdapterVersion, Backlog, RunState, ShardLease, Stream
from splittune.ledger.vectors import LARGE_STREAM_VALUE_COUNT, DamagedWeightsError
from splittune.monitoring import create_counters
from splittune.training.differential_privacy import compute_noise_deviations
from splittune.training.round_plan import (
    compute_private_idle_timeout_seconds,
    describe_round_limit,
    plan_rounds,
)
from splittune.training.stream_optimizer import StreamOptimizer

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.1
RETRY_SECONDS = 0.25
MAX_FETCH_BYTES = 2**25
"""Limit on the sums that are read at once. At least one is read."""
MAX_PREFETCHED_SUM_COUNT = 32
PREFETCH_INTERVAL_SECONDS = 0.1
LAST_UPDATE_TIMEOUT_SECONDS = 15.0
"""After the cool-down, the run drains once no update has come for this long. Some phones are offline."""
LAST_ROUND_TIMEOUT_SECONDS = 2.0
"""The idle timeout of a private round after the cool-down."""
COUNTER_NAMES = ("committed_rounds_total", "round_conflicts_total", "store_errors_total")


class ConditionTimer:
    """Measures for how long a condition has held at every observation."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._start_time = math.inf

    def reset(self) -> None:
        self._start_time = math.inf

    def has_lasted(self, condition: bool, duration_seconds: float) -> bool:
        now = self._clock()
        self._start_time = min(self._start_time, now) if condition else math.inf
        return now >= self._start_time + duration_seconds


class IdleClock:
    """Stands still during an outage and its retry hints, when no step can be expected."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._observation_time = clock()
        self._seconds = 0.0
        self._suspended_seconds = 0.0

    def get_seconds(self) -> float:
        return self._seconds

    def advance(self, is_suspended: bool) -> float:
        """Count the time since the last call, unless `is_suspended`. Return the suspension's duration."""
        previous_time, self._observation_time = self._observation_time, self._clock()
        elapsed_seconds = self._observation_time - previous_time
        self._seconds += 0.0 if is_suspended else elapsed_seconds
        self._suspended_seconds = self._suspended_seconds + elapsed_seconds if is_suspended else 0.0
        return self._suspended_seconds


class Aggregator:
    """Commits the rounds of the streams in `optimizers`. Safety does not need it to be the only instance."""

    def __init__(
        self,
        ledger: Ledger,
        settings: TrainingSettings,
        optimizers: Mapping[Stream, StreamOptimizer],
        quantize: Quantize,
        clock: Callable[[], float] = time.monotonic,
        *,
        publish_version: Callable[[AdapterVersion], None] = lambda version: None,
        list_shards: Callable[[], Sequence[ShardLease]] = tuple,
        are_phones_waiting: Callable[[], bool] = lambda: False,
    ) -> None:
        """While `are_phones_waiting` for the end of an outage or a pause, no idle timeout runs."""
        self._publish_version = publish_version
        self._list_shards = list_shards
        self._are_phones_waiting = are_phones_waiting
        self._prefetched_sums: dict[bytes, np.ndarray] = {}
        self._round_executor = ThreadPoolExecutor(1, thread_name_prefix="round")
        self._has_new_groups = threading.Event()
        self.state_saver = StateSaver(ledger, clock)
        self._ledger = ledger
        self._settings = settings
        self._optimizers = optimizers
        self._quantize = quantize
        self._clock = clock
        self.noise_deviations: dict[Stream, float] = {}
        """Empty without differential privacy."""
        if settings.differential_privacy.is_enabled:
            deviations = compute_noise_deviations(settings.differential_privacy)
            self.noise_deviations = {Stream.SHARD: deviations.shard, Stream.PHONE: deviations.phone}
        self._rounds: dict[Stream, OpenRound] = {}
        self._round_token_counts: dict[Stream, int] = {}
        self._acknowledged_token_count = 0
        self._round_timers = {stream: ConditionTimer(clock) for stream in Stream}
        self._private_round_timer = ConditionTimer(clock)
        self._idle_clock = IdleClock(clock)
        self._idle_timer = ConditionTimer(self._idle_clock.get_seconds)
        self._last_update_timer = ConditionTimer(self._idle_clock.get_seconds)
        self._update_counts = (0, 0)
        self._has_run_ended = False
        self.progress_time = math.inf
        """When the thread of `run` last completed a poll or a fetch."""
        self.has_lost_object = False
        """Whether rounds have stopped because the store has lost a sum or a version."""
        self._metrics = create_counters(COUNTER_NAMES)

    def collect_metrics(self) -> dict[str, float]:
        return dict(self._metrics)

    def announce_backlog(self, token_counts: Mapping[Stream, int]) -> None:
        """Poll at once if these unclaimed tokens fill a round, or if a sum is slow to add. Thread-safe."""
        if any(
            optimizer.value_count >= LARGE_STREAM_VALUE_COUNT
            or token_counts[stream] >= self._round_token_counts.get(stream, 0)
            for stream, optimizer in self._optimizers.items()
        ):
            self._has_new_groups.set()

    def run(self, stop: threading.Event) -> None:
        """Commit rounds until the run is sealed or halted, or until `stop` is set."""
        has_failed = False
        while not self._has_run_ended and not stop.is_set():
            if not has_failed or self.has_lost_object:
                self.progress_time = self._clock()
            self._has_new_groups.clear()
            try:
                has_committed = self.poll_ledger()
            except (StoreUnavailableError, LedgerRollbackError, DamagedWeightsError) as error:
                is_lost = isinstance(error, ObjectLostError | DamagedWeightsError)
                if is_lost and not self.has_lost_object:
                    logger.error("no round can be committed: %s", error)
                elif not (has_failed or isinstance(error, NotLeaderError)):
                    logger.warning("retrying: %s", error)
                self.has_lost_object = is_lost
                has_failed = True
                self._metrics["store_errors_total"] += 1
                self._advance_idle_clock(is_suspended=True)
                # Only the attempts count as a stall. One that fails at once would do so on any aggregator.
                delay_seconds = RETRY_SECONDS * random.uniform(0.5, 1.5)
                self.progress_time += delay_seconds
                stop.wait(delay_seconds)
                continue
            has_failed = self.has_lost_object = False
            if not has_committed:
                self._has_new_groups.wait(POLL_SECONDS)
        self.progress_time = math.inf
        self.state_saver.finish_writes()

    def _reset_idle_timers(self) -> None:
        self._idle_timer.reset()
        self._last_update_timer.reset()

    def _advance_idle_clock(self, is_suspended: bool) -> None:
        """A long suspension restarts the timeouts. Recurring short ones must not prevent the end."""
        if self._idle_clock.advance(is_suspended) > LAST_UPDATE_TIMEOUT_SECONDS:
            self._reset_idle_timers()

    def poll_ledger(self) -> bool:
        """Collect new groups, and commit each stream's round if it is due. Return whether any was."""
        self._advance_idle_clock(self._are_phones_waiting())
        backlog = self._ledger.peek_backlog()
        is_draining = backlog.run_state is RunState.DRAINING
        final_states = (RunState.SEALED, RunState.HALTED)
        if backlog.run_state in final_states or (is_draining and not any(backlog.groups.values())):
            self._has_run_ended = self._ledger.seal_run() in final_states
            if is_draining and self._has_run_ended and self._ledger.read_status().has_reached_round_limit:
                logger.warning("%s", describe_round_limit(self._settings))
            return False
        if backlog.run_state is RunState.PAUSED:
            self._reset_idle_timers()
        is_idle = self._is_run_idle(backlog)
        is_cooling_down = backlog.progress.cool_down_start_token_count is not None and not is_draining
        if is_cooling_down and (is_idle or (backlog.progress.is_cooled_down and self._has_last_updates())):
            self._ledger.set_run_state(RunState.DRAINING)
        self._update_round_sizes(backlog)
        if self.noise_deviations:
            timeout_seconds = compute_private_idle_timeout_seconds(self._settings, backlog.progress)
            if backlog.progress.is_cooled_down:
                # No step can fill the open round, and a phone's last update may have to follow it.
                timeout_seconds = min(timeout_seconds, LAST_ROUND_TIMEOUT_SECONDS)
            is_idle = self._private_round_timer.has_lasted(True, timeout_seconds)
        due_streams = self._find_due_streams(backlog, is_idle)
        has_committed = False
        # The shard stream's latency is staleness, but its last version must name the last phone version.
        for stream in reversed(Stream) if is_draining else Stream:
            if stream not in self._optimizers:
                if is_draining and backlog.groups[stream]:
                    break
                continue
            open_round = self._collect_groups(stream, backlog)
            if open_round is None or (stream in due_streams and not self._close_round(open_round, backlog)):
                # A round whose outcome was unknown has committed.
                self._rounds.clear()
                break
            has_committed |= stream in due_streams
        return has_committed

    def _is_run_idle(self, backlog: Backlog) -> bool:
        """Return whether no step was acknowledged for `round_timeout_seconds`."""
        if backlog.progress.acknowledged_token_count != self._acknowledged_token_count:
            self._acknowledged_token_count = backlog.progress.acknowledged_token_count
            self._idle_timer.reset()
            self._private_round_timer.reset()
        return self._idle_timer.has_lasted(True, self._settings.round_timeout_seconds)

    def _has_last_updates(self) -> bool:
        """Return whether every step has its phone update, or no further one can be expected."""
        status = self._ledger.read_status()
        update_counts = (status.update_count, status.phone_stream.update_count)
        if update_counts != self._update_counts:
            self._update_counts = update_counts
            self._last_update_timer.reset()
        has_timed_out = self._last_update_timer.has_lasted(True, LAST_UPDATE_TIMEOUT_SECONDS)
        return has_timed_out or status.phone_stream.token_count >= status.token_count

    def _update_round_sizes(self, backlog: Backlog) -> None:
        leases = self._list_shards()
        phone_optimizer = self._optimizers.get(Stream.PHONE)
        plan = plan_rounds(
            self._settings,
            backlog.progress,
            sum(lease.computing_token_count for lease in leases),
            sum(lease.admitted_token_count for lease in leases),
            phone_optimizer.compute_step_fraction(backlog.progress) if phone_optimizer else 1.0,
        )
        self._round_token_counts = {
            Stream.SHARD: plan.shard_round_token_count,
            Stream.PHONE: plan.phone_round_token_count,
        }

    def _find_due_streams(self, backlog: Backlog, is_idle: bool) -> set[Stream]:
        full_streams = set()
        expired_streams = set()
        for stream in self._optimizers:
            groups = backlog.groups[stream]
            token_count = sum(group.token_count for group in groups)
            if token_count >= self._round_token_counts[stream]:
                full_streams.add(stream)
            if self._round_timers[stream].has_lasted(bool(groups), self._settings.round_timeout_seconds):
                expired_streams.add(stream)
        # With noise, a short round wastes its updates, and a phone's next step waits for both streams.
        if backlog.run_state is RunState.DRAINING or (self.noise_deviations and (full_streams or is_idle)):
            return {stream for stream in self._optimizers if backlog.groups[stream]}
        return set() if self.noise_deviations else full_streams | expired_streams

    def _collect_groups(self, stream: Stream, backlog: Backlog) -> OpenRound | None:
        """Add the backlog to the stream's open round. Return the round, or None if it is outdated."""
        if stream not in self._rounds:
            self._rounds[stream] = OpenRound(self._ledger.peek_head(stream))
            self._publish_version(self._rounds[stream].parent.version)
        open_round = self._rounds[stream]
        if open_round.parent.version.number != backlog.version_numbers[stream]:
            return None
        selected = open_round.select_groups(backlog.groups[stream])
        fetch_count = _compute_fetch_count(open_round)
        for start in range(0, len(selected), fetch_count):
            groups = selected[start : start + fetch_count]
            gradient_sums = self._fetch_sums({group.group_id for group in groups})
            self.progress_time = self._clock()
            if len(gradient_sums) < len(groups):
                return None
            for group in groups:
                open_round.add_group(group, gradient_sums[group.group_id])
        return open_round

    def _fetch_sums(self, group_ids: set[bytes]) -> dict[bytes, np.ndarray]:
        sums = {key: total for key, total in self._prefetched_sums.items() if key in group_ids}
        if missing_ids := group_ids - sums.keys():
            sums |= self._ledger.peek_gradient_sums(list(missing_ids))
        return sums

    def _close_round(self, open_round: OpenRound, backlog: Backlog) -> bool:
        """Do `_commit_round`, and meanwhile fetch the sums of the next round."""
        self._prefetched_sums.clear()
        fetch_count = _compute_fetch_count(open_round)
        commit = self._round_executor.submit(self._commit_round, open_round, backlog)
        with contextlib.suppress(SplittuneError):
            while not wait([commit], PREFETCH_INTERVAL_SECONDS).done:
                groups = open_round.select_groups(
                    self._ledger.peek_backlog().groups[open_round.parent.version.stream]
                )
                if len(groups) <= MAX_PREFETCHED_SUM_COUNT:
                    group_ids = list({group.group_id for group in groups} - self._prefetched_sums.keys())
                    for start in range(0, len(group_ids), fetch_count):
                        self._prefetched_sums |= self._fetch_sums(set(group_ids[start : start + fetch_count]))
        return commit.result()

    def _commit_round(self, open_round: OpenRound, backlog: Backlog) -> bool:
        stream = open_round.parent.version.stream
        privacy = self._settings.differential_privacy
        if self._ledger.run_constants.clip_norm != (privacy.clip_norm if privacy.is_enabled else None):
            raise ConfigurationError(
                "training.differential_privacy in the manifest is not the setting that the store enforces; "
                "restore the run directory that `splittune init` wrote"
            )
        noise = None
        if self.noise_deviations:
            noise = RoundNoise(self.noise_deviations[stream], self._round_token_counts[stream])
        proposal = open_round.build_proposal(
            self._optimizers[stream], self._quantize, backlog.progress, noise
        )
        if not self._ledger.commit_round(proposal):
            self._metrics["round_conflicts_total"] += 1
            return False
        self._metrics["committed_rounds_total"] += 1
        self._rounds[stream] = OpenRound(proposal.head)
        self._round_timers[stream].reset()
        self._publish_version(proposal.head.version)
        self.state_saver.save_when_due(proposal.head)
        return True


def _compute_fetch_count(open_round: OpenRound) -> int:
    return max(MAX_FETCH_BYTES // open_round.parent.version.weights.nbytes, 1)
