# A failed write of the optimizer's state was not retried

**Found by** a model that read the code. After a failed write, a takeover could resume with a state that was several intervals old.

**Cause.** The next write was scheduled when a write began. A write that the ledger skipped as outdated also counted.

**Fix.** Only a saved state postpones the next write. Otherwise the next round's state is written.

**Cost.** While writes fail, one is in progress after nearly every round.

**Tests.** `test_failed_write_of_the_optimizer_state_is_retried` and `test_skipped_write_of_an_outdated_optimizer_state_is_retried`.
