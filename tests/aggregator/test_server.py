"""Shards' committers and trackers against real aggregators in this process, over TLS."""

import asyncio
import contextlib
import dataclasses
import ssl
import threading
import time
import urllib.parse

import aiohttp
import msgspec
import numpy as np
import pytest

from splittune.aggregator import api
from splittune.aggregator.combiner import CommitCombiner
from splittune.aggregator.server import AggregatorAddress, AggregatorServer
from splittune.errors import LedgerRollbackError, StoreUnavailableError
from splittune.protocol import aggregation
from splittune.shard import run_tracker
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.api import listener
from splittune.shard.store_client import StoreClient
from splittune.store import schema
from splittune.store.ledger import Ledger
from splittune.store.records import ShardLease, Stream
from tests.ledger_fixtures import (
    OPTIMIZERS,
    RUN_ID,
    TRAINING,
    VALUE_COUNT,
    build_phone_update,
    build_receipt,
    build_submission,
    build_update,
    quantize,
    sqlite_ledger,  # noqa: F401
)
from tests.shard.test_run_tracker import wait_for_condition

# ruff: noqa: F811

SIGNING_KEY = b"signing key"
LEASE = ShardLease(shard_id="a", url="", load=0)


@contextlib.asynccontextmanager
async def start_aggregators(ledger, count=1, rounds_weights=False):
    """Yield a client that reaches all aggregators, and their leases."""
    stop = threading.Event()
    ledgers = [Ledger(ledger.settings, RUN_ID) for _ in range(count)]
    client = AggregatorClient(ledger, SIGNING_KEY, rounds_weights=rounds_weights)
    async with asyncio.TaskGroup() as group, client.open_connections():
        try:
            for own_ledger in ledgers:
                server = AggregatorServer(own_ledger, TRAINING, OPTIMIZERS, quantize, stop)
                group.create_task(server.serve(AggregatorAddress(), SIGNING_KEY))
            await wait_for_condition(lambda: len(ledger.renew_lease(LEASE).aggregators) == count)
            view = ledger.renew_lease(LEASE)
            client.follow_view(view, LEASE.shard_id)
            await wait_for_condition(lambda: len(client._list_available_peers()) == count)
            yield client, view.aggregators
        finally:
            stop.set()
    assert not ledger.renew_lease(LEASE).aggregators


def build_steps_submission(ledger, phone_indices):
    return build_submission(ledger.run_constants, "a", list(map(build_update, phone_indices)))


@pytest.mark.parametrize("rounds_weights", [False, True])
def test_aggregator_commits_a_sum_and_serves_only_descendants(sqlite_ledger, monkeypatch, rounds_weights):
    monkeypatch.setattr(schema, "LARGE_STREAM_VALUE_COUNT", VALUE_COUNT)
    held = sqlite_ledger.read_version(Stream.SHARD)

    async def receive_version():
        async with start_aggregators(sqlite_ledger, rounds_weights=rounds_weights) as (client, _):
            assert (
                await client.commit_submission(build_steps_submission(sqlite_ledger, range(3)))
                == [build_receipt()] * 3
            )
            assert client.counters["direct_commits_total"] == 0
            while (version := await client.wait_for_descendant(held)) is None:
                pass
            with pytest.raises(LedgerRollbackError):
                await client.wait_for_descendant(dataclasses.replace(held, digest=b"forked"))
            return version

    version = asyncio.run(receive_version())
    stored = sqlite_ledger.read_version(Stream.SHARD)
    assert (version.number, version.digest) == (1, stored.digest)
    np.testing.assert_allclose(version.weights, stored.weights, rtol=2**-8)
    assert np.array_equal(version.weights, stored.weights) != rounds_weights


def test_versions_of_both_streams_are_adopted_between_lease_renewals(sqlite_ledger, monkeypatch):
    for name in ("MIN_RENEWAL_SECONDS", "MAX_RENEWAL_SECONDS", "MAX_VIEW_AGE_SECONDS"):
        monkeypatch.setattr(run_tracker, name, 3600)

    async def follow_rounds():
        async with start_aggregators(sqlite_ledger) as (client, _):
            tracker = run_tracker.RunTracker(StoreClient(sqlite_ledger), client, lambda phone_id: None)
            task = asyncio.create_task(tracker.follow_ledger(lambda: LEASE))
            await wait_for_condition(lambda: tracker.has_view)
            async with asyncio.timeout(60):
                while not client.has_aggregator:
                    await tracker.refresh_view()
            updates = [*(build_update(0, index) for index in range(6)), build_phone_update(0, range(6))]
            await client.commit_submission(build_submission(sqlite_ledger.run_constants, "a", updates))
            await wait_for_condition(lambda: tracker.shard_version.number and tracker.phone_version.number)
            assert set(tracker.view.version_numbers.values()) == {0}
            task.cancel()

    asyncio.run(follow_rounds())


