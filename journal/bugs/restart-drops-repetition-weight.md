# A shard's restart gives a repetitive phone's next update its full weight

This describes releases up to 0.4.0. [Stateless rules](../update-weights.md) have replaced the mechanism, and its tests.

Suspected by one independent tester (a model), and shown by another. It is open.

A shard keeps each step's factor for repetitive text in memory until the step's phone update. After each of 16 restarts, one phone update had the
weight 1 instead of 0.049 or 0.010. With pythia-14m, perplexity was 79.8 to 80.2 without a restart, 79.0 to 79.7 with one, and 81.0 to 83.2 with three.
A restart also resets the share window, and the two effects were not separated. A move to another shard has the same code path.

No fix was attempted. The ledger stores only the product of a step's weights, so the factor needs a column of its own, and a read before each phone update.
`test_phone_update_has_the_repetition_weight_of_its_step` is expected to fail.
