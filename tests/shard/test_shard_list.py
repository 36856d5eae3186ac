import itertools
import random

from splittune.aggregator.fleet import MAX_LISTED_LOAD_COUNT, Fleet
from splittune.ledger.records import ShardLease
from splittune.protocol.aggregation import RunReport, ShardReport, encode_message
from splittune.shard.routing import Router
from splittune.shard.shard_list import ShardList

RUN_IDS = (b"first", b"second")
SEQUENCE_NUMBERS = itertools.count()


def report_shard(fleet, index, run_ids=RUN_IDS, load=0.0):
    shard_id, url = f"{index:08x}", f"https://shard-{index}.example.com:8443"
    if fleet.find_lease(shard_id) is None:
        fleet.add_shard(ShardLease(shard_id=shard_id, url=url, load=0), 1)
    runs = dict.fromkeys(run_ids, RunReport(load=load))
    report = ShardReport(shard_id=shard_id, url=url, sequence_number=next(SEQUENCE_NUMBERS), runs=runs)
    fleet.record_report(report, 0.0)


def create_fleet(shard_count):
    fleet = Fleet(5.0, 0.0)
    for index in range(shard_count):
        report_shard(fleet, index)
    return fleet


def renew_list(fleet, shard_list, sequence_number, *, is_lost=False):
    """Return the bytes of the reply's lists."""
    number = shard_list.membership_number
    report = ShardReport(shard_id="own", sequence_number=sequence_number, membership_number=number)
    membership = fleet.build_membership(report)
    run_shards = {run_id: fleet.list_shards(run_id, membership.shards) for run_id in RUN_IDS}
    if not is_lost:
        shard_list.apply_membership(membership, run_shards)
    return len(encode_message((membership, run_shards)))


def describe_shards(leases):
    return sorted((lease.shard_id, lease.is_draining) for lease in leases)


def test_every_change_of_a_large_fleet_arrives_with_the_next_reply_also_from_a_new_leader():
    fleet, shard_list, random_source = create_fleet(100), ShardList(), random.Random(0)
    for sequence_number in range(300):
        index = random_source.randrange(120)
        report_shard(fleet, index, random_source.sample(RUN_IDS, random_source.randint(0, 2)))
        if action := random_source.choice([fleet.remove_shard, fleet.drain_shard, None, None]):
            action(f"{index:08x}")
        if sequence_number % 100 == 99:
            fleet = create_fleet(90)
        is_lost = random_source.random() < 0.3
        renew_list(fleet, shard_list, sequence_number, is_lost=is_lost)
        for run_id in () if is_lost else RUN_IDS:
            assert describe_shards(shard_list.run_shards[run_id]) == describe_shards(
                fleet.list_shards(run_id)
            )


def test_renewal_does_not_grow_with_the_fleet_and_all_loads_arrive_in_rotation():
    small_bytes = renew_list(create_fleet(MAX_LISTED_LOAD_COUNT), ShardList(), 0)
    fleet, shard_list = create_fleet(500), ShardList()
    assert renew_list(fleet, shard_list, 0) > 15 * small_bytes
    for index in range(500):
        report_shard(fleet, index, load=7.0)
    for sequence_number in range(1, 17):
        assert renew_list(fleet, shard_list, sequence_number) < 1.1 * small_bytes
    assert [lease.load for lease in shard_list.run_shards[b"first"]] == [7.0] * 500


def test_no_phone_moves_to_a_shard_that_has_not_reported_to_a_new_leader():
    fleet, shard_list = create_fleet(3), ShardList()
    renew_list(fleet, shard_list, 0)
    successor = Fleet(5.0, 0.0)
    for lease in fleet.list_shards():
        successor.add_shard(lease, 1, is_inherited=True)
    targets = []
    for index, load in ((0, 1e6), (1, 1e6), (2, 0.0)):
        report_shard(successor, index, load=load)
        renew_list(successor, shard_list, 1 + index)
        router = Router(f"{0:08x}", 1, random.Random(0))
        targets.append(router.choose_rebalancing_target(1000, shard_list.run_shards[b"first"], 0.0))
    assert [target and int(target.shard_id) for target in targets] == [None, None, 2]
