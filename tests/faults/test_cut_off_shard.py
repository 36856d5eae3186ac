"""The time until a shard that reaches neither the aggregators nor the store refuses each kind of request."""

import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from splittune.errors import RefusalCode
from splittune.phone.client.transport import create_client_context
from splittune.protocol.messages import LeaveReason, Message
from splittune.shard.deployment_tracker import MAX_VIEW_AGE_SECONDS
from tests.end_to_end.manual_phone import ManualPhone, assert_refused, build_offer, retry_refused
from tests.faults.cluster import FaultCluster
from tests.faults.test_store_faults import list_ledger_proxies
from tests.store_servers import replicas  # noqa: F401

MAX_REFUSAL_SECONDS = 2 * MAX_VIEW_AGE_SECONDS


def admit_step_with_unknown_reference(phone):
    """The shard asks each of the three members for the reference."""
    phone.admit(build_offer(epoch_index=1, reference_version=1, reference_digest=bytes(8)))


def leave_with_deleted_batch(phone):
    """The shard waits twice for the deletion, and then for the ledger."""
    phone.leave(LeaveReason.FINISHED, dropped_batch_ids=(bytes(16),))


def test_shard_refuses_every_request_once_its_view_expires(tmp_path, replicas):  # noqa: F811
    requests = [admit_step_with_unknown_reference, leave_with_deleted_batch, ManualPhone.join]
    values = {"store.timeout_seconds": 60}
    with FaultCluster(tmp_path, values, shard_count=1, aggregator_count=1, store=replicas) as cluster:
        bundle = cluster.run.bundle
        runtime = SimpleNamespace(ssl_context=create_client_context(bundle.authority_pem))
        harness = SimpleNamespace(run=cluster.run, shard_urls=bundle.shard_urls, runtime=runtime)
        cluster.wait_for_leader()
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        phones = [cluster.enter_context(ManualPhone(harness)) for _ in requests]
        retry_refused(lambda: phones[0].send_request("check", Message(), Message))
        for proxy in list_ledger_proxies(cluster, "shard-0"):
            proxy.start_partition()
        partition_time = time.monotonic()

        def measure_refusal_seconds(send_request, phone):
            assert_refused(RefusalCode.STORE_UNAVAILABLE, send_request, phone)
            return time.monotonic() - partition_time

        with ThreadPoolExecutor(len(requests)) as executor:
            refusal_seconds = list(executor.map(measure_refusal_seconds, requests, phones))
        assert max(refusal_seconds) <= MAX_REFUSAL_SECONDS, refusal_seconds
        assert_refused(RefusalCode.STORE_UNAVAILABLE, phones[0].send_request, "check", Message(), Message)
