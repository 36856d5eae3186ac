# A finishing private run sealed without a phone update that it had refused

- **Found by** an independent tester (a model): after one lost reply in the last round, the phone stayed online and got `ahead_of_run` 9 or 10 times.
- **Cause:** A shard refused the replay while the step's own update was in the open round. After the cool-down nothing fills that round, so it closed after up to 60 s, and the run drains after 15 s.
  A phone update that must follow the same phone's earlier one waits for the same round.
- **Fix:** A replay is admitted at any time, and after the cool-down a private round closes once it has been idle for 2 s.
  The wait for phones' retry hints also kept short private rounds open, for up to 5 minutes. It now has a timer of its own, which delays only the draining.
- **Tests:** `test_private_run_admits_the_replay_of_a_step_in_its_open_round`, `test_phone_update_that_awaits_the_last_private_round_is_saved_before_draining` and `test_short_private_round_closes_while_draining_is_deferred`.
- **Cost:** An offer that is refused with `ahead_of_run` reads the store twice instead of once.
