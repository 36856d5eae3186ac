# A silent proxy made calls exceed their timeouts

- **Found by** an independent tester (a model).
- **Symptom:** `withdraw_phone` took 40 s instead of 30, and a download with `timeout_seconds=5` took 20 s.
- **Cause:** Each `CONNECT` waited 20 s, whatever time the caller had left.
- **Fix:** Both callers pass their remaining time.
- **Test:** `test_wait_for_the_proxy_ends_with_a_download_or_withdrawal`.
