# Behind a slow proxy, a phone trains but its withdrawal is not confirmed (open)

- **Found by** an independent tester (a model).
- **Symptom:** With three shards, withdrawals are false if `CONNECT` takes 15.2 s, or takes 5 s while the first two shards are unreachable. The phone's text is erased.
- **Cause:** Each attempt gets [half of the remaining time](bug-proxy-uses-all-time.md), and each call has the same order.
- **Not fixed:** Sequential attempts cannot cover both a slow proxy and unreachable shards in 30 s. Concurrent ones were not tried. The earlier rule was worse, since it failed behind a fast proxy too.
- **Test:** `test_withdrawal_with_several_shards_waits_for_a_slow_proxy`, expected to fail.
