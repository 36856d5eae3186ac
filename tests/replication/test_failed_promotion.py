"""A member whose promotion fails must not prevent the election of another."""

import pytest

from splittune.replication.records import Role
from tests.replication.test_rule import assert_full_recovery, start_store

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restarted member forgets its failed promotion"
)


@pytest.mark.parametrize("has_full_disk", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_standby_that_cannot_create_a_wal_segment_prevents_no_failover(monkeypatch, has_full_disk):
    model, *_ = start_store(0)
    # Member 0 becomes a standby, and ranks first among equal WALs.
    model.kill_member(0)
    assert model.makes_progress()
    assert_full_recovery(model)
    primary = model.find_primary()
    for index in range(3):
        model.disks[index].wal = model.disks[primary].wal
    apply_state = model.apply_state

    def apply_state_or_crash(state, crash_probability=0.0):
        if has_full_disk and state.index == 0 and state.role is Role.PRIMARY:
            # The supervisor saves the origin before the promotion, which then writes no record.
            model.disks[state.index].origin = state.origin
            model.crash_member(state.index)
        else:
            apply_state(state, crash_probability)

    monkeypatch.setattr(model, "apply_state", apply_state_or_crash)
    model.kill_member(primary)
    model.run_events(40)
    model.start_member(primary)
    assert model.makes_progress()
