"""A recovery claims the log beside an aggregator's failure detector, on a virtual clock."""

import asyncio
import contextlib
import random

import pytest

from splittune.aggregator.election import FailureDetector
from splittune.aggregator.following import POLL_SECONDS
from splittune.commitlog import LogFollower, create_log
from splittune.commitlog.restart import fence_lost_epochs
from splittune.errors import NotLeaderError
from tests.commitlog.network import Network, get_links, on_virtual_clock
from tests.commitlog.state import RecordList

ADDRESS = "aggregator"
RECOVERY_TIMEOUT_SECONDS = 120


async def run_aggregator(stores):
    """A deposed leader follows and claims again, as in `AggregatorServer`."""
    detector, loop = FailureDetector(random.Random(0)), asyncio.get_running_loop()
    while True:
        follower = LogFollower(stores)
        await follower.catch_up()
        while not detector.should_claim(follower.tip, ADDRESS, loop.time()):
            await asyncio.sleep(POLL_SECONDS)
            await follower.catch_up()
        with contextlib.suppress(NotLeaderError):
            leader = await follower.claim(ADDRESS, failed_epoch=follower.tip.epoch)
            # Its clients' requests show it a successor's claim at once.
            while True:
                await leader.commit()
                await asyncio.sleep(POLL_SECONDS)


@pytest.mark.parametrize("request_delay_seconds", [0.02, 0.3, 1.0])
@on_virtual_clock
async def test_recovery_ends_beside_a_running_aggregator(request_delay_seconds):
    network = Network(1)
    async with create_log(network.connect()):
        pass
    aggregator = asyncio.create_task(run_aggregator(network.connect()))
    await asyncio.sleep(5)
    stores = network.connect()
    get_links(stores)[0].before_request = lambda operation, name: asyncio.sleep(request_delay_seconds)
    recovery = asyncio.create_task(fence_lost_epochs(stores, RecordList()))
    await asyncio.wait(
        [recovery, aggregator], timeout=RECOVERY_TIMEOUT_SECONDS, return_when=asyncio.FIRST_COMPLETED
    )
    if aggregator.done():
        aggregator.result()
    assert recovery.done(), f"the recovery has not ended after {RECOVERY_TIMEOUT_SECONDS} s"
    await recovery.result().close()
