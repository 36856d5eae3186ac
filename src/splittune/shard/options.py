"""What distinguishes one shard from the others of its deployment."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from splittune.config.model import ComputeSettings
from splittune.config.shard import ShardSettings
from splittune.processes import count_usable_cores
from splittune.protocol.messages import StepStage

GPU_WORKER_COUNT = 2
"""One pass copies its tensors while the other computes."""
GPU_PASS_BATCH_COUNT = 16


@dataclass(frozen=True, kw_only=True)
class ShardOptions:
    url: str
    """Where phones reach this shard."""
    directory: Path
    shard_id: str | None = None
    """Stays the same across restarts, so that phones return to this shard. Default: from `url`."""
    listen_host: str | None = None
    """Default: all IPv4 and IPv6 addresses."""
    listen_port: int | None = None
    """Default: the port of `url`."""
    monitoring_address: tuple[str, int] | None = None
    model_name: str | None = None
    settings: ShardSettings = field(default_factory=ShardSettings)
    compute: ComputeSettings = field(default_factory=ComputeSettings)
    observe_stage: Callable[[StepStage], None] = lambda stage: None

    @property
    def resolved_shard_id(self) -> str:
        return self.shard_id or hashlib.sha256(self.url.encode()).hexdigest()[:8]

    @property
    def thread_count(self) -> int:
        """Of each worker."""
        return self.compute.threads_per_step or 1

    @property
    def worker_count(self) -> int:
        cpu_worker_count = max(1, count_usable_cores() // self.thread_count)
        return self.settings.worker_count or (GPU_WORKER_COUNT if self.uses_gpu else cpu_worker_count)

    @property
    def uses_gpu(self) -> bool:
        return self.compute.device != "cpu"

    @property
    def pass_batch_count(self) -> int:
        return self.settings.pass_batch_count or (GPU_PASS_BATCH_COUNT if self.uses_gpu else 1)

    @property
    def divides_passes(self) -> bool:
        """Whether the shard selects the cores of each pass."""
        return not (self.uses_gpu or self.compute.threads_per_step or self.settings.gradient_part_count)

    @property
    def gradient_core_count(self) -> int:
        return self.settings.gradient_part_count or self.thread_count

    @property
    def uses_child_processes(self) -> bool:
        """On one core they would add only copies and context switches (journal/narrow-passes.md)."""
        return count_usable_cores() > 1

    @property
    def shares_core(self) -> bool:
        """Whether the passes compute on the core of the event loop."""
        return not (self.uses_child_processes or self.uses_gpu)

    @property
    def pass_process_count(self) -> int:
        core_count = self.worker_count * max(self.thread_count, self.gradient_core_count)
        return min(core_count, count_usable_cores()) if self.uses_child_processes and not self.uses_gpu else 0

    @property
    def coder_process_count(self) -> int:
        """On a CPU, coding takes less time than the passes do."""
        core_count = count_usable_cores() if self.uses_child_processes else 0
        return min(
            self.worker_count * self.pass_batch_count, core_count if self.uses_gpu else (core_count + 1) // 2
        )
