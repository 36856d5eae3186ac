# `fleet` keeps a removed last user's text with `--phones` or an empty file

- **Found by** an independent tester (a model).
- **Symptom:** With `--phones 3`, the last of three users was removed. `fleet` failed with "user 'ann' would move", and that phone kept its 6 messages. It also kept them for a file without rows.
- **Cause:** Another user is then divided among two phones, so `register_assignment` raises before `_erase_removed_users`. An empty file is refused when it is read.
- **Fix:** Before `fleet` fails with a refusal, it erases the text of each user who is in the stored assignment and not in the file. The assignment names each phone's owners, so nothing is inferred, and a shared phone keeps the messages of its other owners. A file without rows has no users. A file that cannot be parsed erases nothing.
- **Tests:** `test_last_user_is_erased_with_a_fixed_phone_count_or_an_empty_file`, `test_refused_fleet_keeps_the_text_of_remaining_users`, `test_new_user_of_a_removed_users_phone_remains_its_owner`.
- **Cost:** A mistaken file erases the users that it lacks although it is refused, as an accepted one did. The correct file then trains them again.
