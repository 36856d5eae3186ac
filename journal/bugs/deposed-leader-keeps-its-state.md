# A deposed leader kept its former state in memory

**Found by** a model that measured the leader's stalls with a million phones: freeing the deposed leader's state took no time at all.

**Cause.** `LedgerNode` kept its finished leader task until it led again. The task's exception has a traceback, whose frames refer to the state. Beside the state that it had loaded since, the process needed twice the memory, which is
1.6 GB more with a million phones and long histories.

**Fix.** The node forgets the task when it ends. Clearing the traceback's frames would not do, since each caller that the exception passes adds its own.

**Test.** `test_deposed_aggregator_frees_the_state_that_it_led`.
