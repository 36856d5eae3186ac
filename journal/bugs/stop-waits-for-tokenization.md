# A stopped session tokenized all messages a second time

**Found by** an independent tester (a model), who saw returns 1.1 to 1.5 s after `stop_event` on saturated cores.

**Cause.** With six busy loops on the phone's core, 28 stops during training returned within 0.84 s, half of them with a paused shard.
All late returns were stops before the first request. Part of that time applies the change of messages, which the promise excludes.
But the session then tokenized every message again, to find its batches.

**Fix.** It keeps the first encoding. For 20,000 new messages, the CPU time between the applied change and the return fell from 1.23 s to 0.35 s.

**Test.** `test_stop_does_not_wait_for_tokenization_after_the_change_is_applied`.

**Cost.** None. The remaining time is still proportional to the number of messages: 0.01 s for 500.
