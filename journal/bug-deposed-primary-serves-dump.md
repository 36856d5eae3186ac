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

**Cost.** One connection on the primary, with ten small queries a second.

**Test.** `test_deposed_primary_with_a_paused_supervisor_is_not_selected_by_the_url`.
