"""The aggregator: turns the acknowledged updates of both streams into versions, and seals the run."""

import contextlib
import logging
import math
import random
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np

from splittune.aggregator.open_round import OpenRound, Quantize, RoundNoise
from splittune.aggregator.state_saver import StateSaver
from splittune.aggregator.version_feed import VersionFeed
from splittune.config.training import TrainingSettings
from splittune.errors import ConfigurationError, SplittuneError, StoreUnavailableError
from splittune.monitoring import create_counters
from splittune.protocol.refusals import compute_max_backoff_seconds
from splittune.store.column_types import decode_compact_vector
from splittune.store.ledger import Ledger
from splittune.store.polling import RoundPace
from splittune.store.records import Backlog, RunState, ShardLease, Stream
from splittune.training.differential_privacy import compute_noise_deviations
from splittune.training.round_plan import compute_private_idle_timeout_seconds, plan_rounds
from splittune.training.stream_optimizer import StreamOptimizer

logger = logging.getLogger(__name__)

LEASE_POLL_SECONDS = 0.25
TAKEOVER_SECONDS = 1.0
MAX_TAKEOVER_SECONDS = 4.0
TAKEOVER_ROUND_COUNT = 4
"""A takeover reads the optimizer's state, so a needless one slows a loaded store and causes the next."""
RETRY_SECONDS = 0.25
MAX_FETCH_BYTES = 2**20
"""Limit on the sums that one transaction reads. It reads at least one, which a transaction has written."""
MAX_LOCAL_SUM_COUNT = 32
PREFETCH_INTERVAL_SECONDS = 0.1
LAST_UPDATE_TIMEOUT_SECONDS = 15.0
"""After the cool-down, the run drains once no update has come for this long. Some phones are offline."""
LAST_ROUND_TIMEOUT_SECONDS = 2.0
"""The idle timeout of a private round after the cool-down."""
BACKLOG_METRIC_NAMES = {Stream.SHARD: "unclaimed_tokens", Stream.PHONE: "phone_unclaimed_tokens"}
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


