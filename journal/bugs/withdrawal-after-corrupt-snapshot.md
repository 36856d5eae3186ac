# No withdrawal succeeded after a corrupt snapshot

- **Found by** an independent tester (a model).
- **Symptom:** Every later withdrawal in the directory returned false, also a confirmed one.
- **Cause:** Any corruption discarded the key, and the record without a key stayed for ever.
- **Fix:** Take the key from a corrupt snapshot if the progress file's checksum verifies it. A record without a key is deleted once a later phone withdraws.
- **Test:** `test_phone_with_corrupt_text_is_revoked`, `test_corrupt_key_is_never_confirmed_and_does_not_block_a_later_phone`.
