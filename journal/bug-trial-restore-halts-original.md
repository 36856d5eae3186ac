# A trial restore halted the original run

- **Found by** an independent tester (a model).
- **Symptom:** One phone trained on a restored dump of a running run. The original run halted for good, in 2 of 2 attempts.
- **Cause:** The dump held the leases of the original's servers. The trial's shard sent its sums to the original's aggregator, whose store had no record of the phone.
- **Fix:** The run records the store in which its leases were written. Each renewal expires them all if that is another store.
- **Rejected:** Excluding the leases in the manual's `pg_dump` would miss other backups. A comparison of URLs fails behind a pooler. A transaction of its own took five more round trips.
- **Gaps:** Another tester restored a dump under a running shard, which had checked only at its start. That tester also sealed the original with `admin finish`, because the manual did not say to edit `shards.txt`.
- **Test:** `test_servers_of_a_restored_store_do_not_see_those_of_the_original`.
- **Cost:** One column, and four statements in each renewal, in the same round trip. The store's role must be allowed to call `pg_control_system()`, as it is by default.
- **Limit:** A copy of PostgreSQL's data directory has the original's ID, as a standby must. The manual's backups are dumps.
