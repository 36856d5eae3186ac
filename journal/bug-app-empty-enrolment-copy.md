# A lost package and a damaged enrolment copy stopped the example app

- **Found by** an independent tester (a model).
- **Symptom:** No download, erasure or confirmed withdrawal.
- **Cause:** The app used `current-enrolment.json` whenever it existed.
- **Fix:** It uses the shipped file unless the copy is valid JSON.
- **Test:** `test_shipped_file_replaces_a_damaged_copy`.
- **Cost:** None. If the shipped file is from an earlier run than the state, training still needs an update of the app.
