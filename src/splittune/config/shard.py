"""Settings of a shard."""

from dataclasses import dataclass

from splittune.config.validation import require_range


@dataclass(frozen=True, kw_only=True)
class ShardSettings:
    worker_count: int | None = None
    """Steps that are computed at once. Default: the usable cores divided by `compute.threads_per_step`."""
    gradient_part_count: int | None = None
    """Processes of one gradient pass, for a model up to 1,024 wide. Default: the threads of a step."""
    max_in_flight_tokens_per_worker: int = 65_536
    """Limit on admitted tokens, most of which wait for their phones. It bounds the shard's memory."""
    graph_budget_bytes: int = 8 * 2**30
    """Memory for forward passes of the newest version that await their head gradient. Others rerun."""
    reference_budget_bytes: int = 32 * 2**30
    """Disk space for references."""
    max_reference_age: int = 32
    """Visits of a batch after which its reference is refreshed at the latest. Jittered per batch."""
    keyframe_bytes_per_second: int = 256 * 10**6
    """Uplink budget for keyframes of the whole fleet, divided among the shards. Set it alike on all."""
    download_bytes_per_second: int = 50 * 10**6
    """Rate at which one shard sends the phone package, shared equally among the downloads."""
    audit_fraction: float = 0.01
    """Share of the uplink that is spent on auditing the error bound."""
    turn_timeout_seconds: float = 30.0
    """Silence after which a phone loses its attempt, transfers excluded. A slow phone extends it."""

    def __post_init__(self) -> None:
        require_range(
            self,
            "worker_count",
            "gradient_part_count",
            "max_in_flight_tokens_per_worker",
            "max_reference_age",
            "keyframe_bytes_per_second",
            minimum=1,
        )
        require_range(self, "graph_budget_bytes", "reference_budget_bytes", minimum=0)
        require_range(self, "download_bytes_per_second", minimum=10**5)
        require_range(self, "audit_fraction", minimum=0, maximum=100)
        require_range(self, "turn_timeout_seconds", minimum=0.1)
