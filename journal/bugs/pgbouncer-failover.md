# Servers behind PgBouncer never found the new primary

**Found by** two independent testers (models), after a failover and after a switchover. Shards and aggregators stayed at
`/health` 503, with errors about a read-only transaction.

**Cause.** The role was checked only when a connection opened, and a pooler keeps its clients' connections while the server
behind them becomes a standby. The check itself was libpq's, which trusts `in_hot_standby`. PgBouncer reports that value
from its first server connection.

**Fix.** `store/postgresql.py` asks each host with a query. Every transaction's first statement also fails on a read-only
server, which closes the pool's connections. That covers reads too, which would otherwise have come from a standby.

**Cost.** One more round trip for each new connection.

**Test.** `tests/store/test_pgbouncer.py`, with real PgBouncers.
