# One flipped bit in a timeline history stopped the store

- **Found by** an independent tester (a model).
- **Symptom:** A standby with a damaged `pg_wal/*.history` was elected. In 3 of 3 runs, the other standby then failed at every start, and nothing committed, even after the first disk was replaced.
- **Cause:** The file has no checksum. A promotion copies it unparsed into the next history, which standbys store before any comparison.
- **Fix:** The supervisor copies the latest four histories into `splittune_histories.json`, which has a checksum. In each step, and so before each start and promotion, it restores a file that differs.
- **Rejected:** A syntax check misses a changed digit. Calling the data damaged would take the member's vote during the election that needs it.
- **Test:** `test_damaged_timeline_history_reaches_no_other_member`. The tester's script commits again after 0.8 s, with `bit` and with `random`.
- **Cost:** One more file in the data, and five small reads in each step. A history is unprotected until the supervisor's next step, normally 0.2 s after PostgreSQL writes it.
