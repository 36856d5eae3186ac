"""Shards alternate if one step exhausts the fleet's limit on admitted tokens."""

from concurrent.futures import ThreadPoolExecutor

from splittune.errors import RefusalCode
from tests.cluster_harness import start_harness
from tests.end_to_end.manual_phone import (
    TOKEN_COUNT,
    ManualPhone,
    build_admission,
    build_offer,
    retry_refused,
)
from tests.end_to_end.test_fleet_limits import SETTINGS
from tests.polling import wait_until


def test_steps_above_the_whole_limit_do_not_starve_another_shard(tmp_path):
    # An expiry of the holder's lease would also end its claim.
    values = SETTINGS | {"training.in_flight_token_count": TOKEN_COUNT - 1, "store.lease_seconds": 600}
    with (
        ThreadPoolExecutor(1) as executor,
        start_harness(tmp_path, values, shard_count=2, has_aggregator=False) as harness,
        ManualPhone(harness) as holder,
        ManualPhone(harness, harness.shard_urls[1]) as waiting_phone,
    ):

        def wait_for_renewals():
            for _ in range(3):
                old_ids = set(harness.ledger.renew_lease(None).lease_urls)
                wait_until(lambda ids=old_ids: ids.isdisjoint(harness.ledger.renew_lease(None).lease_urls))

        retry_refused(holder.admit, RefusalCode.OVERLOADED)
        forward_reply = holder.forward()
        wait_for_renewals()
        grant = executor.submit(retry_refused, waiting_phone.admit, RefusalCode.OVERLOADED)
        wait_until(lambda: harness.ledger.read_status().shards[1].claimed_phone_count)
        wait_until(lambda: harness.ledger.read_status().shards[1].demanded_phone_count)
        wait_for_renewals()
        assert not grant.done()

        reply = holder.backward(forward_reply, admission=build_admission(build_offer(1)))
        assert not reply.admission.grants
        assert grant.result().grants
        assert waiting_phone.backward(waiting_phone.forward()).receipt
        assert retry_refused(lambda: holder.admit(build_offer(1)), RefusalCode.OVERLOADED).grants
