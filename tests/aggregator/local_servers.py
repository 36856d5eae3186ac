"""Aggregators and a shard's clients in the test's event loop, over TLS."""

import asyncio
import contextlib
import dataclasses

from splittune.aggregator.process import bind_committers
from splittune.aggregator.server import AggregatorAddress, AggregatorServer
from splittune.ledger.records import ShardLease
from splittune.protocol import aggregation
from splittune.protocol.aggregation import RunReport, ShardReport
from splittune.rpc.access import RunAccess
from splittune.rpc.watermark import Watermark
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.store_client import StoreClient
from tests.ledger.fixtures import OPTIMIZERS, RUN_ID, TRAINING, build_settings, open_new_run, quantize

SIGNING_KEY = b"signing key"
LEASE = ShardLease(shard_id="a", url="", load=0)


async def wait_for_condition(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


def create_access(directory, **store_values):
    """Create a small run with enrolled phones."""
    settings = dataclasses.replace(build_settings(directory), **store_values)
    open_new_run(settings).close()
    return RunAccess(settings, RUN_ID, b"manifest", SIGNING_KEY)


class LocalServers(contextlib.AsyncExitStack):
    def __init__(self, access, watermark=None, *, rounds_weights=False):
        super().__init__()
        self.access = access
        self.tasks = {}
        """By server."""
        self.leader = access.create_leader_client(watermark or Watermark())
        self.store = StoreClient(self.leader, access.run_id)
        self.aggregators = AggregatorClient(
            self.leader.transport, access.store.timeout_seconds, rounds_weights=rounds_weights
        )
        self.push_async_callback(self.stop_all_aggregators)
        self.push_async_callback(self.leader.close)

    def launch_aggregator(self, optimizers=OPTIMIZERS, load_run=None, watermark=None):
        load_run = load_run or (lambda header: bind_committers(TRAINING, optimizers, quantize))
        server = AggregatorServer(self.access, watermark or Watermark(), load_run)
        self.tasks[server] = asyncio.create_task(server.serve(AggregatorAddress()))
        return server

    async def start_aggregators(self, count=1, optimizers=OPTIMIZERS, load_run=None):
        """Return the contacts of all aggregators, the leader's first, once these have joined."""
        for _ in range(count):
            self.launch_aggregator(optimizers, load_run)
        while True:
            membership = (await self.leader.call_method(aggregation.RENEW_SHARD, None, 60)).membership
            if len(membership.aggregators) >= len(self.tasks):
                self.leader.aggregators = membership.aggregators
                self.aggregators.follow_membership(membership, LEASE.shard_id)
                return membership.aggregators
            await asyncio.sleep(0.05)

    def get_leader(self):
        (server,) = [server for server in self.tasks if server.leadership]
        return server

    async def stop_aggregator(self, server):
        task = self.tasks.pop(server)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    async def stop_all_aggregators(self):
        for server in list(self.tasks):
            await self.stop_aggregator(server)

    async def renew_lease(self, lease=LEASE, lease_number=0, sequence_number=0, process_id=b"", **run_fields):
        report = ShardReport(
            shard_id=lease.shard_id,
            process_id=process_id,
            url=lease.url,
            lease_number=lease_number,
            sequence_number=sequence_number,
            runs={RUN_ID: RunReport(**run_fields)},
        )
        return await self.leader.call_method(aggregation.RENEW_SHARD, report)


def run_with_servers(access, scenario, count=1, optimizers=OPTIMIZERS, **options):
    """Return `await scenario(servers)`, with `count` aggregators."""

    async def run_scenario():
        async with LocalServers(access, **options) as servers:
            if count:
                await servers.start_aggregators(count, optimizers)
            return await scenario(servers)

    return asyncio.run(run_scenario())
