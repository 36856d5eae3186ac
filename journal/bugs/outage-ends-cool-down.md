# An outage during the cool-down sealed the run

**Found by** an independent tester (a model) as a lead, and reproduced in a test. After an outage of the store that exceeded
`round_timeout_seconds`, the aggregator drained the run at first contact, before its learning rate had fallen. A pause did the same.

**Cause.** Time in which no step could be acknowledged counted as time in which no phone had sent one.

**Fix.** A store error restarts the idle timer, and so does a pause during the cool-down. The same timer closes short private rounds.

Another independent tester (a model) stopped the only synchronous standby, with `lease_seconds = 15`. The aggregator's reads succeeded, so it
saw no error, and drained the run (2 of 2). The timers now also restart while its lease renewal, a confirmed write, is older than 2.5 s
(`test_outage_of_commits_with_a_readable_store_does_not_end_the_cool_down`). The cost is that each renewal that slow delays the end of an idle run.
A confirmed read in each poll of the cool-down also worked (95ee87b), but it costs commits and does not cover private rounds.

The restarts after an outage were [replaced by a clock that stops](store-stalls-and-idle-timeout.md).

**Not changed.** With a working store and no shard, the run still drains after the timeout: an operator may have stopped them for good.

**Tests.** `test_store_outage_does_not_end_the_cool_down` and `test_pause_does_not_end_the_cool_down`.
