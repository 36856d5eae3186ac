import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest
from aiohttp import StreamReader

from splittune.errors import RefusalError
from splittune.protocol.messages import Message, encode_message
from splittune.shard.api.request_reader import (
    MAX_ADDRESS_REQUEST_COUNT,
    MAX_PHONE_REQUEST_COUNT,
    RequestReader,
    read_body,
)
from splittune.shard.store_client import MAX_PENDING_CALLS


def create_request(remote, is_complete=True):
    body = encode_message(Message())
    content = StreamReader(mock.Mock(), 2**16, loop=asyncio.get_running_loop())
    if is_complete:
        content.feed_data(body)
        content.feed_eof()
    return SimpleNamespace(remote=remote, content=content, content_length=len(body))


@pytest.mark.parametrize(
    ("is_anonymous", "limit"), [(True, MAX_ADDRESS_REQUEST_COUNT), (False, MAX_PHONE_REQUEST_COUNT)]
)
def test_one_client_cannot_fill_the_queue_of_the_store(is_anonymous, limit):
    reader = RequestReader()

    def receive_from(client):
        if is_anonymous:
            return reader.receive_anonymous_message(create_request(client), Message)
        return reader.receive_message(create_request("proxy"), client.encode(), Message)

    async def check_requests():
        async with contextlib.AsyncExitStack() as stack:
            for _ in range(limit):
                await stack.enter_async_context(receive_from("first"))
            with pytest.raises(RefusalError, match="requests in progress"):
                await stack.enter_async_context(receive_from("first"))
            await stack.enter_async_context(receive_from("second"))
        async with receive_from("first"):
            pass

    assert limit < MAX_PENDING_CALLS
    asyncio.run(check_requests())


def test_only_an_incomplete_body_has_a_timer():
    async def check_requests():
        with mock.patch.object(asyncio, "timeout", wraps=asyncio.timeout) as create_timeout:
            request = create_request("a")
            assert await read_body(request, request.content_length, 0.01) == encode_message(Message())
            create_timeout.assert_not_called()
        with pytest.raises(RefusalError, match="did not arrive in time"):
            await read_body(create_request("a", is_complete=False), request.content_length, 0.01)

    asyncio.run(check_requests())
