# After a restore, later messages with long string IDs were never trained

- **Found by** a model as tester.
- **Symptom:** With IDs such as `content://messages/1800000000030`, all 10 messages that were typed after the restore were skipped.
- **Cause:** The checkpoint had the first 16 bytes of the highest ID, which all IDs shared.
- **Fix:** It has the length and a keyed digest of the prefix that all listed IDs share, and the 16 bytes after it. The restored phone takes that prefix from any ID in its list.
- **Options that lost:** A digest of the whole ID was built first, and failed the tester's case, in which the restore had lost that message too. Skipping only the lowest IDs of a tie is unsafe for random ones.
- **Cost:** 4 bytes for each phone in the ledger. The phone stores its highest ID whole. A withdrawal erases it (`test_withdrawal_erases_the_highest_id`), but a deletion cannot: later checkpoints must cover it.
- **Test:** `test_restore_skips_no_later_id_with_a_long_common_prefix`.
