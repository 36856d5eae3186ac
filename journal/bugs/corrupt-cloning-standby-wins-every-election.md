# A corrupt standby won every election after a failover during its clone

- **Found by** an independent tester (a model), as a regression of an [attempted fix](corrupt-standby-breaks-quorum.md). One standby had a corrupt page. The primary was killed, and so was its successor while that standby cloned it. Both restarted intact, but no commit was confirmed in 45 s, and `recover` refused because a quorum existed.
- **Cause:** The standby kept its data during the clone, and with it the successor's term as its `synced_term`. No commit was confirmed in that term, so it outranked both intact members, whose clones of it failed on the checksum.
- **Fix:** The attempt is reverted. A standby with an incorrect checksum restarts as damaged, and is no candidate [until it tries its data again](corrupt-standby-forgets-its-damage.md).
- **Test:** `test_corrupt_standby_is_not_elected_after_a_failover_during_its_clone[False]`.
- **Measured:** With PostgreSQL 15 and 18, the tester's case resumed commits after 10 and 12 s. With two corrupt standbys and a restarted primary, that took 11 and 10 s. No confirmed commit was lost. With one corrupt and one empty standby, commits still stop.
- **Cost:** The bug that the attempt fixed is open again.
