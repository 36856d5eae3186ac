# Importing the SQL ledgers

Four releases, in three kinds of store, must reach the commit log.

**One reader.** Every source is first copied, for one run, into a temporary SQLite file. Only that file is converted and read, in plain `sqlite3`. So the original
needs no migration, a command that only reads can import into a temporary log, and SQLAlchemy is no longer needed. The price is the copy. An import of 500,000 steps
with as many phone updates took 54 s (42 s of CPU, 311 MB; one run on a loaded machine, synthetic rows). The time is spread over building records and applying them.
Extrapolated, 50 million steps take 90 minutes.

**One event for each phone, not for each row.** The import built a dictionary, a record and a decoded sketch for each row, and the ledger decoded and encoded the phone and its history for each.
Now rows go from tuples to one event for each phone and stream. 250,000 steps with as many phone updates, interleaved over 1,000 phones, took 25.3 s of CPU before and 12.2 s after (one run each on a
loaded machine, synthetic rows in SQLite). Extrapolated, 50 million steps take 40 minutes. Half of what remains is the copy into the temporary file, which I left alone.

**The fence commits after the copy.** It renames `runs.state`, which every transaction of every release reads, and the same transaction takes the copy and checks it. Fencing first
would lock the old release out of a store that the import then refuses. Fencing one run by changing its ID would make old shards report a rollback.

**Lost rows are refused.** The new ledger derives its counts from the rows, so it would hide a zeroed page of steps, and accept those steps again. The import compares the phones' counts,
the rounds' totals and the rows. Damage in a table that no other refers to, such as the reports, is not found.

**A lost log is not imported again.** The old run is marked after its import. A crash between the two leaves it unmarked; the watermarks cover that case.

**Concurrent imports take no lock.** A later one fences an earlier one in the log. If the loser started again at once, they would interrupt each other for ever, so it waits until the log exists or stands still.

## Which member's data

No single member of `splittune store` is safe to import: it may be a deposed primary with more WAL than its successor, a lagging standby, or an old or zeroed disk.

| Option | Why not |
| --- | --- |
| Ask the operator for a `pg_dump` before the upgrade | It can read a deposed primary, and a user who has already upgraded has no old supervisor |
| Keep the supervisor for one last election | It is what we delete, and its elections can stall |
| **Each member exports its own data before it serves** | Chosen |

A stock server recovers a copy of the data, with an empty archive so that it follows every timeline. The exports are ordinary objects. Each confirmed commit was on two disks, so the newer of
any two intact exports has it, ordered by the old election's rule (last synchronized term, then WAL position). An export whose tables contradict each other counts as no disk.
Equal positions are decided by the number of rows.

Not carried over: the old supervisor's repair of a WAL segment whose transfer was interrupted at a timeline switch, and its detection of histories that two old disks have split.
Both need at least two faulty members at the moment of the upgrade. The phones' receipts still reveal such a loss.

**Wrong at first:** a zeroed `pg_control` makes PostgreSQL report an incompatible version, which I took for a missing installation, so the member refused to start. The version is now checked before the start.

## Checks

CI builds members from stock servers. In addition, each release's own `splittune store` ran a simulation once: its primary was killed, at least 16 more receipts were acknowledged,
and everything was killed. With all four releases (0.1.0 under Patroni 4.1.6), `verify` passed before the import, the run finished, and `verify` passed again.
All twelve pairs of a release's fixture and a kind of store resumed once too; CI keeps six of them.
