# A log beside an old store hid that store's later commits

**Found by** a model's review of 72c04c1f. After an upgrade, a return to the old release from a tar archive, more training and a second upgrade, the run was
open with 12 of 24 steps, and both releases could serve it.

**Cause.** Any existing log counted as proof of the import. Members of `splittune store` had the same mistake, with their marker `imported`.

**Fix.** The old data is pending until it carries its own mark. Pending data beside a log is imported into a temporary log, and the two are compared by their
updates, revocations and rotations.

- If the log has all, the tables are only fenced and marked.
- If only the tables have more, their run replaces the log's, by new entries in the same log.
- If each has more, every command refuses the store. `admin recover` keeps the log.

**Rejected.** A new log in place of the old one: the first upgrade's watermarks would halt it, and old snapshots would hide it. Refusing in all cases: the only remedy
is to delete a log and its watermarks by hand.

**Wrong at first.** The first version relied on the comparison to resume an interrupted replacement. It misses one that ends after the last step but before the last report, so the
log has a flag for that time.

**Cost.** One more connection to the old database in each command, or one listing of the members.

**Two faulty members.** If the newest member's data was damaged, and its partner had an old disk, two intact but old exports were imported in silence. A damaged export
with a later position *and* more steps now stops the import until `store recover`. The position alone would also stop it for a checkpoint. If both disks that had a commit
are old or unreadable, nothing shows that it existed; [split histories](histories-split-in-one-term.md) cannot be told from a deposed primary either. Phones' receipts then halt the run.

**Open.** A zeroed page in a table that no other counts, such as the traffic or the reports, is still imported. PostgreSQL creates zeroed pages itself when it extends a file, so
the files prove nothing. Preferring an older export with more rows would lose rounds, which delete rows. `test_zeroed_page_of_traffic_is_not_imported_in_silence` is expected to fail.

**Tests.** In `tests/upgrade/test_store_import.py`: `test_log_of_an_earlier_upgrade_does_not_hide_later_commits`, the two after it, and the last two `test_members_*`.
