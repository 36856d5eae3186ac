"""From a store's settings to a run's ledger. None of these functions connects."""

from collections.abc import Iterable

from splittune.commitlog import LogPosition, StoreSet
from splittune.config.store import StoreSettings
from splittune.ledger.client import Ledger
from splittune.ledger.connection import FindLeader, StandaloneConnection
from splittune.ledger.node import LedgerNode
from splittune.objects.opening import open_object_stores


def open_stores(settings: StoreSettings, run_id: bytes, *, create: bool = False) -> StoreSet:
    return StoreSet(open_object_stores(settings, create=create), f"{run_id.hex()}/")


def open_node(
    settings: StoreSettings,
    run_id: bytes,
    manifest: bytes | None = None,
    watermarks: Iterable[LogPosition] = (),
) -> LedgerNode:
    return LedgerNode(open_stores(settings, run_id), run_id, manifest, watermarks, settings.timeout_seconds)


def open_ledger(
    settings: StoreSettings,
    run_id: bytes,
    manifest: bytes | None = None,
    find_leader: FindLeader | None = None,
) -> Ledger:
    """Return a client that works with and without servers. Its reads never write to the store.

    Unless `find_leader` finds a server, a write fences the leader, which is safe but costs a failover.
    With `manifest`, methods raise ConfigurationError unless the run has that one.
    """
    return Ledger(StandaloneConnection(open_node(settings, run_id, manifest), find_leader), run_id)
