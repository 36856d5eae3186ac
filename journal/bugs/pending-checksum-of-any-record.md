# Every record accepted the checksum of an erasure in progress

- **Found by** a reviewer (a model), by reading. No failure of a real phone was seen.
- **Symptom:** A progress, adapters or redo file with that placeholder was decoded without a check, with any key.
- **Cause:** The exception was in `decode_record`, although only the snapshot's file is erased in place.
- **Fix:** Only `decode_snapshot_file` accepts it. Sessions, withdrawals and simulated phones read that file with it.
- **Test:** `test_only_the_snapshot_file_may_have_a_pending_checksum`.
- **Cost:** None.
