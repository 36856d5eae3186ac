# A lost package and a damaged enrolment copy stopped the example app

- **Found by** an independent tester (a model).
- **Symptom:** No download, erasure or confirmed withdrawal.
- **Cause:** The app used `current-enrolment.json` whenever it existed.
- **Fix:** It uses the shipped file unless the copy is valid JSON.
- **Test:** `test_shipped_file_replaces_a_damaged_copy`.
- **Cost:** None.
- **In a later run than the shipped file's,** the app then installed that old run, and every session failed with "belongs to another run". Now it compares `read_phone_run_id` with the installed manifest, and downloads the shards' enrolment file if the state is from a later run. If the shards have moved on again, it marks the sent messages as used.
- **Tests:** `test_lost_package_and_damaged_copy_of_a_later_run_are_replaced` and `test_recovery_of_a_lost_package_into_the_next_run_repeats_no_message`.
- **Cost:** One more public function. Like a first installation, the recovery needs a shipped file whose package, addresses and secret are still served.
