# `fleet` kept the text of a user who was removed from its file

- **Found by** an independent tester (a model), as a lead, and reproduced by a developer (a model).
- **Symptom:** After the file's last user was removed, that phone's snapshot still held the text.
- **Cause:** Only a session erased text, and no session ran for a phone past the file's users.
- **Fix:** `fleet` first erases the text in those phones' directories. It does the same for evaluating phones if `--eval-data` is given.
- **Test:** `test_last_users_are_erased_and_a_new_evaluating_user_adds_no_phone`, `test_user_removed_between_runs_is_erased`.
- **Cost:** A user who is added again in the same run is trained on again: messages are compared with the last call, so they are new.
- **Open:** Removing any other user moves the later ones, so `fleet` refuses the file before it erases (found by an independent tester, a model):
  `test_user_removed_from_the_start_of_the_file_is_erased`. It needs phones that are selected by user, which
  [failed for evaluating users](evaluating-map-orphans-phones.md). Erasing before the refusal [was undone](fleet-refusal-keeps-last-user.md).
- **Later:** fixed by [the stored assignment](../fleet-assignment.md), whose tests replace those named here.
