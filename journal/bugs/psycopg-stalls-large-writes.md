# Large writes hung with psycopg 3.2

**Found by** an independent tester (a model): on a 200 Mbit/s link, `init` timed out with psycopg 3.2.13, which the requirements allowed.

**Cause.** `_pipeline_communicate` of that release ignores an incomplete flush, and then waits for the reply.

**Fix.** Require 3.3.11, the tested release. `>=3.3` was the first guess, but the source of 3.3.0 has the same loop.

**Test.** `test_requirements_exclude_releases_of_psycopg_whose_large_writes_stall`.
