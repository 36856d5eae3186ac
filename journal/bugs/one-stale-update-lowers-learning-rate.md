# One very old update lowered a round's learning rate

**Found by** an independent tester (a model) as a lead, and reproduced in a test. A phone update names its own version, which may be 0.

**Cause.** The rate falls in proportion to the round's mean staleness above 3. At version 10,000, one such update among 100 gave a mean of 100.

**Fix.** An update counts as at most 30 rounds old at its commit. Its row keeps the true version.

**Limits.** One update can still lower the rate of a round with fewer than about 10 updates, by at most a factor of 10.

**Test.** `test_one_update_on_an_old_version_does_not_lower_a_large_rounds_learning_rate`.
