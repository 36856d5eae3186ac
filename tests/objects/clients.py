"""A blocking client of one object store."""

import asyncio
import contextlib

from splittune.config.store import StoreSettings
from splittune.errors import StoreUnavailableError
from splittune.objects.interface import get_content, is_intact, seal_object
from splittune.objects.opening import open_object_stores
from tests.polling import wait_until


class StoreClient(contextlib.ExitStack):
    def __init__(self, url, index=0, *, create=True, is_command=False, timeout_seconds=60, **settings):
        super().__init__()
        self.run = self.enter_context(asyncio.Runner()).run
        settings = StoreSettings(url=url, timeout_seconds=timeout_seconds, **settings)
        self.store = open_object_stores(settings, create=create, is_command=is_command)[index]
        self.callback(lambda: self.run(self.store.close()))

    def put_objects(self, names, content=b"content"):
        async def put_batch(batch):
            await asyncio.gather(*(self.store.put_object(name, seal_object(name, content)) for name in batch))

        for start in range(0, len(names), 32):
            self.run(put_batch(names[start : start + 32]))

    def get_content(self, name):
        sealed = self.run(self.store.get_object(name))
        assert sealed is None or is_intact(name, sealed)
        return sealed and bytes(get_content(sealed))

    def get_listing(self, prefix="", start_after=""):
        return self.run(self.store.list_objects(prefix, start_after))

    def list_names(self, prefix="", start_after=""):
        return self.get_listing(prefix, start_after).names

    def delete_objects(self, names, required_name=""):
        self.run(self.store.delete_objects(names, required_name))


def format_entry_names(indices, epoch=1, prefix="log/"):
    return [f"{prefix}{epoch:010}-abcd-{index:012}.entry" for index in indices]


def retry_operation(operation):
    def attempt_operation():
        with contextlib.suppress(StoreUnavailableError):
            return [operation()]

    return wait_until(attempt_operation)[0]
