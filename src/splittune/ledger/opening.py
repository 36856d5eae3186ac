"""From a store's settings to a run's ledger. None of these functions connects."""

from collections.abc import Iterable

from splittune.commitlog import LogPosition, StoreSet
from splittune.config.store import StoreSettings
from splittune.ledger.client import Ledger
from splittune.ledger.connection import StandaloneConnection
from splittune.ledger.node import LedgerNode
from splittune.objects.opening import open_object_stores


def open_stores(
    settings: StoreSettings, log_id: bytes, *, create: bool = False, is_command: bool = False
) -> StoreSet:
    stores = open_object_stores(settings, create=create, is_command=is_command)
    return StoreSet(stores, f"{log_id.hex()}/", may_await_all=is_command)


def open_node(
    settings: StoreSettings,
    run_id: bytes,
    manifest: bytes | None = None,
    watermarks: Iterable[LogPosition] = (),
    log_id: bytes = b"",
    *,
    is_command: bool = False,
) -> LedgerNode:
    """A log's ID is that of its first run, which is the default."""
    stores = open_stores(settings, log_id or run_id, is_command=is_command)
    return LedgerNode(stores, run_id, manifest, watermarks, settings.timeout_seconds)


def open_ledger(
    settings: StoreSettings, run_id: bytes, manifest: bytes | None = None, log_id: bytes = b""
) -> Ledger:
    """Return a client that uses no server. Its reads never write to the store.

    A write fences the leader, which is safe but costs a failover.
    With `manifest`, methods raise ConfigurationError unless the run has that one.
    """
    return Ledger(
        StandaloneConnection(open_node(settings, run_id, manifest, log_id=log_id, is_command=True)), run_id
    )
