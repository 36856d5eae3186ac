import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import test_utils, web

from splittune.protocol import aggregation
from splittune.shard.aggregator_client import AggregatorClient, _AggregatorError
from splittune.store.records import AggregatorLease


def test_lease_without_tls_gets_no_request():
    async def respond(request):
        return web.Response()

    async def check_request():
        application = web.Application()
        application.router.add_post(aggregation.HEALTH_PATH, respond)
        client = AggregatorClient(SimpleNamespace(), b"key")
        async with test_utils.TestServer(application) as server, client.open_connections():
            url = f"http://127.0.0.1:{server.port}"
            client._replace_peers([AggregatorLease(url=url, certificate_digest=bytes(32), access_token="a")])
            with pytest.raises(_AggregatorError, match="https"):
                await client._send_request(client._peers[0], aggregation.HEALTH_PATH, b"")

    asyncio.run(check_request())
