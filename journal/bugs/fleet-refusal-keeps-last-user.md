# `fleet` keeps a removed last user's text with `--phones` or an empty file

- **Found by** an independent tester (a model).
- **Symptom:** With `--phones 3`, the last of three users was removed. `fleet` failed with "user 'ann' would move", and that phone kept its 6 messages. It also kept them for a file without rows.
- **Cause:** Another user is then divided among two phones, so `register_assignment` raises before `_erase_removed_users`. An empty file is refused when it is read.
- **Open.** a24298d and 68a5c90 erased before the refusal: each phone kept only the messages that the file listed for its recorded owners. Both were undone.
  An independent tester (a model) showed that one refused call with a mistaken file, such as an empty one or a wrong `--text-column`, then erased every phone.
  The correct file trained all text a second time, in 4 of 4 runs. That is silent and permanent, whereas the refusal is explicit.
  As a second regression, a refused `fleet --part` locked every assigned phone, which stopped another part with the same `--state-dir` in 4 of 7 runs.
- **Test:** `test_last_user_is_erased_with_a_fixed_phone_count_or_an_empty_file` is expected to fail.
- **Later:** fixed by [the stored assignment](../fleet-assignment.md), whose tests replace those named here.
