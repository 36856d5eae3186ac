# A damaged primary never resigned after its second election

- **Found by** an independent tester (a model).
- **Symptom:** A new primary failed its check and waited. It restarted or lost its peer, and was elected again. When the intact member returned, commits stayed stopped (4 of 4 runs).
- **Cause:** A waiting primary writes WAL. Only a resignation, which is not stored, excluded that WAL from its vote, so the intact member seemed to lack commits.
- **Fix:** A member's vote ends where its WAL leaves `synced_term`. It was no copy of a later commit, because it stores a term as `synced_term` before it counts in it. The origin file already has that LSN.
- **Test:** `test_damaged_primary_is_replaced_after_its_second_election`.
- **Cost:** None.
- **After 33 elections** in a row, the origin had dropped that LSN with its oldest term. It now drops the second oldest while the oldest is `synced_term`. See `test_vote_excludes_the_wal_of_terms_without_a_standby`.
