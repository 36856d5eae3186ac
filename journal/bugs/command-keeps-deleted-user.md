# `splittune phone` kept the text of a user without rows

- **Found by** a tester (a model).
- **Symptom:** It refused the data file, and the stored text stayed.
- **Cause:** A user without rows was taken for a mistyped `--user`.
- **Fix:** The state directory records a digest of its user. For that user, or without such a record, no rows mean an empty list.
- **Test:** `tests/phone/test_command.py`.
