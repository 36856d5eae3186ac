# One zeroed block erased steps on all three members

**Found by** an independent tester (a model). A stopped member's table file had one block zeroed, or was truncated. The
member rejoined and was later elected. Acknowledged steps then disappeared from all three disks.

**Cause.** The supervisor knew only checksum failures. PostgreSQL takes a zeroed page or a short file for free space. The
primary initializes that page again, and the WAL record does the same on the standbys. `pg_xact` has no checksums at all:
zeros there turn commits into aborts, and hint bits and vacuum spread that.

**Options.**
- *Clone every returning member.* After a restart of all three, the damaged one can be the source.
- *Check one disk by itself.* Zeroed pages also occur legitimately, after an extension or a crash.
- *Compare detached members before the election.* Their WALs end at different positions, so a vacuum's truncation looks
  like damage.

**Fix.** `replication/comparison.py`. Once in each term, a standby that has caught up takes a checkpoint on the primary and
on itself, and reads the page headers and `pg_xact` of both. A server is damaged if it lacks a page, or a write to one, that
the other has from before the checkpoint, in three readings. It then counts as an empty disk, and its data is set aside.
A standby counts only after its comparison. A new primary rejects clients and is read-only until then, and nobody clones
it while a comparison is possible. A standby that stayed up is compared too, because its disk can fail while it runs.

Without the checkpoints, the intact server may have the page only in its cache. Page LSNs alone are not compared: two
backends can log the same page's hint bits, and only the first sets the primary's LSN.

A comparison that cannot finish must not stop the store. A file that cannot be read counts as damage. A member whose
comparison or clone keeps failing suspects the new primary, which [resigns](primary-that-cannot-commit.md) if all do.

A second independent tester (a model) broke that fix in three ways:

| Fault on one member | Result | Fix |
| --- | --- | --- |
| A zeroed `pg_xact`, then its election after a clean stop | Autovacuum removed committed rows on all three before the comparison. The test had turned vacuum off. | Autovacuum is off until the comparison |
| A page written at another block's offset | It looked newer, so both intact members were called damaged | A page is evidence only if its checksum is valid |
| A paused checkpointer, then a failover | The comparison waited without end | A server whose checkpointer is paused for 10 s restarts |
| None: a clone had copied a dropped table's file | The intact primary was called damaged | Files of dropped tables are ignored on both sides |

By reading, an extra commit bit on one member also condemns the others. The store then waits, and deletes nothing.

**Cost.** Each failover waits for two checkpoints and one read of all tables. The times in `docs/operating/store.md` are from before this fix.

**Test.** `tests/replication/test_undetected_damage.py`. The tester's script, with and without `--truncate`, loses no step.

## Damage under a serving primary

A table of 1,000 rows in five pages was damaged on the primary's disk, with a cold cache. The cells are the rows that a standby
kept, in one run each on PostgreSQL 15.

| Damage, and the next operation | WAL record | Defaults | `vacuum_truncate = off` | `wal_consistency_checking` | `pg_prewarm` |
| --- | --- | --- | --- | --- | --- |
| Last page zeroed, vacuum | `TRUNCATE` | 904 | 1,000 | 904 | 1,000 |
| Last page zeroed, insert | `INSERT+INIT` | 904 | 904 | 904 | 1,000 |
| Inner page zeroed, vacuum | None | 1,000 | 1,000 | 1,000 | 1,000 |
| The same, and then an insert | `INSERT+INIT` | 774 | 774 | 774 | 1,000 |
| Last page cut off, vacuum | None | 1,000 | 1,000 | 1,000 | 1,000 |
| Last page cut off, insert | `INSERT+INIT` | 904 | 904 | 904 | 1,000, and the insert fails |

No full-page image took part. No setting stops the insert. A cached page is safe, but the cache cannot hold every store.
Stock PostgreSQL has no hook with which a standby could refuse a record, and a standby confirms a record before it replays it.
A delayed replay would thus leave one copy with the old rows and another with the new ones, at the same addresses.

**Failed attempts** to refuse the write, each with the last page zeroed and with it cut off. The standby kept 904 rows in all eight runs.

| Idea | Why it fails |
| --- | --- |
| A unique index, or one on a constant, which gets a second entry for the same row address | PostgreSQL accepts that entry |
| A constraint that rolls the insert back, for which an explicit rollback stood in | The standby replays `INSERT+INIT` of an aborted transaction too |
| `synchronous_commit = remote_apply` | The replay initializes the page without reading it, so it cannot fail |

So no check after the insert helps, and no query before it can name the page that it will select.

**Fix, in part.** The standbys are intact until the primary writes to that page, and a page outside the cache is seldom written.
So each standby repeats its comparison every five minutes, or after 50 times its duration if that is longer. That also finds
damage under a running standby before it is elected. `test_damage_under_a_serving_primary_is_found_by_a_later_comparison` shows it.
In one run under load, a primary with a zeroed page was replaced after 310 s, with an outage of 2.2 s and no lost row. In 401
comparisons during inserts, deletes, vacuums, truncations and drops, none reported damage.

**Cost.** In each interval, each standby causes a checkpoint and a read of all tables, on itself and on the primary.

**Open.** A write before the next comparison still erases the rows everywhere, and until then the primary's reads lack them.
`test_file_that_is_truncated_under_the_primary_erases_no_copy` is expected to fail.
