# Behind a proxy, withdrawals and downloads never reached a working server

- **Found by** an independent tester (a model).
- **Symptom:** With two of three shards unreachable, every withdrawal was false. With an unreachable mirror, every download with `timeout_seconds=20` failed.
- **Cause:** One `CONNECT` could take all of the remaining time, and each call had the same order.
- **Fix:** With several servers, it gets half of that time. Equal shares would be too short for a proxy with a slow resolver.
- **Test:** `test_wait_for_the_proxy_leaves_time_for_other_servers`.
- **Cost:** A withdrawal with several shards needs a proxy that answers in 15 s, instead of 20 s.
