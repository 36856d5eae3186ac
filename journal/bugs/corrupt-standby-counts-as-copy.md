# A standby with an incorrect page checksum counted as a copy

- **Found** as a limit of the comparison, and shown by an expected failure.
- **Cause:** The [comparison](zeroed-block-spreads.md) reads only page headers, and PostgreSQL verifies a checksum only when it reads the page.
- **Fix:** After each match, the standby runs `pg_basebackup --target=blackhole` on its own server, which verifies all checksums and sends no data. Three checksum errors in a row are damage. Other errors are ignored, because a file that the backup cannot read would otherwise keep an intact standby from voting.
- **Rejected:** `pg_checksums` needs a stopped server.
- **Test:** `test_standby_that_returns_with_an_incorrect_checksum_is_cloned`.
- **Measured:** None of 827 such backups reported a checksum error during updates, vacuums and drops with a cache of 4 MB.
- **Cost:** Each comparison, and so each failover, reads the standby's files once more. With 470 MB in the page cache, on a loaded machine, that took 0.3 to 0.4 s, and the headers 1.1 to 1.5 s.
