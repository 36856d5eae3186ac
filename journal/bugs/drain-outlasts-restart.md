# A drain outlasted a restart after SIGKILL

**Found by** an independent tester (a model), as a lead, and reproduced on real processes. A shard that was killed during its drain
and started again refused its phones, and exited with status 0 within 16 s. The manual says that a restart ends a drain.

**Cause.** Only the release of the lease cleared `is_drain_requested`. A kill, or a store outage at the exit, skips that release.

**Fix.** A starting shard clears the request before it reads its first view, and so before it writes a lease. A request to a running
shard still outlasts the expiry of its lease.

**Test.** `test_restart_ends_the_drain_of_a_killed_shard`.

**Cost.** One transaction at each start. A shard that crashes during a drain and is restarted by its service manager must be drained again.
