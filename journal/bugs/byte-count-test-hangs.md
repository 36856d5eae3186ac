# The test of the reported bytes hung after the aggregators' transport changed

- **Found by** CI, in a full run of e17a3034.
- **Symptoms:** `test_reported_bytes_match_the_kernel_count` reached the timeout of 900 s. Its shard logged "Connection refused" for the aggregator, and outlived the test.
- **Cause:** A bug of the test. It runs the shard and the fleet in a network namespace, and the aggregator outside it.
  It gave the shard sockets of the outer namespace by patching `aiohttp.TCPConnector`, which the [multiplexed transport](../multiplexed-requests.md) does not use.
  So the shard connected inside the namespace, and the phones, whose `max_wait_seconds` is infinite in tests, waited for it.
- **Wrong guess:** a race under load in the new transport, listener or admission. A single copy of the test hangs too.
- **Fix:** The test patches the event loop's `create_connection`. Its assertions and tolerance are unchanged. The shard and the fleet now exit with their parent.
- **Limits:** A transport that bypasses `create_connection` would hang the test again.
- **Test:** `end_to_end/test_simulate.py::test_reported_bytes_match_the_kernel_count`.
