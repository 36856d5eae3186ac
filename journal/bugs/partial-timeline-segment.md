# A partial segment of a new timeline hid confirmed commits

**Found by** an independent tester (a model). Acknowledged steps were lost when a new primary died just after its
election: with its disk, or, after a longer sequence of kills, with no disk fault.

**Cause.** After a promotion, a standby receives the current WAL segment again from its first byte, in a file of the new
timeline. PostgreSQL reads that file instead of the complete one. After a restart, the standby's WAL ended early,
although its disk counted as intact and its `synced_term` could be the highest.

**Fix.** Before each start and promotion, `complete_timeline_segments` copies the bytes before each switch from the
ancestor's file. The ranking by `synced_term` is unchanged. No other fix was tried.

**Cost.** Each start and promotion reads up to 32 MiB for each retained timeline switch. The time was not measured.

**Test.** `tests/replication/test_timeline_segments.py`, on synthetic segments: 3 of its 6 cases fail without the fix.
On real processes, the tester's two sequences lost no step in 3 runs (9 kills) and 5 runs.

**Staged elections.** `python -m benchmarks.promises.store_elections` kills a member at each stage of an election, under load, and restarts it with
its disk intact, old or empty. On a shared machine with a load of 40 to 115 and PostgreSQL 15, commits resumed in every round:

| Commit | Seeds | Rounds, and those that reached their stage | Elections | Commits | Lost | Longest outage |
| --- | --- | --- | --- | --- | --- | --- |
| f13d505 | 31, 32 | 198, 189 | 315 | 96,341 | 0 | 39 s |
| 264d4e1 | 33, 34 | 198, 191 | 310 | 98,713 | 0 | 43 s |

**Not done.** The state-machine model still has no segments or timelines, and PostgreSQL's source was not searched for
other ways in which the readable WAL can shrink.
