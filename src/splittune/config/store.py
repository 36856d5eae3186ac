"""Settings of the store that holds the ledger."""

from dataclasses import dataclass, field

from splittune.config.store_url import SQLITE_PREFIX as SQLITE_PREFIX
from splittune.config.store_url import get_store_kind, require_reference_url
from splittune.config.validation import require_range


@dataclass(frozen=True, kw_only=True)
class StoreSettings:
    url: str = field(default="file:store", repr=False)
    """`file:PATH`, `s3://BUCKET/PREFIX`, `postgresql://USER@HOSTS/DATABASE`, or that of `splittune store`."""
    reference_url: str = field(default="", repr=False)
    """Where shards share references: a bucket, `splittune store` or `file:/PATH`. Default: `url`."""
    declared_durable: bool = False
    """Skip the checks of PostgreSQL's durability, as for a server on replicated storage.

    They refuse `fsync = off`, and a remote or proxied server without a synchronous standby.
    """
    timeout_seconds: float = 5.0
    """Deadline of one request to the store or the leader. After it, the outcome is unknown."""
    lease_seconds: float = 5.0
    """A shard that has not renewed its lease for this long gets no phones, and no share of the limits."""
    write_budget_bytes_per_second: float = 200e6
    """Limit on the rate at which gradient sums are written. The aggregators share it equally."""

    def __post_init__(self) -> None:
        get_store_kind(self.url)
        if self.reference_url:
            require_reference_url(self.reference_url)
        require_range(self, "timeout_seconds", minimum=0.1, maximum=3600)
        # A shard admits steps for up to 4 s after its last renewal.
        require_range(self, "lease_seconds", minimum=5, maximum=3600)
        require_range(self, "write_budget_bytes_per_second", minimum=1e3)
