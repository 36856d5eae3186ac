# Text was trained twice by a restarted fleet, and with an unflagged EOS token (K52)

- **Found** by an independent tester (a model). A new user in the first row of `--data` gave 1,920 acknowledged samples
  for 962. With `--pack` and an EOS token that `tokenizer.json` does not flag as special, a message that spelled it was
  trained in every session.
- **Cause:** A phone's state directory was named after its user's position in the file, and nothing recorded the user.
  The tokenizer splits only flagged tokens, and the phone took the inner EOS for the end of a message.
- **Fix:** `fleet` stores each user's phones for the run, and refuses a change. Restoring the stored order was rejected:
  a `--part` that starts later on another machine cannot know it. BOS and EOS are now always flagged when the tokenizer
  is loaded.
- **Test:** `test_restarted_fleet_refuses_to_move_a_user_to_another_phone`,
  `test_message_that_spells_an_unflagged_eos_token_is_plain_text`.
- **Cost:** A file of about 50 bytes a user. A state directory of an earlier release has no record, so its first restart
  is trusted.
