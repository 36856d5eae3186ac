from splittune.shard.drain import (
    DRAIN_GRACE_SECONDS,
    MAX_AWAITED_HINT_SECONDS,
    DrainState,
)


def test_drained_shard_exits_a_grace_period_after_its_last_attempt():
    drain = DrainState()
    assert not drain.poll_exit(has_attempts=False, now=1000)
    drain.start_drain()
    assert not drain.poll_exit(has_attempts=True, now=2000)
    assert not drain.poll_exit(has_attempts=False, now=2000 + DRAIN_GRACE_SECONDS)
    assert drain.poll_exit(has_attempts=False, now=2001 + DRAIN_GRACE_SECONDS)


def test_drained_shard_waits_for_short_hints_only():
    drain = DrainState()
    drain.record_hint(60, now=0)
    drain.record_hint(10 * MAX_AWAITED_HINT_SECONDS, now=0)
    drain.start_drain()
    assert not drain.poll_exit(has_attempts=False, now=60 + DRAIN_GRACE_SECONDS)
    assert drain.poll_exit(has_attempts=False, now=61 + DRAIN_GRACE_SECONDS)


def test_stop_request_waits_for_attempts_until_its_timeout():
    drain = DrainState()
    drain.record_hint(60, now=0)
    drain.request_stop(deadline=4)
    assert drain.is_draining
    assert drain.poll_exit(has_attempts=False, now=0)
    assert not drain.poll_exit(has_attempts=True, now=4)
    assert drain.poll_exit(has_attempts=True, now=5)
