# A test of corrupt WAL could corrupt nothing

- **Found by** one failure of `test_standby_that_cannot_replay_the_wal_that_it_confirmed_has_no_vote`: 843 commits instead of 0, and none lost.
- **Cause:** The test flipped the byte 50 before the end of a record. If the record ends 72 bytes into a page, as about one in 1,000 does, that is byte 22 of the page's header. PostgreSQL never reads this padding, so the standby replayed all WAL and was rightly elected.
- **Evidence:** With the record forced to that position, the test fails in the same way (581 commits, none lost). The logs of the original failure were not kept, so this is the only cause found, and not a proven one.
- **Fix:** The test flips the byte 56 before the end. In a header that is always a field which PostgreSQL validates. It passes at the forced position. Its limits and timing are unchanged, and so is the product.