class Aggregator:
    """Commits the rounds of the streams in `optimizers`. Only one instance can extend a version.

    One that sees another's version becomes a standby, so that the store serves each sum once. It takes over
    when a due round stays uncommitted for several rounds' time. Correctness does not depend on that timing.
    """

    def __init__(
        self,
        ledger: Ledger,
        settings: TrainingSettings,
        optimizers: Mapping[Stream, StreamOptimizer],
        quantize: Quantize,
        clock: Callable[[], float] = time.monotonic,
        feeds: Mapping[Stream, VersionFeed] | None = None,
        contact_clock: Callable[[], float] | None = None,
    ) -> None:
        """`contact_clock` stops while the store confirms no commit. The default is `clock`."""
        self._contact_clock = contact_clock or clock
        self._failed_poll_seconds = 0.0
        self._feeds = feeds
        self._local_sums: deque[tuple[bytes, bytes]] = deque(maxlen=MAX_LOCAL_SUM_COUNT)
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
        self._version_numbers: dict[Stream, int] = {}
        self._acknowledged_token_count = 0
        self._leases: tuple[ShardLease, ...] = ()
        self._lease_time = -math.inf
        self._round_timers = {stream: ConditionTimer(clock) for stream in Stream}
        self._takeover_timer = ConditionTimer(clock)
        self._takeover_seconds = TAKEOVER_SECONDS
        self._last_round_time = clock()
        self._idle_timer = ConditionTimer(self._get_available_seconds)
        self._hint_timer = ConditionTimer(self._get_available_seconds)
        self._last_update_timer = ConditionTimer(self._get_available_seconds)
        self._update_counts = (0, 0)
        self._pause_start_time = math.inf
        self._min_drain_time = -math.inf
        self._drain_time_lock = threading.Lock()
        self._is_standby = False
        self._has_run_ended = False
        self._may_have_detached_groups = True
        self._metrics = create_counters([*COUNTER_NAMES, *BACKLOG_METRIC_NAMES.values()])

    def collect_metrics(self) -> dict[str, float]:
        return {
            **self._metrics,
            "version": self._version_numbers.get(Stream.SHARD, 0),
            "phone_version": self._version_numbers.get(Stream.PHONE, 0),
            "is_standby": int(self._is_standby),
        }

    def receive_groups(self, groups: Mapping[Stream, tuple[bytes, bytes]]) -> None:
        """Poll at once, and keep the sums that this process has committed, by group ID. Thread-safe."""
        for stream in groups.keys() & self._optimizers.keys():
            self._local_sums.append(groups[stream])
            self._has_new_groups.set()

    def defer_draining(self, backoff_seconds: float) -> None:
        """Start the cool-down's timeouts only after phones have waited for `backoff_seconds`. Thread-safe."""
        with self._drain_time_lock:
            self._min_drain_time = max(self._min_drain_time, self._clock() + backoff_seconds)

    @property
    def drain_deferral_seconds(self) -> float:
        return max(self._min_drain_time - self._clock(), 0.0)

    def run(self, stop: threading.Event) -> None:
        """Commit rounds until the run is sealed or halted, or until `stop` is set."""
        pace = RoundPace(self._clock())
        has_failed = False
        while not self._has_run_ended and not stop.is_set():
            self._has_new_groups.clear()
            version_numbers = dict(self._version_numbers)
            start_time = self._contact_clock()
            try:
                # Before the next round, so that the limit on the backlog also limits these sums.
                while self._may_have_detached_groups and not stop.is_set():
                    self._may_have_detached_groups = self._ledger.delete_detached_groups() > 0
                has_committed = self.poll_ledger()
            except StoreUnavailableError as error:
                if not has_failed:
                    logger.warning("retrying: %s", error)
                has_failed = True
                self._metrics["store_errors_total"] += 1
                # Counted as the duration of a round, an outage would delay the takeover that follows it.
                self._last_round_time = self._clock()
                stop.wait(RETRY_SECONDS * random.uniform(0.5, 1.5))
                self._failed_poll_seconds += self._contact_clock() - start_time
                continue
            has_failed = False
            if self._version_numbers != version_numbers:
                pace.record_round(self._clock())
            if not has_committed:
                self._has_new_groups.wait(pace.get_poll_seconds(self._clock()))
        self.state_saver.finish_writes()

    def _get_available_seconds(self) -> float:
        """No step can be acknowledged during an outage, so it must not count as idle time."""
        return self._contact_clock() - self._failed_poll_seconds

    def poll_ledger(self) -> bool:
        """Collect new groups, and commit each stream's round if it is due. Return whether any was."""
        backlog = self._ledger.peek_backlog()
        is_draining = backlog.run_state is RunState.DRAINING
        final_states = (RunState.SEALED, RunState.HALTED)
        if backlog.run_state in final_states or (is_draining and not any(backlog.groups.values())):
            while self._ledger.delete_detached_groups():
                pass
            self._has_run_ended = self._ledger.seal_run() in final_states
            return False
        self._follow_pause(backlog.run_state is RunState.PAUSED)
        is_idle = self._is_run_idle(backlog)
        is_cooling_down = backlog.progress.cool_down_start_token_count is not None and not is_draining
        is_deferred = is_cooling_down and self.drain_deferral_seconds > 0
        have_hints_expired = self._hint_timer.has_lasted(
            not is_deferred, self._settings.round_timeout_seconds
        )
        if is_cooling_down and (
            (is_idle and have_hints_expired) or (backlog.progress.is_cooled_down and self._has_last_updates())
        ):
            self._ledger.set_run_state(RunState.DRAINING)
        self._update_round_sizes(backlog)
        if self.noise_deviations:
            timeout_seconds = compute_private_idle_timeout_seconds(self._settings, backlog.progress)
            if backlog.progress.is_cooled_down:
                # No step can fill the open round, and a phone's last update may have to follow it.
                timeout_seconds = min(timeout_seconds, LAST_ROUND_TIMEOUT_SECONDS)
            is_idle = self._idle_timer.has_lasted(True, timeout_seconds)
        due_streams = self._find_due_streams(backlog, is_idle)
        self._update_role(backlog, has_due_round=bool(due_streams))
        for stream, number in self._version_numbers.items():
            if self._feeds:
                self._feeds[stream].follow_store(number)
        if self._is_standby:
            return False
        has_committed = False
        # The shard stream's latency is staleness, but its last version must name the last phone version.
        for stream in reversed(Stream) if is_draining else Stream:
            if stream not in self._optimizers:
                if is_draining and backlog.groups[stream]:
                    break
                continue
            open_round = self._collect_groups(stream, backlog)
            if open_round is None or (stream in due_streams and not self._close_round(open_round, backlog)):
                # Another aggregator has committed a round, or a failover has lost one.
                self._rounds.clear()
                break
            has_committed |= stream in due_streams
        return has_committed

    def _follow_pause(self, is_paused: bool) -> None:
        """The hint of `run_paused` grows with the pause's duration, like that of an outage."""
        self._pause_start_time = min(self._pause_start_time, self._clock()) if is_paused else math.inf
        if is_paused:
            self.defer_draining(compute_max_backoff_seconds(self._clock() - self._pause_start_time))

    def _is_run_idle(self, backlog: Backlog) -> bool:
        """Return whether no step was acknowledged for `round_timeout_seconds`."""
        if backlog.progress.acknowledged_token_count != self._acknowledged_token_count:
            self._acknowledged_token_count = backlog.progress.acknowledged_token_count
            self._idle_timer.reset()
        return self._idle_timer.has_lasted(True, self._settings.round_timeout_seconds)

    def _has_last_updates(self) -> bool:
        """Return whether every step has its phone update, or no further one can be expected."""
        status = self._ledger.read_status()
        update_counts = (status.update_count, status.phone_stream.update_count)
        if update_counts != self._update_counts or self.drain_deferral_seconds > 0:
            self._update_counts = update_counts
            self._last_update_timer.reset()
        has_timed_out = self._last_update_timer.has_lasted(True, LAST_UPDATE_TIMEOUT_SECONDS)
        return has_timed_out or status.phone_stream.token_count >= status.token_count

    def _update_round_sizes(self, backlog: Backlog) -> None:
        if self._clock() >= self._lease_time + LEASE_POLL_SECONDS:
            self._leases = self._ledger.observe_leases()
            self._lease_time = self._clock()
        plan = plan_rounds(
            self._settings,
            backlog.progress,
            sum(lease.computing_token_count for lease in self._leases),
            sum(lease.admitted_token_count for lease in self._leases),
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
            self._metrics[BACKLOG_METRIC_NAMES[stream]] = token_count
            if token_count >= self._round_token_counts[stream]:
                full_streams.add(stream)
            if self._round_timers[stream].has_lasted(bool(groups), self._settings.round_timeout_seconds):
                expired_streams.add(stream)
        # With noise, a short round wastes its updates, and a phone's next step waits for both streams.
        if backlog.run_state is RunState.DRAINING or (self.noise_deviations and (full_streams or is_idle)):
            return {stream for stream in self._optimizers if backlog.groups[stream]}
        return set() if self.noise_deviations else full_streams | expired_streams

    def _update_role(self, backlog: Backlog, has_due_round: bool) -> None:
        foreign_streams = [
            stream
            for stream, number in self._version_numbers.items()
            if number != backlog.version_numbers[stream]
        ]
        self._version_numbers = {stream: backlog.version_numbers[stream] for stream in self._optimizers}
        for stream in foreign_streams:
            self._round_timers[stream].reset()
        if foreign_streams:
            self._is_standby = True
            self._rounds.clear()
            self._takeover_timer.reset()
            delay_seconds = TAKEOVER_ROUND_COUNT * (self._clock() - self._last_round_time)
            self._takeover_seconds = min(max(delay_seconds, TAKEOVER_SECONDS), MAX_TAKEOVER_SECONDS)
            self._last_round_time = self._clock()
        if self._is_standby and self._takeover_timer.has_lasted(has_due_round, self._takeover_seconds):
            self._is_standby = False
            self._may_have_detached_groups = True

    def _collect_groups(self, stream: Stream, backlog: Backlog) -> OpenRound | None:
        """Add the backlog to the stream's open round. Return the round, or None if it is outdated."""
        if stream not in self._rounds:
            self._rounds[stream] = OpenRound(self._ledger.peek_head(stream))
        open_round = self._rounds[stream]
        if open_round.parent.version.number != backlog.version_numbers[stream]:
            return None
        selected = open_round.select_groups(backlog.groups[stream])
        fetch_count = _compute_fetch_count(open_round)
        for start in range(0, len(selected), fetch_count):
            groups = selected[start : start + fetch_count]
            gradient_sums = self._fetch_sums({group.group_id for group in groups})
            if len(gradient_sums) < len(groups):
                return None
            for group in groups:
                open_round.add_group(group, gradient_sums[group.group_id])
        return open_round

    def _fetch_sums(self, group_ids: set[bytes]) -> dict[bytes, np.ndarray]:
        sums = {
            key: decode_compact_vector(total) for key, total in self._local_sums.copy() if key in group_ids
        }
        sums |= {key: total for key, total in self._prefetched_sums.items() if key in group_ids}
        if foreign_ids := group_ids - sums.keys():
            sums |= self._ledger.peek_gradient_sums(list(foreign_ids))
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
                if len(groups) <= MAX_LOCAL_SUM_COUNT:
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
        self._may_have_detached_groups |= self._ledger.is_deletion_deferred(proposal)
        if not self._ledger.commit_round(proposal):
            self._metrics["round_conflicts_total"] += 1
            return False
        self._metrics["committed_rounds_total"] += 1
        self._rounds[stream] = OpenRound(proposal.head)
        self._round_timers[stream].reset()
        self._version_numbers[stream] = proposal.head.version.number
        if self._feeds:
            self._feeds[stream].add_committed_round(proposal)
        self.state_saver.save_when_due(proposal.head)
        return True


def _compute_fetch_count(open_round: OpenRound) -> int:
    return max(MAX_FETCH_BYTES // open_round.parent.version.weights.nbytes, 1)
