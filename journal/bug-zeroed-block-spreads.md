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
comparison or clone keeps failing suspects the new primary, which [resigns](bug-primary-that-cannot-commit.md) if all do.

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

**Open.** Damage under a primary that is already serving reaches the standbys with its next write to that page. Stock
PostgreSQL has no hook with which a standby could refuse a record. An expected failure in the same file shows it.
