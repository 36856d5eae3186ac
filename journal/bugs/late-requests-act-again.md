# Repeated and late requests acted again

Found by a model's review of 72c04c1f, and the last row by a model as tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `pause` that had timed out on a cut-off shard took effect after a later `resume` | The kernel delivered it when the partition ended. Being idempotent does not make a request safe after another. A late rotation would likewise revive a retired secret, a late `set-store` reopen a closed store, and a late `recover` end a halt. | Each operator's command names the one that it follows, and does nothing otherwise |
| A failover during `rotate signing-key` halted the run | The retry added the salt twice, so phones got the retirement proof of the current key | The same. In a log that already has the salt twice, that proof is no evidence of a loss. |
| A late renewal replaced a valid lease, or followed its release. Two processes with one `--id` took the lease from each other, and neither saved a step. | Any other lease number replaced the lease | A report names its process. Only one that has just started takes another's lease. The earlier one is refused, says why, and fails its health check until the lease is free. |
| One `join` with a credential from another run halted a run | Credentials now span the deployment, but counted as proof of enrolment in the run | It is refused. Only a receipt or a version stamp proves a loss. |

## Options for commands

| Option | Why not, or why |
| --- | --- |
| The expected run state | A late `pause` expects `open`, and finds it again after `resume` |
| Remember each command's ID | A command that failed, and arrives after a later one, is unknown |
| The shard reads a counter, and sends it | The request can also be late on its way to the shard |
| A deadline | Safety would rest on clocks |
| **The sender names the last command** | Chosen. It costs one more round trip, and an entry also for a command that changes nothing. |

A model as tester broke the first version, which kept only the last ID. A `pause` whose reply was lost could not tell that it had been applied once a `resume` followed, and was sent again.
The ledger now keeps 64 IDs, and the fallback to the store uses the ID that the shards got.

A shard's halt names the deployment's generation, so a late one does not undo a recovery.

## Open

A phone's plan and its `leave` have no sequence number. A late plan replaces a newer one until that phone's next `join`, which changes only the schedule's estimate. A late `leave` can cost keyframes.

Tests: `tests/ledger/test_repeated_requests.py` sends every command again after each later one, and fails for a command that it does not send. The `test_late_*` and `test_later_of_two_processes_*` tests are in
`tests/aggregator/test_server.py`, and those of proofs and credentials in `tests/shard/test_authentication.py`.
