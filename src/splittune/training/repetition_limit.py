"""How many of one phone's copies of an unknown phrase a run trains on (journal/memorization.md)."""

from splittune.config.run import RunSettings
from splittune.training.progress import RunProgress, estimate_run_length

COPIES_PER_TOKEN_RATIO = 3
"""Times the tokens of an epoch for each adapter weight. With less text, the adapters memorize sooner."""
MAX_MULTIPLE_COPY_HIDDEN_SIZE = 768
"""The widest model from which no secret was decoded with 4 copies. At 2,048, some were."""


def compute_copy_limit(
    settings: RunSettings, progress: RunProgress, adapter_value_count: int, *, hidden_size: int
) -> int:
    if hidden_size > MAX_MULTIPLE_COPY_HIDDEN_SIZE:
        return 1
    epoch_token_count = estimate_run_length(settings.training, progress) / settings.training.epochs
    copy_count = int(COPIES_PER_TOKEN_RATIO * epoch_token_count / adapter_value_count)
    return max(min(copy_count, settings.samples.max_phrase_repetitions), 1)
