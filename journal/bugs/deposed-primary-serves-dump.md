# A deposed primary served a stale dump

**Found by** an independent tester (a model). With only the primary's supervisor paused, the others elected a successor.
The old server stayed read-write, so the URL selected it: `pg_dump` exited 0 with 0 of 6 steps, and `status`, `verify`
and `export` failed.

**Cause.** Only its own supervisor demoted a server.

**Fix.** `replication/fence.py`. A session in the server watches the supervisor's steps and the standbys' confirmations.
When both have stopped for the peer timeout, it makes the server read-only and ends the clients' sessions. A supervisor
that resumes then demotes it. Fencing from the successor was not built, because it fails in a partition.

**Limit.** This is a timeout, like the one that starts the election, so a dump that begins within seconds of that election can
still read the old primary. `set-store` refuses such a dump. No commit depends on the fence.

**Failed attempt.** No timeout closes that window, because a paused server can resume after any delay, and answer before its
fence runs. So the check must be part of the login. A lease as the role's `VALID UNTIL` is one, but libpq does not try the next
host after a failed authentication. With the lease expired on one lagging standby, `pg_dump` failed although the primary was
healthy. Login triggers need PostgreSQL 17. Only a commit proves that a server is still the primary, and `pg_dump` makes none.
`test_deposed_primary_is_read_only_before_its_successor_is_promoted` is expected to fail.

**Second failed attempt,** a prototype outside the supervisor. `pg_dump` locks every table, so a session kept an exclusive lock on
an empty table, and released it only with each replicated commit. On the deposed primary, the dump then waited instead of exiting 0
without the newest row. But a dump holds its lock to its end, so on a healthy primary a second dump waited for a slow first one
(one run each, with a control). The table would also be in every dump, and a server that is paused between a confirmation and
the next lock would still answer. It was not kept.

**Cost.** One connection on the primary, with ten small queries a second.

**Test.** `test_deposed_primary_with_a_paused_supervisor_is_not_selected_by_the_url`.
