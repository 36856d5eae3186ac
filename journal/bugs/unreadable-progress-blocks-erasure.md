# An unreadable progress or redo file stopped the example app's erasure

- **Found by** an independent tester (a model). It is a regression of `bug-app-empty-enrolment-copy.md`.
- **Symptom:** With `EIO` for either file, every call failed and the deleted messages stayed. `withdraw_phone` failed too.
- **Cause:** `read_phone_run_id`, which the app calls first, and `withdraw_phone` raised for any of three files. Sessions need only the snapshot.
- **Fix:** Both treat those two files as missing if they are unreadable, as sessions do.
- **Test:** `test_unreadable_state_file_prevents_no_erasure_or_withdrawal`.
- **Cost:** If the snapshot is corrupt too, the withdrawal erases the text but cannot be confirmed.
