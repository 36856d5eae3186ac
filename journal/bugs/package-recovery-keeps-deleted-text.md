# The recovery of a lost package can keep deleted text

- **Found by** an independent tester (a model).
- **Symptom:** After 5 of 10 messages were deleted, the snapshot kept all 10: while `max_bytes` left the download incomplete, and with 8 kB of free storage.
- **Cause:** `_replace_outdated_package` returns after an incomplete download, or raises when it writes the used times, before any erasure.
- **Rejected, by reading:** `erase_deleted_messages` refuses the shipped file, whose run precedes the state's, and that run may have other sample settings. With a later run's package it moves the state to that run, so the sent times would never be marked as used.
- **Fix:** The app's copies for an erasure now include the enrolment file of the last session's run. Whenever another run is installed, it erases with that copy before any download or write.
- **Test:** `test_recovery_of_a_lost_package_prevents_no_erasure`.
- **Cost:** One more file, written once for each run. If it or the copy of the tokenizer is lost as well, the erasure waits for the download.
