# A standby with a random page header counted as a copy

- **Found by** an independent tester (a model). A standby whose page began with 512 random bytes became a voter, and its reads of that table failed.
- **Cause:** [The backup that verifies checksums](corrupt-standby-counts-as-copy.md) and the comparison both skip a page whose LSN is after their start, as a random one nearly always is.
- **Fix:** A page whose LSN is beyond the end of the primary's WAL is damage, on either server. Equal headers are exempt, because a page that is corrupt on all members would otherwise stop the store.
- **Test:** `test_standby_that_returns_with_a_random_page_header_is_cloned`.
- **Cost:** A second pass over the headers of the files that differ.
