"""What a process needs to reach a run's log and its aggregators."""

from dataclasses import dataclass, field

from splittune.commitlog import StoreSet
from splittune.config.store import StoreSettings
from splittune.ledger.opening import open_stores
from splittune.rpc.leader import LeaderClient
from splittune.rpc.transport import Transport
from splittune.rpc.watermark import Watermark


@dataclass(frozen=True)
class RunAccess:
    store: StoreSettings
    run_id: bytes
    manifest: bytes
    signing_key: bytes = field(repr=False)

    def open_stores(self) -> StoreSet:
        return open_stores(self.store, self.run_id)

    def create_leader_client(self, watermark: Watermark) -> LeaderClient:
        transport = Transport(self.signing_key, watermark)
        return LeaderClient(transport, self.open_stores, self.store.timeout_seconds)
