# Checks that could not fail, and tests with short timeouts

Found by a model's review of 72c04c1f. None of the tests below was seen to fail.

## The promise check

| Problem | Change |
| --- | --- |
| `failover`, `rerouting` and `faults_under_load` ran only on a stored record, and CI injected no partition. | `test_commits_resume_and_phones_move_during_real_partitions` cuts a shard, and then the leader, off with a packet filter. |
| The stored record had excused violations of `message_saved_once` and `reference_deletion`. | A new record passes every check, and no exception remains. |
| A restored phone could skip every message up to its first `join`. | Half of the phones now pass IDs. They may skip only messages that were listed before a step which the backup lacks. |
| The experiments were only imported. | The two that patch the optimizer run on a tiny model. The first change of the optimizer since then broke one, which the test showed. |
| The rehearsal released its ports before it used them. | They stay reserved. |
| The tests that need `promtool`, `spin` or a compiler were skipped without them. | They fail in CI, and the summary lists every skip. |

The first attempt applied the narrower rule to all phones, and failed at once: a phone with plain strings also skips those that are new in its first list
after the restore. That is the documented behaviour, since strings have no order, so the check still allows it for them.
The IDs exposed a difference that `deleted_text_erased` now allows: a skipped message with an ID is not stored.

`stop_time` still runs only on the stored record. With four rehearsals on four cores, 1 of 15 stops in one of them took 1.39 s against the limit of 1 s,
so it would fail CI at random. The three other timed checks held in those runs, with the last phone moved after 8.6 and 10.1 s of a fault's 14.

## Timeouts

| Tests | Before | Now |
| --- | --- | --- |
| `phone/test_slow_phone.py`, and the silent phone of `test_guards.py` | Turns of 0.5 to 6 s | The test advances the shard's clock. The phone's pace of `extend` has its own test on a virtual clock. |
| The rest of `test_guards.py` | Turns of 5 s | 600 s |
| `test_slow_lookup_*` | 0.1 s to connect | They compare the timeout that the wait receives. The first could not fail before, since a loopback connection is ready at once. |
| `test_large_unauthenticated_request_frees_*` | 5 s | The connection must be aborted, and not closed. |
| `test_newcomers_and_commands_do_not_depose_an_idle_leader` | No election in 4 s, with a timeout of 2 s | A follower's clock advances with its renewals. The test fails if an answer does not end the silence. |
| `test_call_times_out_during_an_outage_*` | 0.5 s for every call | Only for the call that must time out |
| Stubs that block until the call has returned | 10 and 15 s | 180 s, which only a failing test reaches |

The other short timeouts, in the tests of the transport, the bucket and PostgreSQL, limit only calls that must time out or are retried, and were kept. They are among 267 tests that passed
while each test process was stopped for 0.1 to 1.2 s about once a second. The two tests of the keyframe budget assert upper bounds that a slow machine does not tighten.
