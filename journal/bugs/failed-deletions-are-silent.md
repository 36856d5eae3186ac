# A store that refused deletions kept all gradient sums, silently

Found by a model's review of 72c04c1f, with a bucket that answered `DeleteObjects` with 501. All 363 blobs remained, among them sums before their noise, and no log line or metric said so.

The collector discarded the error. It now logs it every 10 minutes, and counts the objects in `failed_deletions_total`, on which `SplittuneDeletionsFail` alerts. It keeps retrying, so the objects go once the store permits it.
No client can delete from a store that refuses. Halting the run instead would stop training for a member whose disk has failed.

Test: `test_deletions_that_fail_are_logged_once_and_counted`.
