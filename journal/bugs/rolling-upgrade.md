# The documented rolling upgrade crashed old aggregators

**Found by** an independent tester (a model). The operations page said to upgrade one server at a time, and the ledger's page to stop all.
An aggregator of 0.2.0 that took over from an upgraded one exited with a `TypeError`.

**Cause.** A new process migrated the store under running old ones, which check the schema version only at their start.

**Fix.** On PostgreSQL, a migration waits up to 10 s for the database to be unused for 3 s. Otherwise it exits and names the addresses that
use it, and the old servers continue. Every transaction now also checks the schema version, so that a process of this release that was
paused during a later migration exits with a clear error. Both pages give one procedure.

**Cost.** There is no rolling upgrade across schema versions: it would need each release to write the previous format.

**Limits.** A process of an earlier release that is paused during the migration is not noticed. SQLite has no list of clients.

**Tests.** `test_store_is_not_upgraded_while_an_older_server_uses_it` and `test_running_process_refuses_a_store_that_was_upgraded`.
