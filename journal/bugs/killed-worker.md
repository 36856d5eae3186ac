# One killed pass worker killed its shard (K20)

Known from the design of the pass processes. The shard killed itself on purpose, since it cannot fork once it has
threads. An aggregator likewise exited without its optimizer's child.

**Fix.** The workers hold no state. A call whose worker has exited is repeated in another, and without any worker
the server computes in its own threads. `pass_processes` counts a shard's workers that have not failed a call.

**Tests.** `test_shard_continues_without_killed_workers`,
`test_parts_in_workers_give_the_results_of_a_whole_pass` and
`test_parent_computes_the_same_weights_after_its_child_is_killed`.

**Cost.** The server is slower until its next restart: no worker is replaced.

An independent tester (a model) then paused a worker, which stalled the whole fleet for as long as it was observed, 120 s. The call had no
timeout, and a pass can take minutes. A worker that is stopped for 5 s is now killed: `test_call_of_a_paused_worker_is_repeated_in_another`.

## A shard took its lease before it could serve

A test of rebalancing failed now and then, and was made to wait: a phone that was sent to a starting shard was
refused there. The shard read its versions only after its first renewal. It now reads the run without a lease first,
which costs one transaction. The wait is removed. Test: `test_shard_takes_no_lease_before_it_can_serve`.
