# A lost request hung a session for 30 minutes (K68, N4)

- **Found by** an independent tester (a model): behind the shipped nginx.conf, a first `join` went to a paused shard and its
  pings to a healthy one. One dropped flow behind any proxy had the same effect.
- **Cause:** a reply to `ping` was taken as proof that the request was being handled.
- **Fix:** after 4 s of silence, `ping?pending=PATH` asks the shard whether it handles that request. Two denials fail it, and
  the phone stays on its shard. Older shards ignore the query, so the protocol's version is unchanged. nginx.conf keeps
  no idle connections for `location /`, so a paused shard fails the handshake and nginx asks the next.
- **Rejected:** a reply timeout. A pass of a large model can take minutes, so any fixed value fails work that would succeed.
- **Tests:** `test_dropped_flow_fails_although_probes_succeed`, `test_request_that_the_shard_holds_is_not_given_up`,
  `test_first_join_through_nginx_passes_over_a_paused_shard`.
- **Cost:** one more ping after 4, 12, 28 and 60 s of a request's silence, then every 32 s. nginx makes a TLS handshake with a
  shard for each first `join` and package file.
