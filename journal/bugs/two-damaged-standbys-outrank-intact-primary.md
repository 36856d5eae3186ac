# After two damaged primaries in a row, the intact member is not elected

- **Found by** an independent tester (a model). Each standby had a different zeroed block, and the primary restarted. No commit was confirmed in 45 s, in 4 of 4 runs, and `recover` refused because a quorum existed. Nothing was lost.
- **Cause,** by reading: The second standby catches up with the first before it reports that one's damage. Its vote is then in a term that the intact member has not seen, although no commit was confirmed in it.
- **Open.** No fix was tried. A disk would have to record that it never counted as a copy in its `synced_term`. `test_intact_former_primary_is_elected_after_both_standbys_fail_as_primaries` is expected to fail.
