import asyncio
import contextlib

import pytest
from aiohttp import ClientPayloadError, ClientSession, TCPConnector, test_utils, web

from splittune.codec.weights.package_files import write_package_files
from splittune.shard.api import package_files
from splittune.shard.api.package_files import FILE_ROUTE, PackageFileService

CONTENT = bytes(range(256)) * 1000


@contextlib.asynccontextmanager
async def serve_file(directory, content):
    """Yield a client, the file's URL path and the service."""
    files = write_package_files({"file": content}, directory)
    service = PackageFileService(lambda: [files], 1e10, lambda request: None)
    application = web.Application()
    application.router.add_get(FILE_ROUTE, service.serve_file)
    async with test_utils.TestClient(test_utils.TestServer(application)) as client:
        yield client, f"/files/{files.entries['file'].digest}", service


@pytest.mark.parametrize(
    ("byte_range", "expected_status", "expected_slice"),
    [
        (None, 200, slice(None)),
        ("bytes=7-200000", 206, slice(7, 200_001)),
        ("bytes=131072-", 206, slice(131_072, None)),
        ("bytes=-5", 206, slice(-5, None)),
        ("bytes=256000-", 416, None),
        ("bytes=9-3", 416, None),
    ],
)
def test_ranges(tmp_path, byte_range, expected_status, expected_slice):
    async def check_reply():
        async with serve_file(tmp_path, CONTENT) as (client, path, _):
            response = await client.get(path, headers={"Range": byte_range} if byte_range else {})
            assert response.status == expected_status
            assert expected_slice is None or await response.read() == CONTENT[expected_slice]

    asyncio.run(check_reply())


def test_file_outside_the_manifest_is_not_served(tmp_path):
    async def check_reply():
        async with serve_file(tmp_path, CONTENT) as (client, _, _):
            (tmp_path / "notes").write_text("private")
            assert (await client.get("/files/notes")).status == 404

    asyncio.run(check_reply())


def test_excess_download_gets_a_hint_until_another_one_ends(tmp_path, monkeypatch):
    monkeypatch.setattr(package_files, "MAX_DOWNLOAD_COUNT", 1)
    content = bytes(64 << 20)

    async def check_replies():
        async with serve_file(tmp_path, content) as (client, path, service):
            stalled = await client.get(path)
            refused = await client.get(path)
            assert (stalled.status, refused.status) == (200, 503)
            assert int(refused.headers["Retry-After"]) > 0
            stalled.close()
            while service.collect_metrics()["package_downloads"]:
                await asyncio.sleep(0.01)
            assert service.collect_metrics()["package_sent_bytes_total"] < len(content)
            assert await (await client.get(path)).read() == content

    asyncio.run(check_replies())


def test_client_that_reads_nothing_is_disconnected(tmp_path, monkeypatch):
    monkeypatch.setattr(package_files, "STALL_TIMEOUT_SECONDS", 0.2)

    async def check_reply():
        async with serve_file(tmp_path, bytes(64 << 20)) as (client, path, service):
            response = await client.get(path)
            while service.collect_metrics()["package_downloads"]:
                await asyncio.sleep(0.01)
            with pytest.raises(ClientPayloadError):
                await response.read()

    asyncio.run(check_reply())


def test_one_address_cannot_hold_all_download_slots(tmp_path, monkeypatch):
    monkeypatch.setattr(package_files, "MAX_DOWNLOAD_COUNT", 2)
    content = bytes(64 << 20)

    async def check_replies():
        async with (
            serve_file(tmp_path, content) as (client, path, _),
            ClientSession(connector=TCPConnector(local_addr=("127.0.0.2", 0))) as other,
        ):
            stalled = [await client.get(path) for _ in range(3)]
            assert [response.status for response in stalled] == [200, 200, 503]
            response = await other.get(client.make_url(path))
            assert response.status == 200 and (await client.get(path)).status == 503
            assert await response.read() == content

    asyncio.run(check_replies())
