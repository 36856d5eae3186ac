"""How many of one phone's copies of an unknown phrase a run trains on (journal/memorization.md)."""

from splittune.config.run import RunSettings
from splittune.training.progress import RunProgress, estimate_effective_run_length

COPIES_PER_TOKEN_RATIO = 3
"""Times the tokens of an epoch for each adapter weight. With less text, the adapters memorize sooner."""


def compute_copy_limit(settings: RunSettings, progress: RunProgress, adapter_value_count: int) -> int:
    epoch_token_count = estimate_effective_run_length(settings.training, progress) / settings.training.epochs
    copy_count = int(COPIES_PER_TOKEN_RATIO * epoch_token_count / adapter_value_count)
    return max(min(copy_count, settings.samples.max_phrase_repetitions), 1)
