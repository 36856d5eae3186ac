# A paused aggregator's transaction blocked vacuum

**Found by** an independent tester (a model): the transaction was open after 99 s, and the store grew from 148 to 614 MB in 75 s.

**Cause.** No timeout of PostgreSQL 15 applies between two pipelined statements. Such transactions were terminated only after another
one's lock timeout, and nobody needed this one's locks.

**Fix.** With its lease renewals, each shard and aggregator terminates, once in `timeout_seconds`, the transactions that wait for their
clients past their deadlines. Each transaction publishes its own deadline as the key of a shared advisory lock, so that a migration,
a bulk transfer or a run with a longer timeout is not cut off.

**Cost.** One more transaction for each server every 5 s, and one shared lock in each transaction. A paused bulk transfer lasts up to 85 s.

**Test.** `test_servers_end_a_paused_transaction_after_its_own_timeout`.
