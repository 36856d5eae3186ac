# A shard without the ledger kept a phone for 15 s

Found by CI, where `test_phones_of_a_shard_without_the_store_are_acknowledged_by_another[before_commit]` measured 15.5 s
against its limit of 10, and by a model's review of 72c04c1f.

## Cause

An admission reads a reference that is not in the shard's memory from each store member in turn, for 5 s each. That wait was
outside `require_store_contact`, so the view's expiry after 4 s did not end it. A phone with another step in flight is refused
there and leaves, which is why the failure was rare. One `admit` to a cut-off shard with three members was refused after
**15.005 s**, and is now refused after **4.01 s** (one run each). The histories of the CI run are lost, so the match of 15 s plus one step
with its 15.5 s is an inference.

The first guess was the review's: a commit's own timeout, plus keyframes on a starved processor. But commits already ended with the view, and
references are now shared. Eight runs on four cores, at a load average of 114 on 32, had all refusals at 3.8 to 4.0 s and the last receipt at 5.6 to 7.0 s.

## Fix

| Wait | Before | Now |
| --- | --- | --- |
| References and pages of an admission | 5 s for each member | Ends with the view |
| `join`, `leave`, `update`, evaluations and an admission's deletions | `store.timeout_seconds` for each call, and 5 s for each deletion | Ends with the view, after at least 2 s |
| `check` of a sleeping phone | Succeeded | `store_unavailable` |
| An update that a phone sends before it sleeps | Its `store_unavailable` was dropped | The phone joins again |

The minimum of 2 s is for a shard that was paused, and has an old view until its next renewal. A piggybacked admission is refused by
itself, so that the step's receipt still arrives. One guard around the whole request would have dropped it.

Three more causes of a late or needless move:

- A phone that two shards had refused within 10 s reported neither, and was referred back to the cut-off one. It now reports the
  last one. Reporting all would leave it without fallbacks after an outage of the whole store.
- A renewal read revocations through the queue of the phones' calls. When a wave of joins filled that, the view expired. It now has its own queue.
- One lost connection held a renewal for the view's whole 4 s. After 1.5 s, the same report is now sent again. A new report would
  let the shard apply shares that the leader has since given away. A new or already slow leader gets no copy, since
  [handshakes are what overloads it](../connection-storm.md#a-slow-leader).

**Cost:** in an outage of all aggregators for over 4 s, the sleeping phones whose `check` falls into it lose their hint and join again.

## Repeats

The unchanged `before_commit` test passed 90 of 90 times. Three ran at once on four cores of a machine with 32, whose load average was 90 to 140. The times are those
of each run's last phone, as minimum, median, 90th percentile and maximum. After the refusal, the time is a `join` and steps on a shared core, so
a machine that is several times more overloaded can still miss 10 s.

| Commit | Beside | Refusal, s | Receipt of the other shard, s |
| --- | --- | --- | --- |
| 2042b1ba | Other tests on the same cores | 3.8, 4.0, 4.1, 4.1 | 5.1, 5.8, 6.2, 8.0 |
| d751f88e | Other tests on the same cores | 3.6, 4.0, 4.1, 4.1 | 5.2, 6.0, 6.9, 8.9 |
| e52c1f63 | A full run of CI | 3.9, 4.0, 4.1, 4.1 | 5.1, 5.8, 6.2, 6.9 |

## Tests

- `faults/test_cut_off_shard.py::test_shard_refuses_every_request_once_its_view_expires`
- `shard/test_run_tracker.py::test_revocation_is_read_while_phones_fill_the_queue_of_calls`
- `shard/test_run_tracker.py::test_renewal_whose_connection_is_lost_is_repeated_before_its_timeout`
- `phone/test_membership.py::test_shard_that_has_just_refused_is_reported_also_after_a_refusal_of_another`
