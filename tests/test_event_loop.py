import asyncio
import gc
import socket
import ssl

import pytest
from aiohttp import web

from splittune.event_loop import cancel_requests_at_shutdown, run_server_loop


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


def test_waiting_request_is_cancelled_before_aiohttp_starts_its_shutdown_timeout(caplog):
    events = []

    async def shut_down_during_request(listener):
        has_started = asyncio.Event()

        async def wait_forever(request):
            has_started.set()
            try:
                await asyncio.Future()
            finally:
                events.append("request ended")

        async def record_last_hook(application):
            events.append("last hook")

        application = web.Application()
        application.router.add_get("/", wait_forever)
        cancel_requests_at_shutdown(application, grace_seconds=0.01)
        application.on_shutdown.append(record_last_hook)
        runner = web.AppRunner(application)
        await runner.setup()
        await web.SockSite(runner, listener).start()
        _, writer = await asyncio.open_connection(*runner.addresses[0])
        writer.write(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
        await has_started.wait()
        await runner.cleanup()
        writer.close()

    run_server_loop(shut_down_during_request(socket.create_server(("127.0.0.1", 0))))
    assert (events, caplog.messages) == (["request ended", "last hook"], [])
