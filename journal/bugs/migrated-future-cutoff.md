# A migrated future cutoff skipped untrained messages

- **Found by** a developer (a model), as a limit of [the fix for future timestamps](app-future-timestamp.md).
- **Symptom:** After the upgrade, the example app never offered the messages that were typed since 0.3.0 stored such a cutoff.
- **Cause:** The migration marked every message up to the cutoff as used.
- **Fix:** If the cutoff is in the future, messages between the file's modification time and now stay unused. A past cutoff cannot rely on that time alone, which a restore can change.
- **Test:** `test_migrated_future_cutoff_skips_no_untrained_message`.
- **Cost:** A used message whose timestamp was ahead, but has passed by the migration, is trained on once more.
- **If the clock was also ahead when the file was written,** its time is useless. The messages that follow the last one from that clock, in typing order, then stay unused.
- **If the cutoff has passed since the file was written,** the messages that follow the cutoff's own in typing order, and are newer than the file, stay unused. A restored file's time then affects only messages that are out of order (`test_cutoff_that_has_passed_since_it_was_written_skips_no_untrained_message`).
- **Open:** A file from a clock that was ahead needs such a message, and a cutoff that is still in the future. Otherwise a used and a new message leave the same files, so any rule skips one or repeats the other. `test_future_cutoff_of_a_deleted_message_skips_no_untrained_message` is expected to fail.
