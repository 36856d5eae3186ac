# A refused `fleet` keeps the text of evaluating phones

- **Found by** an independent tester (a model).
- **Symptom:** `--eval-data` was emptied, or lost a user while `--data` was refused. `fleet` exited with status 2, and the evaluating phones kept all 3 messages, in 4 of 4 calls. With accepted files, the removed user was erased.
- **Cause:** `read_corpus` refuses an empty file, and `register_assignment` a moved user, before `_erase_removed_users` or any session runs. By reading, a call without `--eval-data` erases no evaluating phone either.
- **Open:** No fix was attempted. The [erasure before a refusal](fleet-refusal-keeps-last-user.md) covered only training phones, and was undone.
- **Test:** `test_removed_evaluating_user_is_erased_despite_a_refused_file` is expected to fail.
- **Later:** fixed by [the stored assignment](../fleet-assignment.md), whose tests replace those named here.
