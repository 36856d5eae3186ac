# The recovery of a lost package can keep deleted text

- **Found by** an independent tester (a model).
- **Symptom:** After 5 of 10 messages were deleted, the snapshot kept all 10: while `max_bytes` left the download incomplete, and with 8 kB of free storage.
- **Cause:** `_replace_outdated_package` returns after an incomplete download, or raises when it writes the used times, before any erasure.
- **Open:** By reading, erasing first is no fix. `erase_deleted_messages` refuses the shipped file, whose run precedes the state's. With a later run's package it moves the state to that run, so the sent times would never be marked as used. The erasure must become independent of the run.
- **Test:** `test_recovery_of_a_lost_package_prevents_no_erasure` is expected to fail.
