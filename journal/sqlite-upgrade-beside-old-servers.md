# A SQLite store was upgraded while old servers used it

An independent tester (a model) upgraded a run on SQLite one process at a time. An aggregator of 0.3.0 then replaced the
average without its new digest, and `export`, `verify` and `init --after` called the store damaged (2 of 2).

The check for older clients read `pg_stat_activity`, and did nothing on SQLite. It now compares `PRAGMA data_version` over
3 s, since every server renews its lease more often. So a migration on SQLite takes 3 s longer. As on PostgreSQL, a process that is paused is
not detected. Test: `test_sqlite_store_is_not_upgraded_while_an_older_server_writes_to_it`.

The tester also found that `init --after` read the damaged average even with `--initial-adapter`, which replaces it. It no
longer does. Test: `test_next_run_with_an_initial_adapter_does_not_read_a_damaged_average`.

Behind PgBouncer in transaction mode, the same damage occurred on PostgreSQL (3 of 4): the pooler gave the checking query the old
server's connection. A migration there now also watches the leases for 3 s. Test:
`test_store_is_not_upgraded_while_a_server_behind_a_pooler_renews_its_lease`.
