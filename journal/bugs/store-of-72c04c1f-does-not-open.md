# No store or backup of 72c04c1f opened

Found by two models as testers. Every command and the aggregator exited with "this release reads ledger format 5, but not this store".

## Cause

The change to many runs altered the events and the snapshots, and kept the format's number. Some rows would have decoded wrongly instead of failing: `owns_token` as `is_revoked`, and `moved_to` as `is_archived`.
The log's own manifests changed too. One of 72c04c1f lists no unpacked entries, so all entries before it would have passed for packed, and the collector would have deleted their only copies.

## Fix

The format is now 6. `ledger/format_5.py` converts the earlier records as they are read. The first leader of this release appends `DeploymentCreated`, which ends them, and stops any aggregator of 72c04c1f.
The log's own format is now 2, since that commit's `backup` took packed entries for lost ones.

| Option | Why not, or why |
| --- | --- |
| Import into a new log, as from SQL | Watermarks name positions of the old log, so each would halt the run, and ignoring them would let an old copy pass. Each backup would need its own import. |
| Always start from its snapshots | The entries before a snapshot would be a third kind, neither packed nor in memory, which the collector, the scrubber and every copy would have to know. |
| **Ignore the snapshots, and replay the log** | Chosen. 72c04c1f deleted no entry. The first leader packs them all, and then writes a snapshot. |

The cost is that each process reads the whole log into memory until then.

A model as tester broke the first version twice:

- A log that had lost an entry before its snapshot trained under 72c04c1f, but no longer opened, and `recover` kept 3 of 120 steps. Such a log now falls back to the converted snapshot.
  The entries before that stay unpacked. The collector leaves them, backups omit them, and `verify` fails at the gap as it did before.
  A model's test of that omission showed that `backup` failed at its read-back until a leader had written a new snapshot, since it ignored the old one. It now copies the snapshot that it has loaded.
- A leader appended `DeploymentCreated` to a log that `set-store` had closed, which then had a record that its successor lacked. It now waits until the log is opened again.

Tests: `test_format_5.py` and `test_damaged_format_5.py` in `tests/upgrade/`, on stores, a backup and a watermark that 72c04c1f wrote.
