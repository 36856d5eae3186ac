import asyncio
import gc
import socket
import ssl

import uvloop

from splittune.shard.aggregator_client import AggregatorClient


def test_cancelled_connection_logs_no_traceback_but_other_abandoned_errors_do(caplog):
    async def cancel_connections(listener):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        async with AggregatorClient(None, b"key").open_connections():
            for iteration_count in range(1, 8):
                connection = socket.create_connection(listener.getsockname())
                peer, _ = listener.accept()
                peer.shutdown(socket.SHUT_WR)
                task = asyncio.create_task(
                    asyncio.open_connection(sock=connection, ssl=context, server_hostname="a")
                )
                for _ in range(iteration_count):
                    await asyncio.sleep(0)
                task.cancel()
                await asyncio.sleep(0.01)
                await asyncio.gather(task, return_exceptions=True)
                peer.close()
            asyncio.Future().set_exception(ConnectionResetError("unrelated"))
            gc.collect()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(cancel_connections(listener))
    assert [str(record.exc_info[1]) for record in caplog.records] == ["unrelated"]
