# No phone state of 72c04c1f opened

- **Found by** a model as tester, and by a model that read the diff of the records.
- **Symptom:** Every call, a withdrawal too, raised a bare `msgspec.ValidationError`. The text stayed.
- **Cause:** Several runs and checkpoints changed the identity, the message records and the marker under the same format number. No fixture had that format.
- **Fix:** The format is 4, and `upgrade/phone_database.py` converts the records in one commit. It needs no package and no free space, since records now omit their trailing defaults.
  The identity's own fields show the format: a flipped bit in SQLite's `user_version` would otherwise select the wrong decoder.
- **A wrong choice:** The first version dropped the stamp's change time, since it is file metadata. A model as tester then had a restored backup train 555 tokens again: steps of 72c04c1f have no checkpoint.
  So the conversion reads the stamp once. As in 72c04c1f, a directory that looks like a copy skips one list if its run ends before a `join`, also after a mere `chmod`.
- **Test:** `tests/upgrade/test_phone_database.py`, on directories that 72c04c1f wrote.
