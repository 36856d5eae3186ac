# Momentum, covariances and pending averaging weights had no digest

- **Found by** a developer (a model), as a limit of [the average's digest](damaged-average-is-exported.md).
- **Symptom:** A new aggregator trained on with a flipped bit in the momentum or the covariances. A damaged pending weight changed the exported average, and `verify` passed.
- **Cause:** Only the weights themselves had digests.
- **Fix:** Two more nullable columns in schema version 4. Damaged momentum and covariances restart as in a new run, with an error in the log. Damaged pending weights count as a damaged average.
- **Test:** `test_damaged_optimizer_state_is_restarted` and `test_damaged_pending_average_weight_is_refused_until_a_round_restarts_it`.
- **Cost:** One SHA-256 pass over the state for each write and read of it.
- **Limit:** The schedule's scalars have no digest.
