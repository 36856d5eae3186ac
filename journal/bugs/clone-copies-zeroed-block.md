# Clones copied a standby's zeroed block to all three members

**Found by** an independent tester (a model). One block was zeroed under the sole standby. The primary was partitioned, and
the third member returned with an old or empty disk. The standby was elected, and both others cloned it. In 4 of 4 runs,
17 to 35 confirmed rows were then missing on every member.

**Cause.** The [comparison](zeroed-block-spreads.md) needs a member that can stream. Without one, the new primary was
compared only with its own clone.

**Options.**
- *Compare the old data before the clone.* An empty disk has none, the former primary can return after the first commits,
  and against an older disk a vacuum's truncation looks like damage.
- *Wait for an independent copy.* A sole standby must be able to continue with an empty disk.
- *Keep a list of each member's pages.* Only the WAL tells a truncation from damage, so the supervisor would parse all of it.
- *Check one disk against itself.* That was rejected earlier, because zeroed pages also occur legitimately. But no index
  refers to those, and each table of the ledger has a primary key, except the one row of `schema_version`.

**Fix.** `replication/integrity.py`. When a member clones a primary that has not served yet, that primary takes a checkpoint
and reads its files. Each block to which a B-tree refers must be initialized. `pg_xact` must have its full length, no invalid
status and no zeroed 4 KiB block. The clone replaces no data until then. A primary that fails
serves nobody, and resigns when a member with its WAL returns.
Resigning at once would repeat the election, with a new WAL segment each time.

**Cost.** One read of the indexed tables and their indexes, during the clone. Other failovers are unchanged. If every remaining
copy is damaged, the store now waits.

**Test.** `test_clones_do_not_copy_the_damage_of_a_new_primary`. The tester's scripts lose nothing and need no operator, in one
run each with the old disk, with the empty disk, and with phones (244 receipts).

**The intact copy is kept.** A member whose WAL was a prefix of the new primary's, but too old to stream, deleted its data after the
clone. If the check had missed damage, that was the last intact copy. It is now set aside as `*-unconfirmed`, at the cost of its
disk space. Restoring rows from it is manual. See `test_clone_of_a_damaged_primary_keeps_the_intact_data_that_it_replaces`.

**Open.** Each has an expected failure in `tests/replication/test_undetected_damage.py`.
- One disk has no evidence of an outdated page, of a few lost statuses in `pg_xact`, or of a lost block in a table without an index.
- The check does not protect a serving primary. Its next insert can initialize the lost page again, and the standbys replay
  that before any periodic check runs. The index then refers to a valid page.
