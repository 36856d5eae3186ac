# The last phone returned long after all others

**Found by** a model in a run of [object-stores.md](../object-stores.md): on an overloaded machine, the last phone returned after 22 minutes, and the run waited for it.

**Cause.** That run's records are gone, so this is the likely one. A hint is the tokens before the phone's turn over the shard's present rate. After a slow period, the others finish far sooner than that. In the
discrete-event simulation, commits of 5 s for 170 s made a run of 93 processor seconds last 749 s, of which 280 s were for the last 1% of the tokens.

**Fix.** A hint is at most 8 s plus the time of the shard's remaining tokens at its peak rate, and an idle shard paces no phone. The run then takes 291 s. A shard that has never been fast still gives long hints.
[fleet-scheduling.md](../fleet-scheduling.md) has the options.

**Test.** `test_last_phone_returns_soon_after_a_slow_period_near_the_end`.
