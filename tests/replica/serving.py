"""A member's server and a client of it on the test's own event loop."""

import asyncio
import contextlib

from splittune.config.replicated_store import MemberAddress
from splittune.objects.replica_client import create_replica_clients
from splittune.objects.replica_protocol import create_tls_context
from splittune.replica.listener import accept_forever, open_listener
from splittune.replica.server import RequestServer

PASSWORD = "password"
TIMEOUT_SECONDS = 180


@contextlib.asynccontextmanager
async def serve_routes(routes):
    """Yield the server and the client."""
    server = RequestServer("member", routes, create_tls_context(PASSWORD, is_server=True))
    with open_listener("127.0.0.1", 0) as listener:
        address = MemberAddress(host="127.0.0.1", port=listener.getsockname()[1])
        (client,) = create_replica_clients([address], PASSWORD, TIMEOUT_SECONDS)
        server.start_task(accept_forever(listener, server, None))
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                yield server, client
        finally:
            await client.close()
            await server.close()


async def wait_for_condition(condition):
    while not condition():
        await asyncio.sleep(0.01)
