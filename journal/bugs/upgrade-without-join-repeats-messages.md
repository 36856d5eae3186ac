# An upgraded app repeats the messages of a killed session of 0.3.0

- **Found by** an independent tester (a model).
- **Symptom:** A session of 0.3.0 was killed after its first commit. Those 3 of 16 messages were saved twice if the upgrade shipped the next run, or the user withdrew and opted in again.
- **Cause:** The app learns [the steps of 0.3.0](upgrade-forgets-sent-step.md) only from a session that joins their run or finds it closed. Both cases erase the state without one.
- **Fix:** The app [reads the sent messages from the state](cutoff-covers-untrained-messages.md) before it installs a shipped run or starts a session.
- **Test:** `test_step_of_a_killed_session_of_0_3_0_is_not_repeated_in_a_shipped_run`.
- **Open:** A withdrawal that is the upgraded app's first call still erases the state unread, for the reason given there.
