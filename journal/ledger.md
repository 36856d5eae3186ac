# The ledger's transactions

The problem: many shards and two aggregators write one store whose commits wait for a standby, and any of them
can be paused or cut off in the middle of a transaction. [A state machine](ledger-state-machine.md) has since replaced these transactions.

## Confirming a read

PostgreSQL makes a row visible when its writer's replication wait is cancelled, and `COMMIT` then returns
success with only a warning. A plain read of such a row would acknowledge an update that a failover loses.

| Option | Verdict |
| --- | --- |
| Update one counter row in every transaction | Not built. Its row lock is held through the replication wait, so all shards would commit one at a time. |
| Insert and delete a private row | Not built. No lock conflict, but a dead tuple for every read. |
| `pg_logical_emit_message(true, ...)` | Chosen. It writes a WAL record and takes a transaction ID, so `COMMIT` waits, and it touches no table. The same statement reads `synchronous_standby_names`. |

`tests/store/test_postgresql.py` pauses both WAL receivers, cancels a wait, sees the row in an unconfirmed read,
and checks that eleven operations wait and then report an unknown outcome.

SQLite needs no such write, because a commit becomes visible after its fsync. The exception is recovery, which
exposes a commit whose writer was killed before the fsync; each new connection therefore runs a checkpoint.

## Checking the run's state without a hot row

`SELECT ... FOR SHARE` on the run's row writes a multixact for every commit, and new readers can starve the
transaction that wants to drain the run. Group commits take a shared advisory lock instead, and state changes
take it exclusively. A commit that finds a rollback halts the run with a plain `UPDATE`, because upgrading the
shared lock would deadlock with another shard that does the same. Totals live in the round rows, so commits
share no counter.

## The round

The first plan was to lock the groups, run Adam and insert the version in one transaction. A paused aggregator
would then block the other until its idle timeout, and a 1B round would read gigabytes inside one deadline.
Instead the aggregator sums groups as they arrive, from unconfirmed reads, and computes the round outside any
transaction. One short transaction then swaps the stream's head if its parent's digest is current, deletes
exactly the summed groups, and inserts the version. Group IDs are random, so a group that a failover lost cannot
be confused with its retry.

Two active aggregators would fetch every sum twice. One that sees a version it did not commit only polls, and
takes over when a due round has been pending for one second.

A round's row lists its group IDs. Stamping the round number on each update row instead would need a second index
and would rewrite every row.

## Timeouts

No libpq or server setting ends a query on a paused primary: its kernel acknowledges every segment. A timer
shuts the socket down. The server's idle-transaction timeout is half of the deadline and its lock timeout three
quarters, so that a paused client loses its locks before the transactions behind it give up.

SQLite's busy handler backs off to 100 ms, which favours the newest waiter. Writers poll every millisecond.

## A wrong guess: two IN lists

Duplicates were first looked up with `phone_id IN (...) AND step_index IN (...)`. That matches the cross product,
and with uneven phones more of it exists as the run goes on. With groups of 50 on SQLite the median commit took
29, 42 and 56 ms over three intervals of 20,000 updates, on a loaded machine. A `VALUES` list with a correlated
subquery does one primary-key lookup per key on both back ends.
