# A shard refused phones after its store had returned

Found by rare failures of `test_run_continues_once_its_store_returns_intact`.

**Cause.** A shard answered from its last renewal. If that had found the log lost or the run halted, a phone got the fatal
`ledger_rollback` although the store was back. The shard also kept that verdict while a leader existed and was only slow.

**Fix.** While a shard believes in a halt, a phone's request first waits for a renewal that began after it, for at most 4 s.
A renewal that times out at a known leader ends the verdict of a lost log, so phones get the retryable `store_unavailable`.
Waiting for the end of the renewal in progress was rejected, because that may come a moment later, with the old result.

**Cost.** While no aggregator can load the log, each refusal takes 4 s. A halted run whose log loads answers after one renewal.

**Test.** `faults/test_store_rollback.py::test_phone_that_precedes_the_first_renewal_on_a_returned_store_is_served`
