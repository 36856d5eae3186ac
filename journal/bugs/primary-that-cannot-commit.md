# A primary that could not commit was not replaced

**Found by** an independent tester (a model), in four ways. Status often still said 3 copies.

| Fault | Cause | Fix |
| --- | --- | --- |
| The primary's disk is full | The probe wrote only WAL, into space that was already allocated | It also fills a temporary table in the clients' database |
| A corrupt `pg_filenode.map` or `PG_VERSION` in the clients' database | Every check used the database `postgres` | The same probe, and each member opens its own copy once a second. An error that names one of its files counts as damage. |
| A member with a blocked port is elected | Only a primary with a counted standby was probed | A new primary is probed with a connection, and resigns if no peer reaches it |
| A new primary's corrupt page fails every clone | It gave up only if a standby streamed | It resigns |

**Resigning was not enough.** The promotion adds records, so the member had the newest WAL and would win again. Counting it
as an empty disk would be unsafe: it may hold the last intact copy of a commit. But a primary that has installed no voter
set has confirmed nothing. So it votes with its position from before the promotion, and stands last. If no other member has
that much WAL, it is elected again and the store waits.

My first version read `checksum_failures`, and its test failed: a clone that met the one corrupt page left that counter at 0. The
supervisor now also reads the server's warning.

A permanent probe table would be in every dump and extend no file. The temporary one is written in every fourth probe,
and after each failure. The probe overrides a read-only clients' database, and tolerates a dropped one.

`splittune_store_copies` is now 0, and `/health` 503, on a primary without a standby.

**Cost.** One more local connection a second on each member, and about one table creation a second on the primary.

**Tests.** `test_new_primary_that_no_member_reaches_is_replaced` in the model. On real processes, four tests in
`test_partial_failures.py` and `test_damaged_data.py`, from `test_new_primary_whose_port_is_blocked_is_replaced` on.
