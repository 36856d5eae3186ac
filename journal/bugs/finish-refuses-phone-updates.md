# `admin finish` refused the phone updates of acknowledged steps

**Found by** an independent tester (a model): with no fault, 4 of 168 and 6 of 170 steps never got their phone update.

**Cause.** The run went from its cool-down straight to draining, which refuses all updates. Phones in a session still held their sums.

**Fix.** After the cool-down, shards answer new steps with `run_paused`, at which a phone sends its sum. The aggregator drains once every
step is covered, or no update has come for 15 s.

**Cost.** A run with an uncovered step seals 15 s later, and its phones learn of the closure in their next session.

**Limits.** A phone that is offline, or silent for those 15 s, still loses its sum.

**Tests.** `test_run_waits_briefly_for_the_last_phone_updates_after_its_cool_down` and
`test_steps_are_paused_after_the_cool_down_so_that_phones_send_their_updates`.
