# A standby forgets its incorrect checksum, and wins every election

- **Found by** a developer (a model), while rerunning the cases of [a related bug](corrupt-cloning-standby-wins-every-election.md). One standby had a corrupt page. The primary was killed, then its successor during that standby's clone, and both returned intact after 68 s. No commit was confirmed, and `recover` refused. With the standby's disk emptied, commits resumed after 6 s and none was lost (one run). Release 0.3.0, whose standby does not clone, also stopped after these kills, with the corrupt member as its primary (one run).
- **Cause:** The standby records the successor's term as its `synced_term` before it verifies its checksums, so it outranks both intact members. Only a flag in memory bars its candidacy. A restart clears that flag, and so does the retry of damaged data after a minute without a primary.
- **Open.** No fix was tried. The retry is needed for misjudged or repaired data. As with [two damaged standbys](two-damaged-standbys-outrank-intact-primary.md), a disk would have to record that it never counted as a copy in its `synced_term`. `test_corrupt_standby_is_not_elected_after_a_failover_during_its_clone[True]` is expected to fail.
