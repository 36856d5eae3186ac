# A phone failed although a server worked (K68)

Found by an independent tester (a model). The fourth case, behind nginx, is in [lost-requests.md](lost-requests.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A name with two addresses, the first one paused: every call failed | An address was dropped only after a failed TCP connect, and each race began with the first | Any failed request, and a 5xx reply to `join` or a download, moves the address to the end of the cached list | `test_next_request_avoids_an_address_that_accepts_tcp_and_is_silent`, `test_join_uses_the_second_address_after_a_server_error` |
| A proxy whose lookup takes 5 s: every call failed | The 3 s connect timeout covered the answer to `CONNECT` | That answer has 20 s | `test_slow_lookup_of_the_proxy_is_outside_the_timeout` |
| A static server sent a few wrong bytes: the shard was skipped for a day | The shard completed the partial file, and both were blamed | A mixed file blames nobody. Each server then fills its own partial file, so blame is exact | `test_wrong_bytes_of_one_server_do_not_exclude_the_other` |

Cost: behind a proxy that hangs on a dead shard's address, a new connection fails after 20 s instead of 3 s. After a mixed
mismatch, a change of server does not reuse the other server's bytes of that file.
