import contextlib
import time
from types import SimpleNamespace

import pytest

from splittune.config.training import TrainingSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import RunState, Stream
from splittune.protocol.refusals import MAX_BACKOFF_SECONDS, REFUSAL_RULES, RefusalKind
from splittune.shard.drain import DrainState
from splittune.shard.outage import MIN_PAUSE_HINT_SECONDS
from splittune.shard.run_gate import RunGate
from splittune.training.progress import RunProgress
from splittune.training.traffic_plan import TrafficPlan

OUTAGE_CODES = [code for code in RefusalCode if REFUSAL_RULES[code].kind is RefusalKind.OUTAGE]


def set_outage(tracker, drain, code):
    tracker.is_current = code is not RefusalCode.STORE_UNAVAILABLE
    drain.is_draining = code is RefusalCode.SHARD_DRAINING
    tracker.shards = ()
    tracker.view = SimpleNamespace(
        run_state=RunState.PAUSED if code is RefusalCode.RUN_PAUSED else RunState.OPEN,
        unclaimed_token_counts={Stream.SHARD: 10**9 if code is RefusalCode.AGGREGATION_BACKLOG else 0},
        progress=RunProgress(reported_token_count=0, acknowledged_token_count=0, phone_count=0),
    )


@pytest.mark.parametrize("code", OUTAGE_CODES)
def test_phone_that_obeys_hints_retries_rarely_in_a_long_outage(monkeypatch, code):
    now = 0.0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    tracker = SimpleNamespace(has_view=True)
    drain = DrainState()
    gate = RunGate(TrainingSettings(), lambda progress: TrafficPlan(run_progress=0), tracker, drain, None)
    set_outage(tracker, drain, code)
    request_count = 0
    while now < 3600:
        hint_seconds = gate.outage.draw_hint(code)
        assert hint_seconds <= min(max(now / 4, MIN_PAUSE_HINT_SECONDS), MAX_BACKOFF_SECONDS)
        now += hint_seconds
        request_count += 1
    assert request_count < 70

    set_outage(tracker, drain, None)
    assert gate.outage.draw_hint(code) is None
    set_outage(tracker, drain, code)
    assert gate.outage.draw_hint(code) <= MIN_PAUSE_HINT_SECONDS


def test_backlog_is_refused_from_one_token_above_its_limit():
    tracker = SimpleNamespace(has_view=True, require_current=lambda: None)
    drain = DrainState()
    settings = TrainingSettings(computing_token_count=4096)
    gate = RunGate(settings, lambda progress: TrafficPlan(run_progress=0), tracker, drain, None)
    set_outage(tracker, drain, None)

    tracker.view.unclaimed_token_counts[Stream.SHARD] = 2 * settings.computing_token_count
    gate.require_open_run()

    tracker.view.unclaimed_token_counts[Stream.SHARD] += 1
    with pytest.raises(RefusalError, match="aggregation_backlog"):
        gate.require_open_run()


@pytest.mark.parametrize("token_count", [1049, 1050])
def test_steps_are_paused_after_the_cool_down_so_that_phones_send_their_updates(token_count):
    tracker = SimpleNamespace(has_view=True, require_current=lambda: None)
    drain = DrainState()
    gate = RunGate(TrainingSettings(), lambda progress: TrafficPlan(run_progress=0), tracker, drain, None)
    set_outage(tracker, drain, None)
    tracker.view.progress = RunProgress(
        reported_token_count=2000, acknowledged_token_count=token_count, cool_down_start_token_count=1000
    )
    with pytest.raises(RefusalError, match="run_paused") if token_count == 1050 else contextlib.nullcontext():
        gate.require_open_run()
