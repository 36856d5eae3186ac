# A finishing run waited for phone updates, but refused their replays

**Found by** an independent tester (a model): 3 of 1,356 steps lost their reply in the last second of the cool-down. Their phones
returned four times before the run was sealed, and got `run_paused` each time.

**Cause.** [After the cool-down](finish-refuses-phone-updates.md), shards refused every offer, also that of a saved step.

**Fix.** They admit a step that the ledger has saved. Its replay adds no tokens.

**Cost.** After the cool-down, each offer reads the store once, and an admitted one twice.

**Test.** `test_only_replays_are_admitted_after_the_cool_down`.
