# An acknowledged step never trained the phone's adapters after a kill or a lost reply

- **Found by** a model's review of 72c04c1f: 11 of 189 steps after three kills.
- **Cause:** The replay was deleted, although the measurement had missed its condition.
- **Fix:** [One replay of each such step](../phone-updates.md#one-replay-on-the-phone-alone). With 13 kills, the steps without an update fell from 4.0% to 0.
- **Test:** `test_step_of_a_crash_is_replayed`, `test_steps_with_lost_replies_are_replayed_once`.
