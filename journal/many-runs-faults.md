# Packs, many runs and recovery under faults

## Question

Can the servers lose or repeat an update, or strand phones, now that one log [is packed](commit-log-scrubbing.md) and [holds many runs](many-runs.md)? A model that wrote
none of that code tested it on real processes. It fixed problems 1, 2, 3, 7 and 8 itself, so those fixes have only its own check.

[The campaign](commit-log-faults.md#method) now has two runs with the same phone IDs and step indices, so an update in the wrong run would be a violation. Up to four scenarios shared
3 cores of a machine with a load average near 90, so the times are no measurements of speed. Small limits mean packs of 50 entries.

## Campaigns

| Scenario | Store | Commit | Faults | Receipts | Result |
| --- | --- | --- | --- | --- | --- |
| Random, small limits, seed 101 | Replicas | 0e91aeb | 262 | 10,816 | Passed |
| The same, seed 102 | Replicas | 0e91aeb | 260 | 9,450 | Passed |
| Seed 103 | MinIO | bac30e3 | 61 | 1,171 | Passed |
| Seed 104 | PostgreSQL | 3d30709 | 61 | 2,188 | Passed |
| All 20 sequences | Replicas | fc2c6bd | 62 | 8,693 | Passed |
| 18 losses | Replicas | 5eed38e | | | **2 failed**: problem 9 |
| 18 losses | MinIO | 3d30709 | | | **1 failed**: problem 9 |
| 18 losses | PostgreSQL | 3d30709 | | | **2 failed**: problem 9 |
| 6 losses under running processes, small limits | Directory | 0e91aeb | | | Passed |
| `restoration`, `control` | Replicas, MinIO, PostgreSQL | As their losses | | | Passed. The control finds 162 to 177 lost receipts. |
| `backups`, small limits; `offline` | MinIO, PostgreSQL | As their random faults | | | Passed |
| `removals`, with four runs | MinIO | c3ee88c | 6 | 2,428 | Passed |
| `packs-missed` | Replicas, MinIO | bac30e3 | | | Passed |
| `packs-restore` | Directory | 0e91aeb | | | Passed |
| `packs-recover` | Directory | 0e91aeb | | | **Failed**: problem 1. It passes on replicas with the fix. |
| `recovery-*-pause` | PostgreSQL; one on replicas | c3ee88c; da0a25a | 76 | 8,262 | Passed |
| `recovery-erased-isolate` | Replicas | da0a25a | 19 | 1,635 | Passed |
| `recovery-rolled_back-isolate` | Replicas | da0a25a | | | **Failed**: problem 7. It passes with the fix. |

Rows with bac30e3 include the fixes of 7 and 8. Of the 522 random faults on replicas, 84 damaged a disk, 53 of them under a running replica, and 31 cut the power. In 17 failures of the leader alone, receipts stopped for at
most 4.5 s. After overlapping faults they resumed within 17 s.

Three more runs failed by the tester's mistakes. `restoration` cannot use small limits, since it waits for an error about an entry that is already packed. `packs-missed` first read the whole bucket to find
packs, and timed out. `packs-recover` first expected status 1 of `verify`, which exits with 2 without a pack.

`returning-store` failed at f974c74, before [the fix for a replaced store](bugs/old-copy-replaces-intact-store.md). With that fix (1f7e64c), all of these passed: 120 random faults on replicas with seed 105 (4,468 receipts),
`returning-store` on a directory, replicas and MinIO, three `recovery-*-isolate`, `backups` on MinIO, and on replicas the six rollbacks and erasures, `restoration` and `control`. After its follow-up (2387f9c), two
recoveries on replicas, and `returning-store` and one erasure on a directory, passed again.

With real shards and `run_phone_session`, these had no problem:

- A chain of two runs that 0.4.0 created, after an upgrade, a second run, `--after` and `delete`. Three old app directories trained exactly their new messages, and a revoked one nothing.
- Two private runs beside another. The phone stopped at each run's own limit.
- Revocations and a rotation of the signing key from two directories, across a restore and `recover`.

## Problems

1. **A follower behind a lost pack never caught up,** even after `recover`. It now loads a newer snapshot if there is one. It keeps its state otherwise, since that may hold the last copies of entries.
2. **A lost blob made phones erase a run.** Until `restore`, the run was listed as halted. A phone dropped its remaining epochs, and gave new messages to another run: 30 of 70 samples arrived. It is now listed as paused.
3. **So did an old store that was mounted by mistake,** for the runs that it lacked. A halted deployment now lists no runs, unless it has announced a successor.
4. **An interrupted `init` left an open run without a directory.** Phones trained in it, and the repeated command created another. That command now completes the directory.
5. **`recover` forgot `require-tokens`** if it was run in another directory than the first named one.
6. **One lost package file made every backup fail,** also after `recover`.
7. **A leader that was cut off during a recovery replaced the recovered history,** with the new runs' acknowledged updates. Its epoch was 9, and the restored log had reached only 5. Every recovery from a halt now
   claims an epoch above the Unix time. Fencing without a halt was rejected: a single leader would drop the entries that it is writing again. A paused leader did not show this in its one trial, since it had no write to retry.
8. **The manual's recovery beside a running leader left no adapters.** That leader leaves a gap in an emptied store, and `restore` stopped there, before it had copied any blob.
9. **[Since fixed](commit-log-histories.md#lost-entries): the scrubber hardly outruns the log.** With every copy of an entry zeroed under a running leader, 4 of 6 trials on replicas and services still had the gap when all servers were killed 13 to 16 s later. The log then
   does not load, and says so. Two runs commit about as many entries as the 16 that it reads in a second, and each pass begins at the newest. In two of these trials a follower had reported the loss within a second, but only in its log.
   In the fifth failure, zeroed blobs stopped the receipts after 6 s, where the scenario allows 5. All five are within the documented times, and the scenarios are unchanged.
   Untried: a few extra reads for each committed entry, and a follower that names a lost entry to the leader.

Two limits remain. `recover` cannot repeat a withdrawal, so a copy of that phone's directory from before it trained again. And `init --after` an earlier run of a 0.4.0 chain creates a run in that run's own log,
and says that the servers take it up, which they do not.

## Review of changed fault tests

| Change | Verdict |
| --- | --- |
| `test_follower_that_takes_over_fills_a_gap_from_its_memory` | Weaker: it let the follower lead before the gap was filled. It now requires the entries at the takeover. |
| `test_leader_writes_lost_entries_again` | As strict for the new contract. It also covers old entries, and the test beside it covers the stop. |
| `has_stopped` in `test_store_rollback.py` | As strict. It only ends a wait, and the refusal is still required. |
| Its assertion on `verify` | Slightly weaker, and rightly so: after a takeover from memory, a version is lost but no step. `verify` must still fail. |
| `store_faults/losses.py` | Stricter for lost entries and blobs. After a rollback or an erasure it no longer requires a stop, and 2 of 8 such trials continued, with every receipt. It accepted any failure of `verify` then, and now only lost versions. Its times are shorter than the documented ones. |
| The simulation's final check | As strict on safety, with a new phase. Three elections instead of one are justified by a stray claim. |
| `checks/sessions.py` | Stricter: it excuses a subset of the earlier messages. It was read, not run. |
| `log_files.py`, `processes.py`, `test_hung_disk.py` | As strict |
| `wire.py` | It does not search the new `runs` and `describe` requests for text. |
| `tests/faults/recording.py` | The comparison is as strict, but phones use float32 bases there, and float16 by default. |
| 681e96a, no wait for healthy replicas | Stricter on safety. It drops a limit of 60 s on repair that no document promises. |
| 681e96a, the truncated reserve | As strict. The earlier loop could end without any use of the reserve. |
| 199c710 | It adds an option, and changes no check. |
