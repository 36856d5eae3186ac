# The example app never trained text from a run's final pause

- **Found by** a tester (a model).
- **Symptom:** Messages first passed while the run was paused were missing from the next run.
- **Cause:** The app marked every passed message as used once the phone had any acknowledged step.
- **Fix:** `PhoneResult.untrained_message_indexes` names the messages without a step, and the app marks only the others. A session with an untrained batch tokenizes its messages twice.
- **Test:** `test_text_that_a_paused_run_never_trained_on_goes_to_the_next_run`.
