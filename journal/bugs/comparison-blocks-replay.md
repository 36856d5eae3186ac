# The periodic comparison blocked the replay, and both healthy standbys were cloned

- **Found by** an independent tester (a model). With slow reads on the standbys and a client that used temporary tables, commits stopped for 54 s.
- **Cause:** One statement read all tables. The replay waited for its snapshot, and counted as stalled after 20 s.
- **Fix:** Each statement reads at most 32 MiB.
- **Rejected:** With `hot_standby_feedback`, an absent standby's slot would block vacuum. A short `max_standby_streaming_delay` could cancel every comparison.
- **Test:** `test_large_file_is_read_in_several_statements`. In the tester's script, the longest gap between commits is 0.7 s (one run).
- **Cost:** One round trip for each 32 files or 32 MiB.
- **Fault in that fix,** suspected by a review (a model): if a file was truncated and extended during the read, later headers moved to other indices, which could hide damage until the next comparison. Each chunk now has its offset. See `test_headers_keep_their_indices_if_a_file_is_truncated_and_extended`.
