# A client of 0.6.0 blamed its URL for the members' new protocol

- **Found by** a model as tester, in 3 of 3 runs. No release had it.
- **How it showed:** against upgraded members, an old shard or command said "it is the same member as X; the url must name three different ones".
- **Cause:** the members' HTTP refusal lacked the header `Splittune-Member`, which old clients compare before they read the status.
- **Fix:** the refusal names the member, so the client prints its text, which asks for the upgrade (423a29ac).
- **Test:** `tests/replica/test_server.py::test_earlier_release_is_refused_clearly_at_either_end`.
