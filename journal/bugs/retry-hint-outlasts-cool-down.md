# A run was sealed while its phones obeyed a retry hint

- **Found by** an independent tester (a model).
- **Symptom:** After a store outage of 100 to 500 s, the cool-down was skipped, or a saved step's phone update was lost.
- **Cause:** Phones wait for up to a quarter of the outage, but the aggregator's timers resumed at once.
- **Fix:** The timers stay suspended for the longest hint that the outage can have produced.
- **Test:** `test_last_phone_update_is_awaited_until_the_retry_hint_of_an_outage_expires` and the test after it.
- **Cost:** A run is sealed later by that hint.

## An aggregator that started during or after the outage

- **Found by** an independent tester (a model). The same mistake after a long pause was found by reading.
- **Cause:** The outage's duration was only in the memory of the process that had seen its start. The hint of `run_paused` was ignored.
- **Fix:** Each renewal stores the time of the previous confirmed one, on the store's clock, and the remaining hint. A new aggregator
  reads these rows once, and defers draining. A renewal cannot store its own time, because it may commit without a confirmation.
  The rows are not part of the leases, which are deleted when they expire. A pause defers draining in the same way.
- **Result:** After an outage of 200 s, with hints of 25 to 50 s, a new aggregator drained the run after 66 s instead of 16 s (one run each).
- **Not changed:** Failed polls still stop the timers. That covers rounds that fail while renewals succeed.
  The deferral does not stop the timeout of private rounds, which would stall each resumed run.
- **Tests:** `test_aggregator_that_starts_during_an_outage_awaits_the_retry_hint` and `tests/aggregator/test_cool_down.py`.
- **Cost:** One table, and three statements in each renewal, in the same round trip. A run that is finished right after a long stop or pause is sealed up to
  300 s later. If a failover sets the store's clock back, a new aggregator underestimates the outage by that much.
