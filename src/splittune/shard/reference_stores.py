"""Chooses the cache stores of a shard."""

import contextlib
import logging
import re
import shutil
import threading
from pathlib import Path

from splittune.config.store import StoreSettings
from splittune.objects.cache import CACHE_DIRECTORY_NAME, CacheStore
from splittune.objects.cache_directory import DirectoryCache
from splittune.objects.opening import open_cache_stores

_OWN_NAME_PATTERN = re.compile(r"[0-9a-f]{32}|deleted-[0-9a-f]{16}")

logger = logging.getLogger(__name__)


def open_reference_stores(
    settings: StoreSettings, state_directory: Path, budget_bytes: int, log_id: bytes
) -> list[CacheStore]:
    """Return the stores that all shards share. Without any, return one in `state_directory`."""
    stores, own_directory = open_cache_stores(settings, budget_bytes), state_directory / CACHE_DIRECTORY_NAME
    if not stores:
        logger.warning(
            "store.reference_url names no usable store, so references stay in %s and are lost with it",
            own_directory,
        )
        stores = [DirectoryCache(own_directory, budget_bytes)]
    is_used = isinstance(stores[0], DirectoryCache) and stores[0].path.resolve() == own_directory.resolve()
    arguments = (own_directory, log_id.hex() if is_used else "")
    threading.Thread(target=_delete_directories, args=arguments, daemon=True).start()
    return stores


def _delete_directories(parent: Path, kept_name: str) -> None:
    """No sweep reaches the references of another deployment, another store or an earlier release."""
    with contextlib.suppress(OSError):
        for path in list(parent.iterdir()):
            if _OWN_NAME_PATTERN.fullmatch(path.name) and path.name != kept_name:
                shutil.rmtree(path, ignore_errors=True)
