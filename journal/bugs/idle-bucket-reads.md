# The scrubber and the sweep kept reading an idle bucket

**Found by** a model's review of 72c04c1f, as 33 billed LISTs a second from the aggregators' polls and renewals. At f48a332c, the same script counted 42 requests a second, or $467 a month. The scrubber and the reference sweep had been added since.

**Cause.** Both ran at a fixed rate, whether or not anything had changed, and the collector's listings grew with the live objects.

**Fix.** On a bucket, all three pause while the log does not grow. With the aggregators' changes, the script counts $29 a month in its first seconds, and 1.8 requests a second after a minute.
[The journal's entry](../ledger-cost.md#an-idle-bucket) has each part, and the cost. The review's other finding, that a commit on MinIO slows down with the log's length, had been fixed by packs: its script shows 2.3 and 2.1 ms for 600 and 20,000 entries.

**Tests.** `tests/commitlog/test_request_costs.py`, and `test_bucket_is_swept_seldom_until_the_log_grows`.
