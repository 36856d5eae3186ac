# A refused update lost the phone update of a replayed step in its sum

Found by an independent tester (a model), in 3 of 3 real runs with a proxy that only delayed requests.

A replay that ended after new steps was added to their sum. The ledger refused that update because of
[one new step's token count](overlapping-update-malformed.md). The phone replayed the new steps. It replays a step at most once in a session, so it
dropped the replayed one for good. That step never got its phone update, and `verify` passed.

A replay now has an update of its own: `test_refused_update_of_a_new_step_does_not_lose_a_later_replay`.

That alone moved the loss to the miscounted step, in the tester's case. It was replayed before the next `join` had listed its token count, and was
refused again. `test_update_of_a_step_that_a_delayed_attempt_saved_with_more_text_is_a_conflict` shows that.

A second attempt made those replays wait for the `join` after the session's last step. Another tester showed, in 3 of 3 runs, that a run which closed
first then lost the updates of the whole sum. The phone now starts no step after a refused update until it has joined again:
`test_step_of_a_refused_update_is_replayed_before_further_steps`.

The cost is at most one more phone update for each replay, and one `join` for each refusal.
