import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from splittune.errors import RefusalError
from splittune.protocol.messages import Message, encode_message
from splittune.shard.api.request_reader import (
    MAX_ADDRESS_REQUEST_COUNT,
    MAX_PHONE_REQUEST_COUNT,
    RequestReader,
)
from splittune.shard.store_client import MAX_PENDING_CALLS


def create_request(remote):
    body = encode_message(Message())
    content = asyncio.StreamReader()
    content.feed_data(body)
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
