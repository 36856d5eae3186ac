# `splittune phone enrolment.json` erased nothing on full storage

- **Found by** an independent tester (a model).
- **Symptom:** Exit status 2, and 5 of 5 deleted messages stayed.
- **Cause:** The download before the session always rewrote the run's files.
- **Fix:** It writes nothing if they are unchanged. If a download fails or is interrupted, or the enrolment file is missing, the command erases with
  the installed package. Erasing before every download was undone: it also erased for a call that was then refused, and left no warning.
- **Test:** `test_download_of_an_installed_package_needs_no_space`, `test_deleted_row_is_erased_if_a_changed_enrolment_file_cannot_be_installed`.
- **Cost:** None.
- **Later:** The erasure after a failed download was [replaced](command-erasure-order.md).
