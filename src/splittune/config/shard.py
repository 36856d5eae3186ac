"""Settings of a shard."""

from dataclasses import dataclass

from splittune.config.validation import require_range


@dataclass(frozen=True, kw_only=True)
class ShardSettings:
    worker_count: int | None = None
    """Passes that run at once. Default: the usable cores over `compute.threads_per_step`, or 2 on a GPU."""
    pass_batch_count: int | None = None
    """One pass takes waiting steps up to the tokens of this many full batches. Default: 1, or 16 on a GPU."""
    gradient_part_count: int | None = None
    """Cores of one gradient pass. Default: those of any other pass."""
    max_in_flight_tokens_per_worker: int = 65_536
    """Limit on admitted tokens, most of which wait for their phones. It bounds the shard's memory."""
    reference_budget_bytes: int = 32 * 2**30
    """Disk space for references in a directory, for all shards that share it. A bucket has no limit."""
    reference_memory_bytes: int = 2**30
    """Memory for references that were recently used, or await their upload."""
    max_reference_age: int = 32
    """Visits of a batch after which its reference is refreshed at the latest. Jittered per batch."""
    keyframe_bytes_per_second: int = 256 * 10**6
    """Uplink budget for keyframes of the whole fleet, divided among the shards. Set it alike on all."""
    queued_phone_limit: int = 10_000
    """Phones of one run that train or wait on all shards. Others return within an hour. Set it alike."""
    download_bytes_per_second: int = 50 * 10**6
    """Rate at which one shard sends the phone package, shared equally among the downloads."""
    audit_fraction: float = 0.01
    """Share of the uplink that is spent on auditing the error bound."""
    turn_timeout_seconds: float = 30.0
    """Silence after which a phone loses its attempt, transfers excluded. A slow phone extends it."""
    stop_timeout_seconds: float = 4.0
    """Time after SIGTERM in which admitted steps may end. On spot machines, use most of their notice."""

    def __post_init__(self) -> None:
        require_range(
            self,
            "worker_count",
            "pass_batch_count",
            "gradient_part_count",
            "max_in_flight_tokens_per_worker",
            "max_reference_age",
            "queued_phone_limit",
            "keyframe_bytes_per_second",
            minimum=1,
        )
        require_range(self, "reference_budget_bytes", minimum=0)
        require_range(self, "reference_memory_bytes", minimum=2**26)
        require_range(self, "download_bytes_per_second", minimum=10**5)
        require_range(self, "audit_fraction", minimum=0, maximum=100)
        require_range(self, "turn_timeout_seconds", "stop_timeout_seconds", minimum=0.1)
