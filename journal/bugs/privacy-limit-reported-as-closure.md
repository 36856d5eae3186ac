# A phone at its privacy limit reported an open run as closed

**Found by** a tester (a model), by reading. `is_run_closed` was true with no `next_run_url`, and the phone erased its text.

**Cause.** Shards refuse a step above `max_phone_token_count` with `run_closed`, which the phone took for the run's state.

**Fix.** In a private run, that refusal ends only the phone's new steps. The `join` that follows says whether the run is closed.

**Cost.** The text stays until the run closes, and each later session asks for one admission.

**Test.** `test_phone_at_its_privacy_limit_replays_and_awaits_the_end_of_the_run`.
