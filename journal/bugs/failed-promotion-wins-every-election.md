# A standby whose promotion fails wins every election

- **Found by** an independent tester (a model).
- **Symptom:** A standby had 8 MB of free space, and the primary was restarted. No commit followed in 90 s, in 3 of 3 runs, although the other two members were intact. Commits resumed 8 to 14 s after space was freed, and none was lost. Release 0.3.0 has the bug too.
- **Cause:** A new timeline needs a WAL segment of 16 MB. The failed promotion ends the incarnation, and the next one inherits no `resigned_position`. So the member with the lowest index among equal WALs ranks first again.
- **Fix:** The next incarnation publishes that term as `failed_term`, and ranks last among equal WALs until another term begins. Only the choice of the candidate changes, not the rule for a promotion. The field expires after 10 s without an election, because a member of 0.3.0 ignores it, and each would wait for the other.
- **Test:** `tests/replication/test_failed_promotion.py`. With 8 MB free, commits resumed 2.6 to 4.1 s after the primary's restart, in 4 of 4 runs. In the model, 500 seeds of random faults with 2,167 failed promotions lost no commit.
- **Limits:** The member loses its vote, so the next election needs all three. It is elected again if its WAL is newer than both others. If two members' promotions fail, they can alternate.
- **Open:** Another tester met the second limit after a planned stop of all three, in 4 of 4 runs: a primary with 8 MB free has the newest WAL, because of its shutdown checkpoint. No fix was attempted, since electing an older WAL needs proof that the newer part confirmed nothing. `test_former_primary_that_cannot_create_a_wal_segment_prevents_no_restart` is expected to fail.
- **Open, same cause:** An independent tester (a model) gave a standby room for one segment, and killed the other standby just after the first was promoted. That promotion used the space, and left a WAL that was 152 bytes longer without a confirmed commit. `rank_candidate` compares the WAL before `failed_term`, so the member was the candidate 20 times in 35 s without a commit, in 3 of 3 runs (16 to 28 MB free; 4.8 s with 200 MB). Commits resumed about 5 s after space was freed, and none was lost. No fix was attempted, and this trigger has no test of its own.
- **Undiagnosed:** In 44 rounds of that tester's random faults with nearly full disks, two rounds that wiped the primary had no commit in the 22 s observed. In one, the new primary had no counted standby while another member was cloning. In the other, the full member did not start (`No space left on device`). Both resumed after space was freed, and lost no commit. Neither has a test.
- **Cost:** One optional field in a member's state. During a rolling upgrade from 0.3.0, a failed promotion stops commits for 14 s instead of 4 s.
