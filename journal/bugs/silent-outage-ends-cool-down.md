# An outage without a store error ended the cool-down

- **Found by** an independent tester (a model).
- **Symptom:** After `admin finish`, the servers or PostgreSQL were paused for longer than `round_timeout_seconds`, and no call timed out. The run was sealed on resumption (2 of 5 stalls of PostgreSQL), though a phone had trained 1 of 3 steps.
- **Cause:** Each poll sampled the age of the lease renewal. If a renewal finished before the first poll after the outage, all of the outage counted as idle time.
- **Fix:** The idle timer and the timer of the last updates use [a clock that only renewals advance](store-stalls-and-idle-timeout.md), so the order of the threads does not matter.
- **Test:** `test_outage_between_two_polls_does_not_end_the_cool_down`.
- **Cost:** Up to 1.25 s of each outage still counts as idle time.
