# `fleet` kept the text of a user who was removed from its file

- **Found by** an independent tester (a model), as a lead, and reproduced by a developer (a model).
- **Symptom:** After the file's last user was removed, that phone's snapshot still held the text.
- **Cause:** Only a session erased text, and no session ran for a phone past the file's users.
- **Fix:** `fleet` first erases the text in those phones' directories. It does the same for evaluating phones if `--eval-data` is given.
- **Test:** `test_removed_users_are_erased_and_evaluating_users_keep_their_phones`.
- **Cost:** A user who is added again in the same run is trained on again, like any restored message.
