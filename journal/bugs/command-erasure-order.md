# `splittune phone` erased too late, or for the wrong run

- **Found by** an independent tester (a model), in the fix of [a failed download](download-blocks-erasure.md).
- **Symptom:** Deleted messages stayed if the command failed between the download and the session. A failed download with another run's
  enrolment file erased the state directory's text. That erasure logged no warning, and the history counted no deleted message.
  A mistyped package directory was reported as a missing enrolment file.
- **Cause:** The erasure was the download's error handler. It covered no other failure and no kill, and lacked the session's run check.
- **Fix:** One order for every call: check the run and the user, erase with the installed package, download, load, train. If no installed
  package was usable, the erasure follows the download directly. It logs the warning and writes a `dataset` event, also for `erase_deleted_messages`.
- **Test:** `test_failed_download_of_another_run_erases_nothing` and the three tests after it.
- **Cost:** A phone with stored text loads its tokenizer and encodes its messages twice. An unreadable enrolment file names no run, so the
  command erases with the installed package.
