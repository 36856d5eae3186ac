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
    log_id: bytes = b""
    """The ID of the log's first run. Default: `run_id`."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "log_id", self.log_id or self.run_id)

    def open_stores(self) -> StoreSet:
        return open_stores(self.store, self.log_id)

    def create_leader_client(self, watermark: Watermark, *, is_shard: bool = True) -> LeaderClient:
        transport = Transport(self.signing_key, watermark, is_shard=is_shard)
        return LeaderClient(transport, self.open_stores, self.store.timeout_seconds)
