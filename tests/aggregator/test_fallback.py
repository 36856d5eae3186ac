"""The metric on which shards scale, and the port that answers phones while no shard runs."""

from urllib.parse import urlsplit

import pytest

from splittune.aggregator import fallback
from splittune.aggregator.fallback import COUNTED_SECONDS, HINT_RANGE_SECONDS, FallbackService
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.deployment_state import DeploymentState, DeploymentSummary
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.phone.client.transport import Connection, Link
from splittune.run.keyring import Keyring
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.cluster_harness import start_harness
from tests.deploy.scraping import is_healthy, scrape_samples
from tests.end_to_end.manual_phone import ManualPhone, retry_refused
from tests.polling import wait_until


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with start_harness(tmp_path_factory.mktemp("run"), {"codec.name": "none"}) as harness:
        yield harness


def create_keyring(harness):
    return Keyring(harness.run.server_configuration, harness.run.ledger_access.log_id)


def test_only_distinct_phones_with_current_tokens_count(harness, monkeypatch):
    deployment, now = DeploymentState(DeploymentSummary()), 0.0
    service = FallbackService(create_keyring(harness), lambda: deployment, lambda: now)
    keyring, secret = create_keyring(harness), harness.run.bundle.enrolment_secret
    credential = keyring.signer.issue_credential(bytes(16))
    for token in ("", "wrong", bytes(32).hex(), credential, f"{credential}.proof", secret, secret):
        assert HINT_RANGE_SECONDS[0] <= service.defer_phone(token, "address") <= HINT_RANGE_SECONDS[1]
    assert service.count_phones() == 2

    now += COUNTED_SECONDS + 1
    deployment.summary.rotations = (Rotation(SecretKind.SIGNING_KEY, b"salt"),)
    service.defer_phone(credential, "address")
    assert service.count_phones() == 0
    keyring.apply_rotations(deployment.summary.rotations)
    monkeypatch.setattr(fallback, "MAX_COUNTED_PHONE_COUNT", 3)
    for index in range(5):
        service.defer_phone(keyring.signer.issue_credential(index.to_bytes(16)), "address")
    assert service.count_phones() == 3

    now += COUNTED_SECONDS + 1
    deployment.metadata["lease/a"] = b""
    assert service.defer_phone(secret, "address") <= 1
    assert service.count_phones() == 0


def test_demand_counts_a_shards_phone_and_one_that_arrives_without_shards(harness):
    with reserve_shard_urls(2) as (fallback_url, metrics_url):
        address = urlsplit(metrics_url).netloc
        options = [
            "--metrics",
            address,
            "--listen",
            "127.0.0.1",
            "--fallback-port",
            urlsplit(fallback_url).port,
        ]
        harness.stop_aggregator()
        harness.cluster.start_process("aggregator", ["aggregator", harness.run.path, *map(str, options)])

        def read_demand():
            return scrape_samples(address)["splittune_aggregator_demand_phones",][1]

        wait_until(lambda: is_healthy(address))
        assert read_demand() == 0
        with ManualPhone(harness) as phone:
            retry_refused(phone.run_step)
            wait_until(lambda: read_demand() == 1)
            harness.stop_shard(0)
            harness.wait_for_shards(0)
            assert read_demand() == 0

            phone.connection.close()
            phone.connection = Connection(fallback_url, harness.runtime.ssl_context, Link(), 30)
            with pytest.raises(RefusalError) as caught:
                phone.join()
        assert caught.value.code is RefusalCode.STORE_UNAVAILABLE
        assert caught.value.retry_after_seconds >= HINT_RANGE_SECONDS[0]
        assert read_demand() == 1
