# The reference cache refused references although it had room for them

Found by reading, and reproduced by an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `rm -r references/` on a full cache, 0 of 12 later visits of new phones hit. | Only a phone that missed was scanned again. | Each write checks that the longest absent phone's directory exists, and releases those that do not. |
| After a restart, `reference_overdue_seconds` was 271 though no phone had returned, and nothing was evicted. | The spread of the write times was taken for an absence, and every visit was dated to the restart. | The longest absence is stored with its expiry. Visits are dated from the write times, without the downtime. |
| Read: a shard did not start with EIO or EROFS on `references/`. | Only a full disk was tolerated. | It starts, and counts failed writes. |

Tests: `test_deleted_directory_frees_the_budget_of_phones_that_do_not_return`, `test_restart_keeps_*` and
`test_cache_opens_on_a_failing_disk`. Cost: two `stat` calls a write, and one small file a minute.

A fourth lead is no bug: a prefix of a chain gets the longer chain's `derived`, but that depends only on the first
link, which they share.
