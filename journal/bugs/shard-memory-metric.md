# A shard's memory metric omitted its worker processes (T5)

Found by reading. `resident_bytes` was the main process's RSS, so the dashboard and the promise check `shard_limits`
missed the processes that compute passes. It now adds their PSS, measured every 5 s in a thread. That counts a page
which they share with the shard up to twice. The check's limit is unchanged.

**Test.** `test_resident_bytes_include_the_workers`.
