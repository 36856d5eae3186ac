import pytest

from splittune.server.limits import compute_in_flight_share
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
