# Behind a slow proxy, a phone trains but its withdrawal is not confirmed

- **Found by** an independent tester (a model).
- **Symptom:** With three shards, withdrawals are false if `CONNECT` takes 15.2 s, or takes 5 s while the first two shards are unreachable. The phone's text is erased.
- **Cause:** Each attempt gets [half of the remaining time](proxy-uses-all-time.md), and each call has the same order.
- **Failed attempts:** Both sequential rules, all of the time and half of it. Neither covers a slow proxy and unreachable shards in 30 s.
- **Fix:** Each request gets all remaining time. After a second without a reply, the next shard is asked concurrently. The request is idempotent. Downloads keep the old rule, since their 600 s suffice.
- **Tests:** `test_withdrawal_with_several_shards_waits_for_a_slow_proxy`, and `test_withdrawal_asks_the_next_shard_while_the_proxy_is_silent`, which replaces the assertion that the first request gets at most 15 s.
- **Cost:** On a slow link, one more handshake and request per second, with at most one open to each shard.
