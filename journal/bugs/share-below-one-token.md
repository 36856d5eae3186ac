# A first phone with one short message was never admitted (K60)

- **Found by** an independent tester (a model): two idle shards answered `overloaded` for ever.
- **Cause:** a run of at most 30 planned tokens has a fleet limit of 1. Each share was truncated to 0, and a step that
  exceeds the share needs a positive reservation.
- **Fix:** a shard that claims 0 holds a reservation of one token while the other claims leave room. Rounding the claims up
  was rejected: their sum would exceed the limit, and each shard would block the other.
- **Test:** `test_step_is_admitted_if_each_share_is_below_one_token`. No cost.
