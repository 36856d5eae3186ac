# The upgraded app trains the first part of a truncated message again

**Fixed in 0.5.0:** see [phone-database.md](../phone-database.md). The rest describes 0.4.0.

- **Found by** an independent tester (a model).
- **Symptom:** 0.3.0 finished a session with three messages above `max_sample_tokens`, which was 48. The upgraded example app's first session was in the next run. It saved the first part of all three again, 144 tokens, and their 123 truncated tokens once. Short messages and `--pack` repeated nothing.
- **Cause:** A regression of 23e068d, which [replaces the cutoff of 0.3.0 with the sent messages](cutoff-covers-untrained-messages.md). A message counts as sent only once all its parts are, and 0.3.0 never sent the remainder.
- **Open:** No fix was attempted. 23e068d is kept, since the cutoff skipped whole untrained messages. Counting the message as sent would never train its remainder, and [an app cannot offer only a part](partly-trained-message.md).
- **Test:** `test_first_part_of_a_message_that_0_3_0_truncated_is_not_trained_in_the_next_run` is expected to fail.
