# A trial restore halted the original run

- **Found by** an independent tester (a model).
- **Symptom:** One phone trained on a restored dump of a running run. The original run halted for good, in 2 of 2 attempts.
- **Cause:** The dump held the leases of the original's servers. The trial's shard sent its sums to the original's aggregator, whose store had no record of the phone.
- **Fix:** The run records the store in which its leases were written. Each renewal expires them all if that is another store.
- **Rejected:** Excluding the leases in the manual's `pg_dump` would miss other backups. A comparison of URLs fails behind a pooler. A transaction of its own took five more round trips.
- **Gaps:** Another tester restored a dump under a running shard, which had checked only at its start. That tester also sealed the original with `admin finish`, because the manual did not say to edit `shards.txt`.
- **Test:** `test_servers_of_a_restored_store_do_not_see_those_of_the_original`.
- **Cost:** One column, and four statements in each renewal, in the same round trip. The store's role must be allowed to call `pg_control_system()`, as it is by default.

## Physical backups

- **Symptom:** With `pg_basebackup` instead of a dump, the same trial still halted the original. The trial's shard also sent phones to the original's shards.
- **Cause:** A copy of PostgreSQL's data directory has the original's ID, as a standby must.
- **Fix:** A shard uses a server that it finds at its start, or first sees after an outage, only once that server has renewed its lease. The original's servers never do that in the copy.
- **Tests:** `tests/end_to_end/test_trial_restore.py`, on SQLite and with `pg_basebackup`, and `test_lease_that_appears_during_an_outage_is_used_only_after_its_renewal`. The first replaces an expected failure that required another ID of a standby, which would expire all leases at each failover.
- **Cost:** For about a second after its start, a shard commits directly and names no fallbacks.
