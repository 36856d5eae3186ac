import asyncio
import socket

import pytest

from splittune.event_loop import run_server_loop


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
