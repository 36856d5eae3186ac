"""Which model is trained, and how one process computes it."""

import re
import typing
from dataclasses import dataclass
from typing import Literal

from splittune.config.validation import require_range
from splittune.errors import ConfigurationError

Precision = Literal["auto", "float32", "bfloat16", "int8"]


@dataclass(frozen=True, kw_only=True)
class ModelSettings:
    """Part of a run's identity."""

    name: str = "distilbert/distilgpt2"
    """Hugging Face Hub name, or directory, of a checkpoint."""
    revision: str | None = None
    """Branch, tag or commit on the Hub. Default: `main`. The run and its exports pin the resulting commit."""
    cut_block: int = 2
    """Number of transformer blocks that run on the phone."""
    lora_rank: int = 8
    """Rank of every LoRA adapter."""
    lora_alpha: float = 16.0
    """An adapter's output is scaled by `lora_alpha / lora_rank`."""
    lora_targets: str | tuple[str, ...] = "default"
    """Modules with adapters: `default` (as in PEFT), `all-linear`, or names such as `q_proj,o_proj`."""

    def __post_init__(self) -> None:
        if not self.name:
            raise ConfigurationError("name is empty; it must be a Hugging Face Hub model name or a directory")
        require_range(self, "cut_block", minimum=1)
        require_range(self, "lora_rank", minimum=1, maximum=256)
        require_range(self, "lora_alpha", minimum=1e-3)


@dataclass(frozen=True, kw_only=True)
class ComputeSettings:
    """Local to a process, and not part of a run's identity."""

    device: str = "cpu"
    """`cpu`, `cuda` or `cuda:INDEX`. Phones always use the CPU."""
    precision: Precision = "auto"
    """Type of the matrix products. `auto` is bfloat16 where the device supports it natively, else float32.

    On a CPU shard, `auto` is `int8`, which adds 8-bit products on x86 and samples the head's gradient. On a
    phone, every value but `float32` selects integer products with AVX-512 VNNI or Arm's dot product.
    """
    threads_per_step: int | None = None
    """Threads of one step's matrix products. More lower the latency, and the throughput per core.

    Default: 1. A shard and `simulate` use more where the limit on steps in flight would leave cores idle.
    """

    def __post_init__(self) -> None:
        require_range(self, "threads_per_step", minimum=1)
        if not re.fullmatch(r"cpu|cuda(:(0|[1-9][0-9]?))?", self.device):
            raise ConfigurationError(
                f"device is {self.device!r}; it must be cpu, cuda, or one of cuda:0 to cuda:99"
            )
        if self.precision not in typing.get_args(Precision):
            raise ConfigurationError(
                f"precision is {self.precision!r}; it must be auto, float32, bfloat16 or int8"
            )
