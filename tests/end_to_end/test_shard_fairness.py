"""Shards alternate if one step exhausts the fleet's limit on admitted tokens."""

import time
from concurrent.futures import ThreadPoolExecutor

from splittune.aggregator.shares import TURN_SECONDS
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


def test_steps_above_the_whole_limit_do_not_starve_another_shard(tmp_path):
    # An expiry of the holder's lease would also end its share.
    values = SETTINGS | {"training.in_flight_token_count": TOKEN_COUNT - 1, "store.lease_seconds": 600}
    with (
        ThreadPoolExecutor(1) as executor,
        start_harness(tmp_path, values, shard_count=2, has_aggregator=False) as harness,
        ManualPhone(harness) as holder,
        ManualPhone(harness, harness.shard_urls[1]) as waiting_phone,
    ):
        retry_refused(holder.admit, RefusalCode.OVERLOADED)
        forward_reply = holder.forward()
        grant = executor.submit(retry_refused, waiting_phone.admit, RefusalCode.OVERLOADED)
        harness.wait_for_metric(1, "waiting_steps")
        # The holder's turn ends meanwhile. Each join makes its shard renew its lease.
        for _ in range(4):
            time.sleep(2 * TURN_SECONDS)
            retry_refused(holder.join)
        assert not grant.done()

        reply = holder.backward(forward_reply, admission=build_admission(build_offer(1)))
        assert not reply.admission.grants
        assert grant.result().grants
        assert waiting_phone.backward(waiting_phone.forward()).receipt
        assert retry_refused(lambda: holder.admit(build_offer(1)), RefusalCode.OVERLOADED).grants
