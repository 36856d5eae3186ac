# Each silent shard address cost a new phone 3 s

**Found by** a model that read the client while profiling it.

**Cause.** The download tried the shipped addresses in turn, each with the connect timeout. The first `join` then drew from the same list again.

**Fix.** The download races the shards' TCP handshakes, and the `join` starts with a shard that the link has reached. A shorter first timeout was rejected, since it would pass over the only live shard on a slow link.
[More](../phone-step-cost.md#silent-addresses).

**Test.** `test_new_phone_passes_over_a_silent_shard`, which fails at f48a332c.
