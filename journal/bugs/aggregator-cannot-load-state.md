# On a slow link, a restarted aggregator never loaded its state

**Found by** an independent tester (a model). A run that trained normally committed no round after one restart of its aggregator.

**Cause.** The optimizer's state, the version, the average and its pending versions are up to 14 vectors. They were read under the
deadline of a round, which writes 2, and each retry began again. Reads of up to 16 MiB of sums, or 32 sums in a prefetch, had the same fault.

**Fix.** Such transfers are bulk transactions. They may take 16 timeouts, and fail after one timeout in which the socket's byte counts
do not change, so a paused primary costs at most two. Sums are read 1 MiB or one at a time.

**Rejected.** Many short transactions would need their own protocol for a consistent state. A timeout that doubles after each failure
wastes the first transfers.

**Cost.** A round at the 1B size takes one round trip for each sum of another process, not for each four. Without `TCP_INFO`, as on a
Unix socket, a paused primary costs a bulk transaction all 16 timeouts.

**Tests.** `tests/store/test_transaction_timeouts.py`.
