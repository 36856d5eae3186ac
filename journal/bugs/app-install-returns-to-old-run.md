# An interrupted installation left the example app on the previous run

- **Found by** an independent tester (a model), in the fix of `bug-app-ignores-shipped-enrolment.md`.
- **Symptom:** After a kill between the writes of `shards.txt` and `manifest.json`, every call failed with "belongs to another run". Also, a shipped file of `{}` raised `KeyError` before a withdrawal's erasure.
- **Cause:** The app recorded the shipped file as applied, and moved the state to its run, before the package was installed.
- **Fix:** Both follow the installation, so the next call repeats an interrupted one. A shipped file without a manifest is ignored, and its unknown keys are not copied.
- **Tests:** `test_interrupted_installation_of_a_shipped_run_is_repeated` and `test_invalid_shipped_file_stops_no_session_or_withdrawal`.
- **Cost:** None.
- **After an upgrade from 0.3.0,** which stored no digest, an unchanged shipped file looked new, and replaced an authority or secret that was edited in the package. Now a first shipped file counts as applied if it differs only in files that are newer than the manifest, which a download writes last (`test_upgrade_keeps_an_authority_that_the_shipped_file_lacks`).
- **Open:** If the shipped file has a still newer version of the edited file, and no other change, the app keeps the edited one. Nothing on the phone orders two secrets, and trusting both authorities would bring a retired one back. A restore that reorders the files' times can have the same effect. The next change of the shipped file is installed. `test_upgrade_installs_a_shipped_authority_that_is_newer_than_an_edited_one` is expected to fail.
