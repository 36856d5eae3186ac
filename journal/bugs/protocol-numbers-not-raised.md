# Two releases shared their protocol numbers

Found by a model as tester. A phone of 72c04c1f got 404 from a newer shard, retried for all of `offline_timeout_seconds`, and blamed the
shard. Servers and commands that met the other release's aggregator exited with "a message is malformed". Nothing was damaged.

**Cause.** The paths and messages changed when a deployment got many runs, but the phones' protocol stayed 4, and the aggregators' 2.

**Fix.** They are now 5 and 3, so the existing refusals apply: "upgrade the client", and "all servers need the same release".
The shard derives the refused versions from the current one.

**Tests.** `end_to_end/test_guards.py::test_old_protocol_is_refused_with_a_code_that_stops_its_clients` and
`aggregator/test_server.py::test_server_of_the_previous_protocol_is_told_to_upgrade`
