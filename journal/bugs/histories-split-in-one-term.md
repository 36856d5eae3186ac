# An election chose a history that lacked another disk's commits

**Found by** a review (a model) that ran the state-machine test with several old disks at once: 2 of 2,000 seeds.

**Cause.** All members are restored from snapshots and continue. Later they restart, one with a later snapshot of the first
history, from the same term. Both histories descend from that term, so the later term won. That disk's tail looked like the
unconfirmed one of any deposed primary.

**Fix, in part.** The origin now records where the WAL left each ancestor term, and an LSN up to which it is confirmed. The
primary samples that LSN once a second, and the standbys copy it. A member supports no candidate that branched off before it,
so the store waits, and `status` says that the disks have diverged.

**Rejected.** Taking every tail for confirmed. One old disk with an unconfirmed tail would then need the operator.

**Cost.** One more synchronized write of a small file each second on every member. Older origin files lack both fields, and
are judged as before.

**Open.** If the histories differ only by the last second or two of the snapshot, the later term still wins, and the data is set
aside as `*-unknown`. A disk cannot know whether its last commit was confirmed without a second round trip in every commit.

**Failed attempt.** The origin recorded each term that was left in an election of all three disks, and any WAL after such a branch
counted as confirmed. The expected failure then passed. But 6 of 2,000 seeds with only one old disk at a time stopped as diverged
(868, 896, 936, 1346, 1826 and 1897), which breaks the promise that the store survives one old disk. It was not kept.

**Second failed attempt,** in the model. The primary sampled the confirmed LSN in every step. With the snapshot taken just after one
commit, the later term still won in 18 of 40 seeds for the primary's disk (34 before), and in 38 for a standby's (37 before). The
record always follows the confirmation, so this only narrows the window, for a synchronized write in every step. It was not kept.

**No election rule can satisfy both.** Let the primary flush a commit, and take a snapshot of its disk. In one history no standby
receives that commit, and only the primary's disk is rolled back. In the other a standby confirms it, and that disk is rolled back
too. Both continue with other commits, and all members restart, the former primary from its snapshot. The three disks are then
the same in both histories, but the store must continue in the first and wait in the second. Waiting also saves no commit: the
operator could only choose which history to give up, and the other is set aside already.

**Tests.** `test_restarted_store_waits_if_a_disk_has_confirmed_commits_after_the_branch` in the model, and
`test_restarted_store_waits_if_an_old_disk_has_commits_after_the_branch` on real processes. The remainder is the expected failure
`test_restarted_store_waits_if_only_the_last_commit_of_a_disk_is_after_the_branch`.
