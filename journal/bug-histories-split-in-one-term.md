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

**Tests.** `test_restarted_store_waits_if_a_disk_has_confirmed_commits_after_the_branch` in the model, and
`test_restarted_store_waits_if_an_old_disk_has_commits_after_the_branch` on real processes. The remainder is the expected failure
`test_restarted_store_waits_if_only_the_last_commit_of_a_disk_is_after_the_branch`.
