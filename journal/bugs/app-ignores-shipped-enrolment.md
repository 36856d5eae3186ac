# The example app ignored an updated enrolment file

- **Found by** an independent tester (a model).
- **Symptom:** After a change of the authority or the enrolment secret, an installed app trained nothing.
- **Cause:** The package's files always overrode the shipped file.
- **Fix:** The app stores the shipped file's digest, and installs a changed file of the same run or a later one. For a later run, the sent messages count as used.
- **Test:** `test_shipped_file_with_another_authority_is_installed`, and the test after it.
- **Cost:** An update, including that from 0.3.0, replaces manual changes of the package's files. Steps that the closing run refused are not repeated in a run that the update installs.
