# An aggregator kept connections without a token

**Found by** an independent tester (a model): 400 unfinished request heads were open after 75 s, and held 994 MB. A second lead was
that a half-uploaded submission kept its part of the 1 GiB limit for ever.

**Cause.** The aggregator listened with aiohttp's defaults, and read bodies without a timeout.

**Fix.** It uses the shard's listener, with its limits on the size, age and number of such connections. A submission must arrive within
`timeout_seconds`, after which its shard has given up anyway.

**Tests.** `test_connection_without_a_token_is_closed` and `test_half_uploaded_submission_times_out`.
