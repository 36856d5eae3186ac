"""Failures of a real S3 server."""

import contextlib

import pytest

from splittune.errors import StoreUnavailableError
from tests.faults.proxy import TcpProxy
from tests.objects.clients import StoreClient, retry_operation
from tests.store_servers import s3_server  # noqa: F401

# ruff: noqa: F811

pytestmark = pytest.mark.replicated_store


def test_partition_and_restart_are_outages_that_lose_nothing(s3_server):
    with (
        contextlib.closing(TcpProxy(s3_server.port)) as proxy,
        StoreClient(s3_server.create_url(proxy.port), timeout_seconds=0.5) as client,
    ):
        retry_operation(lambda: client.put_objects(["log/a"]))
        operations = [
            lambda: client.put_objects(["log/a"]),
            lambda: client.get_content("log/a"),
            lambda: client.list_names("log/"),
            lambda: client.delete_objects(["log/b"]),
        ]
        proxy.start_partition()
        for operation in operations:
            with pytest.raises(StoreUnavailableError, match="did not respond"):
                operation()
        s3_server.kill()
        proxy.heal_partition()
        for operation in operations:
            with pytest.raises(StoreUnavailableError):
                operation()
        s3_server.start()
        assert retry_operation(lambda: client.get_content("log/a")) == b"content"


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [("s3://ledger", "s3://absent", "NoSuchBucket"), ("_key=", "_key=0", "Signature")],
)
def test_error_names_a_wrong_bucket_or_key_and_hides_the_key(s3_server, old, new, cause):
    url = s3_server.create_url().replace(old, new)
    with StoreClient(url) as client:
        for operation in (lambda: client.list_names("log/"), lambda: client.put_objects(["log/a"])):
            with pytest.raises(StoreUnavailableError, match=cause) as caught:
                operation()
            assert url[-32:] not in str(caught.value)
