"""`store_contact`, which `/health` reports too."""

from splittune.config.store_url import get_store_directory
from splittune.errors import RefusalCode
from splittune.ledger.records import Stream
from splittune.run.credentials import Signer
from tests.cluster_harness import start_harness
from tests.end_to_end.manual_phone import ManualPhone, assert_refused, retry_refused
from tests.polling import wait_until


def read_latest_metrics(harness):
    """Return a sample that was taken after this call."""
    count = len(harness.read_metrics(0))
    wait_until(lambda: len(harness.read_metrics(0)) > count + 1)
    return harness.read_metrics(0)[-1]


def test_shard_that_halted_its_run_is_in_contact_with_the_store(tmp_path):
    with (
        start_harness(tmp_path, {"codec.name": "none"}, has_aggregator=False) as harness,
        ManualPhone(harness) as phone,
    ):
        signer = Signer(harness.run.server_configuration.signing_key, harness.run.bundle.run_id)
        receipt = signer.sign_receipt(Stream.SHARD, phone.phone_id, 0, bytes(8))
        assert_refused(RefusalCode.LEDGER_ROLLBACK, phone.join, last_receipt=receipt)
        harness.wait_for_metric(0, "run_halted")
        wait_until(lambda: read_latest_metrics(harness)["store_contact"])


def test_shard_whose_commits_fail_is_unhealthy_while_it_renews_its_lease(tmp_path):
    with (
        start_harness(tmp_path, {"codec.name": "none"}, has_aggregator=False) as harness,
        ManualPhone(harness) as phone,
    ):
        harness.wait_for_metric(0, "store_contact")
        # With a file in place of their directory, no sum can be stored.
        blob_path = (
            get_store_directory(harness.run.ledger_access.store.url) / harness.ledger.run_id.hex() / "blobs"
        )
        blob_path.rename(tmp_path / "blobs")
        blob_path.touch()

        def is_unhealthy_after_step():
            assert_refused(RefusalCode.STORE_UNAVAILABLE, phone.run_step)
            return not read_latest_metrics(harness)["store_contact"]

        wait_until(is_unhealthy_after_step, timeout_seconds=60)
        blob_path.unlink()
        (tmp_path / "blobs").rename(blob_path)
        retry_refused(phone.run_step)
        wait_until(lambda: read_latest_metrics(harness)["store_contact"])
