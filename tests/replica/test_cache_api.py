import asyncio
from types import SimpleNamespace

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from splittune.objects.cache_member import CACHE_PATH
from splittune.objects.replica_protocol import PATH_PREFIX
from splittune.replica import cache_api


def test_member_refuses_transfers_while_it_uses_over_half_a_core_but_still_deletes(tmp_path, monkeypatch):
    times = SimpleNamespace(wall=0.0, cpu=0.0)
    clock = SimpleNamespace(monotonic=lambda: times.wall, process_time=lambda: times.cpu)
    monkeypatch.setattr(cache_api, "time", clock)
    application, path = web.Application(), PATH_PREFIX + CACHE_PATH
    application.add_routes(cache_api.CacheApi(tmp_path).list_routes())

    async def send_requests():
        async with TestClient(TestServer(application, host="127.0.0.1")) as client:
            for core_fraction, expected_status in ((0.4, 200), (1.0, 503), (0.6, 503), (0.1, 200)):
                times.wall, times.cpu = times.wall + 10, times.cpu + 10 * core_fraction
                assert (await client.put(path + "objects/a/b", data=b"content")).status == expected_status
                assert (await client.get(path + "objects/a/b")).status == expected_status
                assert (await client.post(path + "deletions", data=b"\x91\xa3a/b")).status == 200

    asyncio.run(send_requests())
