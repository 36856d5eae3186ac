# The example app trained messages twice after a new opt-in

- **Found by** an independent tester (a model).
- **Symptom:** 40 samples were saved for 20 messages in a run of one epoch.
- **Cause:** Messages counted as used only when their run closed. A new opt-in is a new phone, which the ledger does not relate to the old one.
- **Fix:** `withdraw_user` also marks them as used, if the storage has space after the erasure.
- **Test:** `test_user_who_opts_in_again_is_not_trained_on_twice`.
