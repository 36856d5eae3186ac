# After a restore, later messages with long string IDs were never trained

- **Found by** a model as tester.
- **Symptom:** With IDs such as `content://messages/1800000000030`, all 10 messages that were typed after the restore were skipped.
- **Cause:** The checkpoint had the first 16 bytes of the highest ID, which all IDs shared.
- **Fix:** It also has 4 bytes of a keyed digest, by which the phone finds that ID in its list. Skipping only the lowest IDs of a tie would be unsafe for random ones.
- **Cost:** 4 bytes for each phone in the ledger. If the user has deleted that message, the first 16 bytes remain the bound.
- **Test:** `test_restore_skips_no_later_id_with_a_long_common_prefix`.
