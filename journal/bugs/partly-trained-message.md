# The trained part of a message that spans batches is trained again

**Fixed in 0.5.0 for messages with IDs:** see [phone-database.md](../phone-database.md). The rest describes 0.4.0.

Found by an independent tester (a model), with `--pack` and random faults: 7 of 11 apps saved 4 to 96 words twice. It is open.

An app tracks whole messages, and a message counts as sent only once all its parts are. After a withdrawal or in the next run, it offers the whole
message again. That affects at most one message for each boundary between a sent and an unsent batch.

No fix was attempted. Counting the message as sent would never train its other part. Offering only that part needs positions within messages in the
API, which is a new feature. `test_no_token_of_a_partly_trained_message_is_trained_again_with_new_state` is expected to fail.
