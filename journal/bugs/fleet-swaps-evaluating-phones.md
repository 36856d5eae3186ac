# `fleet` gave an evaluating user another user's phone

- **Found by** an independent tester (a model), as a lead, and reproduced by a developer (a model).
- **Symptom:** After the first user of `--eval-data` was removed, the second had that user's phone, and with it any revocation.
- **Cause:** A user's position selected the directory, and only the users of `--data` were checked.
- **Open:** `test_evaluating_users_keep_their_phones`.
- **Failed attempt:** A stored map from user to directory was [undone](evaluating-map-orphans-phones.md). A refusal, as for `--data`,
  would stop fleets whose evaluating users change.
- **Later:** fixed by [the stored assignment](../fleet-assignment.md), whose tests replace those named here.
