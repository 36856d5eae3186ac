# No phone state of 72c04c1f opened

- **Found by** a model as tester, and by a model that read the diff of the records.
- **Symptom:** Every call, a withdrawal too, raised a bare `msgspec.ValidationError`. The text stayed.
- **Cause:** Several runs and checkpoints changed the identity, the message records and the marker under the same format number. No fixture had that format.
- **Fix:** The format is 4, and `upgrade/phone_database.py` converts the records in one commit. It needs no package and no free space, since records now omit their trailing defaults.
  The identity's own fields show the format: a flipped bit in SQLite's `user_version` would otherwise select the wrong decoder.
- **Not carried over:** the stamp's change time and `is_copy`, which were file metadata. So a backup is not recognized if all sessions that it lacks were 72c04c1f's, and their run has ended.
  Keeping them would skip new messages in every directory that was copied or had its mode changed.
- **Test:** `tests/upgrade/test_phone_database.py`, on directories that 72c04c1f wrote.
