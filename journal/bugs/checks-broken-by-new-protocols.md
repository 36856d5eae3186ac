# Checks that the changes for 0.7.0 loosened or broke

Models as testers found these. None was a fault of a release.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the workload of the test that `tests/rpc/test_overload.py` replaced, 499 of 2,400 phones joined | The new test's leader was five times faster, which hid that a shard's [window of calls](../multiplexed-requests.md#design) no longer adapted | The window adapts, and the test has its former workload and limits (b4230f1d) |
| A batch that committed after every call passed the test of shared commits | The test counted only the batches' sizes | It counts the commits again (b4230f1d) |
| Tests with `tests/replica/commit_load.py` failed once their load passed 1,024 commits | It took every live blob for its own, and packs now fill at 1,024 entries instead of 4,096 | It keeps only names under `blobs/` (2cc6f321) |
| `.ci/check-wheel` and `.ci/check-arm` exited with 1, without a message | They expected `status` to fail in the phone distribution, but it no longer imports aiohttp | `.ci/run-installed` runs `export`, which needs torch (b7e81c39) |
