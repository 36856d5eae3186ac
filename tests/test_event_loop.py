import asyncio
import gc
import socket
import ssl

import pytest

from splittune.event_loop import run_server_loop


@pytest.fixture(autouse=True)
def collect_garbage():
    """An abandoned task of an earlier test logs an error whenever it is collected."""
    gc.collect()


def test_only_a_tls_write_to_a_closed_socket_is_not_logged(caplog):
    async def report_errors():
        loop = asyncio.get_running_loop()
        own, peer = socket.socketpair()
        transport, _ = await loop.create_unix_connection(asyncio.Protocol, sock=own)
        peer.close()
        transport.abort()
        await asyncio.sleep(0.01)
        with pytest.raises(RuntimeError) as closed:
            transport.write(b"data")
        for message, error in [
            ("Fatal error on SSL protocol", closed.value),
            ("Fatal error on SSL protocol", RuntimeError("another cause")),
            ("Exception in callback", closed.value),
        ]:
            loop.call_exception_handler({"message": message, "exception": error})

    run_server_loop(report_errors())
    assert caplog.messages == ["Fatal error on SSL protocol", "Exception in callback"]
    assert "another cause" in caplog.text


def test_cancelled_connection_logs_no_traceback_but_other_abandoned_errors_do(caplog):
    async def cancel_connections(listener):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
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
        run_server_loop(cancel_connections(listener))
    assert [str(record.exc_info[1]) for record in caplog.records] == ["unrelated"]
