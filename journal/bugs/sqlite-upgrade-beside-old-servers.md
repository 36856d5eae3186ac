# A SQLite store was upgraded while old servers used it

An independent tester (a model) upgraded a run on SQLite one process at a time. An aggregator of 0.3.0 then replaced the
average without its new digest, and `export`, `verify` and `init --after` called the store damaged (2 of 2).

The check for older clients read `pg_stat_activity`, and did nothing on SQLite. A first fix compared `PRAGMA data_version` over
3 s. Another tester showed that it missed the idle aggregators of 0.1.0 and 0.2.0, which have no lease. The check now tries an exclusive lock, which
any open connection prevents, even that of a paused process or of a `sqlite3` shell. Test:
`test_sqlite_store_is_not_upgraded_while_an_older_server_has_it_open`. On PostgreSQL, a paused process is [fenced](old-server-after-upgrade.md) instead.

The tester also found that `init --after` read the damaged average even with `--initial-adapter`, which replaces it. It no
longer does. Test: `test_next_run_with_an_initial_adapter_does_not_read_a_damaged_average`.

Behind PgBouncer in transaction mode, the same damage occurred on PostgreSQL (3 of 4): the pooler gave the checking query the old
server's connection. A migration there now also watches the leases for 3 s. Test:
`test_store_is_not_upgraded_while_a_server_behind_a_pooler_renews_its_lease`.
