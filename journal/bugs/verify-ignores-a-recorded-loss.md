# `verify` passed a run that refused every update

**Found by** CI. Both cases of `tests/faults/test_store_rollback.py::test_running_servers_stop_a_run_whose_store_is_replaced` failed in one of four full runs.

**How it showed.** A store was replaced by an old copy under running servers. `status` said that it had lost 3 objects, and phones were refused, but `verify` exited 0.

**Cause.** The aggregators had written the missing entries and blobs back from memory, so all 12 steps were in the store. The ledger still recorded the blobs as lost, and `verify` only read the blobs.

**Fix.** `verify` also fails while the ledger records a loss that blocks updates. `tests/audit/test_recorded_losses.py` shows it with a stand-in ledger. On the two failed runs' stores, `verify` now fails. The fault test is unchanged, and then passed 28 of 28 cases under load, which does not show that any took this path.

**Still open.** The record outlived the repair for the seconds until the test ended. The scrubber should clear it within about a second, and why it did not is unknown. If that happens before the test's `verify`, the store is whole and the test fails again, since it expects a loss.
