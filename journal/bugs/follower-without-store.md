# A follower without the store stayed healthy and in use

A model as tester found it in 04c5214f, which gave followers the log [in their renewals](../receipt-latency.md). No release had it.

**How it showed.** With 13 shards and three aggregators, both followers were cut off from the store. They kept `/health` at 200, and no receipt came in 40 s, although the leader and the store worked.

**Cause.** A follower stops renewing when a read of the store fails, and it no longer read the store. So the leader kept listing it, and a large fleet sends the leader no submission.

**Fix.** It reads the store every 4 s. In the tester's script, `/health` is 503 within 10 s, and receipts resume after 11.2 s, against about 10 s at f48a332c. Each follower costs an idle bucket 0.25 requests a second.

**Test.** `aggregator/test_idle_servers.py::test_follower_without_the_store_fails_its_health_check_and_leaves_the_fleet`

## Shards that reached no follower

The same tester found that a large fleet saved nothing while its shards reached the leader but no follower, also at f48a332c. Shards never sent the leader a submission, to spare it their handshakes.
It is now their last choice. The test is `aggregator/test_slow_leader.py::test_large_fleet_uses_the_leader_only_after_all_known_followers`.
