# One 16-bit step throttled a shard's keyframes until it restarted (K72)

- **Found by** an independent tester (a model): 39 steps in 40 s before one valid 16-bit step, and 6 after it.
- **Cause:** every reservation used the highest cost per token that any phone ever had.
- **Fix:** the estimate is the maximum over the last 64 phones of the last minute. A single phone above twice the second
  highest cost raises only its own estimate. Two such phones raise it for all, so a common change is followed at once.
- **Tests:** `test_one_phone_does_not_raise_the_estimate_of_others`, `test_estimate_follows_two_phones_and_returns_after_they_leave`.
- **Cost:** the first expensive step of each of two phones exceeds its reservation, instead of one. The excess is counted
  in the window and delays later steps.

## Keyframes above the estimate (open)

The shard learns a frame's size only when it arrives. The one bound that it knows before is the 16-bit size, and reserving that leaves 75 to 92% of
the budget unused ("No learning" in [admission.md](../admission.md#keyframe-budget)). Reading a large body later would not help, because the
socket's buffer receives it anyway. A limit on the bytes in each grant would work, but every client must
obey it, and repeat the step if its second frame exceeds it. That was not built.
