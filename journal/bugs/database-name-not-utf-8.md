# A database name that is not UTF-8 stopped a failover

- **Found by** an independent tester (a model), with `CREATE DATABASE "café"` from a LATIN1 database.
- **Cause:** psycopg decodes and encodes database names as UTF-8. The exception ended the thread of the new primary's check, which then had no result. The comparison's test for a dropped table had the same mistake.
- **Fix:** Both read the name as bytes, and pass it to libpq in `connect_to_database`.
- **Rejected:** Skipping such a database would clone its damage.
- **Tests:** The two tests with `not_utf_8` in `tests/replication/test_other_clients.py`.
- **Cost:** One more connection for each database in a check.

**An intermittent test.** It ran the check of files beside autovacuum, which is off whenever the supervisor runs that check. After tables were
dropped, a concurrent vacuum produced false reports of missing blocks, and a finished one did not. The original failures' messages were not kept,
so this cause is inferred. The fixture now turns autovacuum off.