@pytest.mark.parametrize("aggregator_count", [1, 8])
def test_commit_interval_keeps_all_aggregators_within_the_write_budget(sqlite_ledger, aggregator_count):
    ledger = Ledger(dataclasses.replace(sqlite_ledger.settings, write_budget_bytes_per_second=1000), RUN_ID)
    combiner = CommitCombiner(ledger, lambda commit: None)
    combiner.aggregator_count = aggregator_count

    async def commit_twice():
        task = asyncio.create_task(combiner.run())
        for index in range(2):
            await combiner.commit_submission(build_steps_submission(ledger, [index]))
        task.cancel()

    start_time = time.monotonic()
    asyncio.run(commit_twice())
    assert time.monotonic() - start_time >= aggregator_count * 4 * VALUE_COUNT / 1000


@pytest.mark.parametrize("is_committed", [False, True])
def test_submission_to_a_stalled_aggregator_is_hedged_and_saved_once(
    sqlite_ledger, monkeypatch, is_committed
):
    may_continue = threading.Event()
    has_finished = threading.Event()
    stalls = iter([True])
    commit_submissions = Ledger.commit_submissions

    def stall_first_commit(ledger, submissions):
        if not next(stalls, False):
            return commit_submissions(ledger, submissions)
        commit = commit_submissions(ledger, submissions) if is_committed else None
        assert may_continue.wait(60)
        commit = commit or commit_submissions(ledger, submissions)
        has_finished.set()
        return commit

    async def commit_steps():
        async with start_aggregators(sqlite_ledger, 2) as (client, _):
            assert (
                await client.commit_submission(build_steps_submission(sqlite_ledger, range(2)))
                == [build_receipt()] * 2
            )
            assert client.counters == {"hedged_commits_total": 1, "direct_commits_total": 0}
            may_continue.set()
            await wait_for_condition(has_finished.is_set)

    monkeypatch.setattr(Ledger, "commit_submissions", stall_first_commit)
    asyncio.run(commit_steps())
    assert sqlite_ledger.read_status().update_count == 2


def test_unauthenticated_malformed_and_excess_submissions_are_refused(sqlite_ledger, monkeypatch):
    valid = build_steps_submission(sqlite_ledger, [0])
    truncated = msgspec.structs.replace(
        valid, shard_sum=msgspec.structs.replace(valid.shard_sum, gradient_sum=b"\4")
    )

    async def post_submission(lease, submission=valid, signing_key=SIGNING_KEY):
        async with (
            aiohttp.ClientSession() as session,
            session.post(
                lease.url + aggregation.COMMIT_PATH,
                data=aggregation.encode_message(submission),
                headers={"Authorization": aggregation.build_authorization(signing_key, lease)},
                ssl=aiohttp.Fingerprint(lease.certificate_digest),
            ) as response,
        ):
            return response.status

    async def post_submissions():
        async with start_aggregators(sqlite_ledger) as (_, (lease,)):
            assert await post_submission(lease, signing_key=b"another key") == 401
            assert await post_submission(dataclasses.replace(lease, access_token="another")) == 401
            with pytest.raises(aiohttp.ServerFingerprintMismatch):
                await post_submission(dataclasses.replace(lease, certificate_digest=bytes(32)))
            assert await post_submission(lease, truncated) == await post_submission(lease, "text") == 400
            with monkeypatch.context() as patch:
                patch.setattr(api, "MAX_PENDING_BYTES", 100)
                assert await post_submission(lease) == 429
            assert sqlite_ledger.read_status().update_count == 0
            assert await post_submission(lease) == 200

    asyncio.run(post_submissions())


@contextlib.asynccontextmanager
async def open_tls_connection(lease):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    url = urllib.parse.urlsplit(lease.url)
    reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=context)
    try:
        async with asyncio.timeout(60):
            yield reader, writer
    finally:
        writer.transport.abort()


