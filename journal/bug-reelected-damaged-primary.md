# A damaged primary never resigned after its second election

- **Found by** an independent tester (a model).
- **Symptom:** A new primary failed its check and waited. It restarted or lost its peer, and was elected again. When the intact member returned, commits stayed stopped (4 of 4 runs).
- **Cause:** A waiting primary writes WAL. Only a resignation, which is not stored, excluded that WAL from its vote, so the intact member seemed to lack commits.
- **Fix:** A member's vote ends where its WAL leaves `synced_term`. It was no copy of a later commit, because it stores a term as `synced_term` before it counts in it. The origin file already has that LSN.
- **Test:** `test_damaged_primary_is_replaced_after_its_second_election`.
- **Cost:** None. The origin has the last 32 terms, so after 32 such elections in a row the operator must still empty the damaged disk.
