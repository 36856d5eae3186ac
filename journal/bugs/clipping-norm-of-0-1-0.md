# A run of 0.1.0 gave short steps a weight near 0

This describes releases up to 0.4.0. [Stateless rules](../update-weights.md) have replaced the mechanism, and its tests.

Found by an independent tester (a model): after an upgrade, 49 of 72 updates of distilgpt2 weighed under 0.1, and perplexity was 305 against 78.

0.1.0 wrote `max_update_norm = 10` into every manifest, and clipped there. Later releases weight by the fifth power past it, and default to 1,000.
A manifest of format 1 is now read with at least that default. A run that 0.3.0 created with `init --after` has copied the 10, which cannot be told
from an operator's choice; the changelog says what to do.

Test: `test_update_that_the_old_release_would_clip_keeps_its_weight`.
