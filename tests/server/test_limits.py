import pytest

from splittune.server.admission import AdmissionController
from splittune.server.limits import AdmissionBacklog, compute_in_flight_share
from splittune.store.records import ShardLease


@pytest.mark.parametrize("demands", [(0, 0), (9000, 1000), (5000, 0, 0, 300)])
def test_in_flight_shares_add_up_follow_demand_and_leave_no_shard_out(demands):
    leases = [
        ShardLease(shard_id=str(index), url="", load=0, demand_token_count=demand)
        for index, demand in enumerate(demands)
    ]
    shares = [compute_in_flight_share(lease.shard_id, leases) for lease in leases]

    assert sum(shares) == pytest.approx(1)
    assert min(shares) >= 0.25 / len(demands)
    assert (shares[0] > 0.75) == (demands[0] > 0)


def test_backlog_holds_admitted_tokens_until_they_drain_or_their_steps_end():
    admission, backlog = AdmissionController(10), AdmissionBacklog()
    admission.set_capacity(10_000)
    # An idle period earns no credit.
    assert backlog.drain_tokens(admission, 10**6) == 0
    for phone_id in "abc":
        admission.request_slot(phone_id, phone_id, 1000, may_wait=False, now=0.0)
    assert [backlog.drain_tokens(admission, 400) for _ in range(2)] == [2600, 2200]
    for phone_id in "ab":
        admission.release_slot(phone_id, 1.0, completed=False)
    assert [backlog.drain_tokens(admission, 600) for _ in range(3)] == [1000, 400, 0]