@pytest.mark.parametrize(("header_bytes", "timeout_seconds"), [(10, 0.5), (8000, 3600)], ids=["old", "large"])
def test_connection_without_a_token_is_closed(sqlite_ledger, monkeypatch, header_bytes, timeout_seconds):
    async def send_unfinished_head():
        async with start_aggregators(sqlite_ledger) as (_, (lease,)):
            monkeypatch.setattr(listener, "UNAUTHENTICATED_TIMEOUT_SECONDS", timeout_seconds)
            async with open_tls_connection(lease) as (reader, writer):
                writer.write(b"POST / HTTP/1.1\r\nHeader: " + b"a" * header_bytes + b"\r\n")
                with contextlib.suppress(ConnectionError):
                    await reader.read()

    asyncio.run(send_unfinished_head())


def test_half_uploaded_submission_times_out(sqlite_ledger):
    ledger = Ledger(dataclasses.replace(sqlite_ledger.settings, timeout_seconds=5), RUN_ID)

    async def send_half_of_a_body():
        async with start_aggregators(ledger) as (_, (lease,)), open_tls_connection(lease) as (reader, writer):
            writer.write(
                f"POST {aggregation.COMMIT_PATH} HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n"
                f"Authorization: {aggregation.build_authorization(SIGNING_KEY, lease)}\r\n\r\na".encode()
            )
            assert b" 408 " in await reader.readline()

    asyncio.run(send_half_of_a_body())


@pytest.mark.parametrize("shard_count", [1, 8])
def test_direct_commits_keep_all_shards_within_the_write_budget(sqlite_ledger, shard_count):
    ledger = Ledger(dataclasses.replace(sqlite_ledger.settings, write_budget_bytes_per_second=1000), RUN_ID)
    client = AggregatorClient(ledger, SIGNING_KEY)
    views = [ledger.renew_lease(dataclasses.replace(LEASE, shard_id=str(n))) for n in range(shard_count)]
    client.follow_view(views[-1], "0")

    async def commit_twice():
        for index in range(2):
            await client.commit_submission(build_steps_submission(ledger, [index]))

    start_time = time.monotonic()
    asyncio.run(commit_twice())
    assert time.monotonic() - start_time >= shard_count * 4 * VALUE_COUNT / 1000
    assert client.counters["direct_commits_total"] == 2


def test_first_direct_commit_does_not_wait_for_the_write_budget(sqlite_ledger):
    client = AggregatorClient(sqlite_ledger, SIGNING_KEY)
    view = sqlite_ledger.renew_lease(LEASE)
    client.follow_view(dataclasses.replace(view, shards=view.shards * 10**6), LEASE.shard_id)
    submission = build_steps_submission(sqlite_ledger, [0])
    assert asyncio.run(client.commit_submission(submission)) == [build_receipt()]


@pytest.mark.parametrize("is_silent", [False, True])
def test_shard_commits_directly_while_a_healthy_aggregator_cannot(sqlite_ledger, monkeypatch, is_silent):
    ledger = Ledger(dataclasses.replace(sqlite_ledger.settings, timeout_seconds=3), RUN_ID)

    async def fail_commit(combiner, submission):
        await asyncio.sleep(3600 * is_silent)
        raise StoreUnavailableError("no reply")

    async def commit_step():
        async with start_aggregators(ledger) as (client, _), asyncio.timeout(60):
            while True:
                with contextlib.suppress(StoreUnavailableError):
                    return await client.commit_submission(build_steps_submission(ledger, [0]))

    monkeypatch.setattr(CommitCombiner, "commit_submission", fail_commit)
    assert asyncio.run(commit_step()) == [build_receipt()]


def test_aggregators_and_direct_commits_share_the_write_budget(sqlite_ledger, monkeypatch):
    """With a frozen clock, each writer's delay after a commit is the interval between its commits."""
    ledger = Ledger(dataclasses.replace(sqlite_ledger.settings, write_budget_bytes_per_second=1000), RUN_ID)
    combiner = CommitCombiner(ledger, lambda commit: None)
    client = AggregatorClient(ledger, SIGNING_KEY)
    client.follow_view(ledger.renew_lease(LEASE), LEASE.shard_id)
    delays, frozen_time = [], time.monotonic()

    async def record_delay(seconds):
        delays.append(seconds)

    async def commit_steps():
        task = asyncio.create_task(combiner.run())
        for index, writer in enumerate([combiner, client, client]):
            await writer.commit_submission(build_steps_submission(ledger, [index]))
        task.cancel()

    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "sleep", record_delay)
        patch.setattr(time, "monotonic", lambda: frozen_time)
        asyncio.run(commit_steps())
    assert sum(4 * VALUE_COUNT / seconds for seconds in delays if seconds) <= 1001
