# An interrupted withdrawal could keep the history

- **Found by** an independent tester (a model).
- **Symptom:** After a kill during a withdrawal, the repeated call returned true and left `history.jsonl` and `splittune-sent-batches`. Every later session refused that history as an app's file.
- **Cause:** The history's signature expected `time` before `format_version`, unlike the written events. The files were also deleted in a set's order, so one without a signature could be last.
- **Fix:** The signature accepts either order, and the files with a signature are deleted last.
- **Tests:** `test_interrupted_withdrawal_is_completed` and `test_history_alone_is_recognized_as_phone_state`.
- **Cost:** None.
