# After an update, the example app erased nothing until its download was complete

- **Found by** an independent tester (a model). It is a regression of the fix in `bug-app-ignores-shipped-enrolment.md`.
- **Symptom:** An update shipped a next run with another package. Offline, 5 of 5 deleted messages stayed on the phone.
- **Cause:** The app replaced its enrolment file before the download, so the erasure needed files that it did not have yet.
- **Fix:** The app erases with the installed package, downloads from the shipped file, and records that file last. `erase_deleted_messages` accepts a package directory, because 0.3.0 stored no copies of the files.
- **Test:** `test_deleted_message_is_erased_before_the_download_of_a_shipped_run`.
- **Cost:** None.
