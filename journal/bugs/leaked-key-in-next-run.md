# `init --after` gave no warning of a leaked authority key

An independent tester (a model) upgraded between two runs, the first of which had sent its authority's key to phones (K40).
No command warned (2 of 2). Only `admin` and `shard` checked for the key, and the new run's files were already filtered,
although it trusts the same authority.

`init --after` now runs the same check on the previous run. It costs nothing.
Test: `test_next_run_warns_of_the_private_key_of_an_old_run`.
