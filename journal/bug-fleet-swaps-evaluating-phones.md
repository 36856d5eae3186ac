# `fleet` gave an evaluating user another user's phone

- **Found by** an independent tester (a model), as a lead, and reproduced by a developer (a model).
- **Symptom:** After the first user of `--eval-data` was removed, the second had that user's phone, and with it any revocation.
- **Cause:** A user's position selected the directory, and only the users of `--data` were checked.
- **Fix:** The state directory maps each evaluating user to a directory, for all runs. A refusal, as for `--data`, would have stopped
  fleets whose evaluating users change.
- **Test:** `test_removed_users_are_erased_and_evaluating_users_keep_their_phones`.
- **Cost:** A new user enrols a new phone. The first call after an upgrade takes the file's order as the map.
