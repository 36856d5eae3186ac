# A moved phone waited a second time for a store that was cut off

**Found by** a model that measured the loss of a zone: 9 of 17 moved phones had their first receipt after 10.3 s instead of 5.5 s.

**Cause.** Their new shard began to read a reference from the unreachable member 4.3 s into the outage. Its uploads timed out at 5.3 s, but the read kept its own 5 s.

**Fix.** When one call to a store times out, all that wait for it get the 0.1 s of a failing store. A timeout of 1 s for reads lost: it would turn large pages, and any
overloaded machine's reads, into keyframes. A shard without an earlier call to that member still waits for 5 s once.

**Test.** `test_read_ends_when_an_earlier_call_to_the_hung_store_times_out`.
