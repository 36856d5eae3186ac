# `set-store --old-store-lost` with a reachable old store

An independent tester (a model) found two failures (2 of 2 each). Both arose because `move_run` compared and closed any old store that answered.

- Pointing a copy of the run's directory at a trial restore closed the original under its running servers. The option is now
  refused if a lease of the run is renewed within 3 s, which is also its cost. Without the option, `set-store` still closes the
  original, since that is what a move is. The manual says how a trial restore gets its URL.
- The documented recovery from an old backup was refused while the halted store was up. With the option, a halted store is no longer compared.

Tests: `test_store_that_servers_use_is_not_closed_as_lost`, `test_halted_store_gives_way_to_an_older_backup`.
