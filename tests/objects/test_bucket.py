"""Failures of a real S3 server."""

import contextlib
import subprocess
import sys

import pytest

from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.objects.bucket import BucketStore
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


def test_variable_that_would_replace_the_urls_endpoint_is_refused(s3_server, monkeypatch):
    url = s3_server.create_url()
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{s3_server.port}")
    with StoreClient(url) as client:
        client.put_objects(["log/a"])
    with pytest.raises(ConfigurationError, match="AWS_ENDPOINT_URL_S3"):
        BucketStore(url.replace("127.0.0.1", "127.0.0.2"), 60)


@pytest.mark.parametrize("option", ["allow_http=true", "AWS_ALLOW_HTTP=true", "connect_timeout=100s", ""])
def test_options_and_variables_of_the_http_client_apply(s3_server, monkeypatch, option):
    endpoint, url = f"http://127.0.0.1:{s3_server.port}", f"{s3_server.create_url()}&{option}"
    if not option:
        url = url.replace(f"endpoint={endpoint}&", "")
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        monkeypatch.setenv("AWS_ALLOW_HTTP", "true")
    with StoreClient(url) as client:
        client.put_objects(["log/a"])
        assert client.list_names("log/") == ["log/a"]


def test_forked_child_of_a_process_that_has_used_a_bucket_names_the_fork(s3_server):
    program = """if True:
        import asyncio, os, sys
        from splittune.objects.bucket import BucketStore
        asyncio.run(BucketStore(sys.argv[1], 60).get_object("a"))
        os.wait() if os.fork() else asyncio.run(BucketStore(sys.argv[1], 1).get_object("a"))
    """
    result = subprocess.run([sys.executable, "-c", program, s3_server.create_url()], capture_output=True)
    assert b"after a fork" in result.stderr
