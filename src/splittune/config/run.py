"""Settings that determine a run's result. They are fixed when the run is created."""

from dataclasses import dataclass, field

from splittune.config.codec import CodecSettings
from splittune.config.data import SampleSettings
from splittune.config.evaluation import EvaluationSettings
from splittune.config.model import ModelSettings
from splittune.config.package import PackageSettings
from splittune.config.training import TrainingSettings
from splittune.config.validation import require_range


@dataclass(frozen=True, kw_only=True)
class RunSettings:
    seed: int = 0
    """Seeds the initial adapters, and the batch order and links of simulated phones."""
    model: ModelSettings = field(default_factory=ModelSettings)
    samples: SampleSettings = field(default_factory=SampleSettings)
    codec: CodecSettings = field(default_factory=CodecSettings)
    package: PackageSettings = field(default_factory=PackageSettings)
    training: TrainingSettings = field(default_factory=TrainingSettings)
    evaluation: EvaluationSettings = field(default_factory=EvaluationSettings)

    def __post_init__(self) -> None:
        require_range(self, "seed", minimum=0, maximum=2**32 - 1)

    @property
    def evaluation_token_count(self) -> int:
        """Tokens that an evaluating phone sends at most."""
        return min(self.evaluation.batch_token_count, self.samples.max_batch_token_count)

    @property
    def max_evaluation_token_count(self) -> int:
        """The shard's limit on an evaluation's batch. The protocol lets a client send one whole sample."""
        token_count = max(self.evaluation.batch_token_count, self.samples.max_sample_tokens)
        return min(token_count, self.samples.max_batch_token_count)

    @property
    def quantizes_weights(self) -> bool:
        """If false, the package's weights have 16 bits."""
        return self.codec.name != "none" if self.package.quantize is None else self.package.quantize
