# Sessions that stopped at their first step replayed it for ever

- **Found by** an independent tester (a model): 1 of 3 steps and no phone update after 6 sessions.
- **Cause:** A replay's receipt also called the observer, and counted for `steps_per_session`. The stop then cancelled the replay's backward pass.
- **Fix:** Only a newly saved step calls the observer, and a simulated phone counts those calls.
- **Test:** `test_observer_is_not_called_for_a_replay`.
- **Cost:** Such a session also runs its replays, so it is longer.
