# A corrupt standby won every election after a failover during its clone

- **Found by** an independent tester (a model), as a regression of an [attempted fix](bug-corrupt-standby-breaks-quorum.md). One standby had a corrupt page. The primary was killed, and so was its successor while that standby cloned it. Both restarted intact, but no commit was confirmed in 45 s, and `recover` refused because a quorum existed.
- **Cause:** The standby kept its data during the clone, and with it the successor's term as its `synced_term`. No commit was confirmed in that term, so it outranked both intact members, whose clones of it failed on the checksum.
- **Fix:** The attempt is reverted. A standby with an incorrect checksum restarts as damaged, and is no candidate.
- **Cost:** The bug that the attempt fixed is open again.
