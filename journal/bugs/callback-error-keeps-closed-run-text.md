# An error in `record_sent_messages` kept a closed run's text

- **Found by** an independent tester (a model). It is a regression of `bug-sent-steps-tracked-twice.md`.
- **Symptom:** With the app's list in a full SQLite database, every call raised `OperationalError`, and all 10 messages stayed on the phone.
- **Cause:** The report at the end of a session preceded the erasure, and only `OSError` was ignored.
- **Fix:** The report follows the erasure, and any `Exception` from it is logged.
- **Test:** `test_failing_record_of_sent_messages_prevents_no_erasure_of_a_closed_run`.
- **Cost:** If that last report fails, or the process is killed between the erasure and the report, the app's list keeps the messages of a step that the closed run refused.
