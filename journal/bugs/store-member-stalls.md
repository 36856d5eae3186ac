# Four smaller faults of a store member

**Found by** an independent tester (a model), as leads that were read or seen once.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A standby with a paused WAL sender counted as a copy | The sender stays in `pg_stat_replication` | A standby that confirms nothing for 20 s is left out | `test_standby_whose_wal_sender_hangs_is_not_counted` |
| A server whose startup process was paused never started | A start had no timeout, because replay can be long | A start that is paused for 10 s ends | `test_server_whose_start_is_paused_is_restarted` |
| Data without its origin and `term.json` got a term from its timeline | It looked like that of 0.1.0 | Only data with Patroni's file does | The corruption `missing_origin_and_term` |
| Group-writable data was called damaged | PostgreSQL refuses it, while new data starts | The mode is set before each start | `test_store_restarts_with_data_that_its_group_may_write` |

Random bytes in `pg_xact` are covered by [the comparison](zeroed-block-spreads.md). None of the fixes has a cost.
