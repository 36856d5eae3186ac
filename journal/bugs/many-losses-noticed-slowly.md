# The scrubber was slow to report many losses at once

**Found by** the log's simulation with five replicas, seed 6, after a change to the takeover had altered its course. Of 124 lost objects, 11 were still unreported after the limit of 20 s.

**Cause.** The scrubber committed one entry for each loss, and waited for it. And since the collector's listing also names missing packs, the loop over all live objects met many that another loop had already reported, and paused after each.

**Fix.** Losses share an entry, and that loop skips the reported ones. The first guess, the commits, was the smaller part: without them the slowest of 40 seeds still took 20 s, and with both changes 8 s.

**Test.** `test_random_faults_break_no_promise[5-0]`, unchanged.
