# `set-store` accepted a stale copy

Found by an independent tester (a model).

A dump from a lagging standby had 2 of 6 steps, and the command checked only that the run existed. It now compares both stores under the lock of the run. If the old store cannot be read, it only warns.

Test: `test_stale_copy_of_the_store_is_refused`.
