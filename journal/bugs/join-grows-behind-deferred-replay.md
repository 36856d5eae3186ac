# `join` grew until no step fitted `max_bytes`

- **Found by** a developer (a model), with the case of [byte-limit-overrun.md](byte-limit-overrun.md).
- **Symptom:** A phone stopped at 108 of 562 steps, where the reply to `join` had 6.6 kB.
- **Cause:** Each `join` listed all steps from the first uncovered one, and a deferred replay stays uncovered until the end.
- **Fix:** A step that `join` has listed as uncovered is asked for again only after the phone has held its gradient. If that record is stale, the step is replayed once more, which saves nothing twice.
- **Not changed:** An overrun whose step was saved still counts towards the backoff. Without it, a limit that fits no cut gradient would save a step without a phone update in every session.
- **Test:** `test_join_does_not_grow_behind_a_deferred_replay`. The original case passed 2 of 2 runs at the limit at which it had failed.
