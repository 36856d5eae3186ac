# A stop can make the example app skip a step's messages

**Not fixed. Since 0.5.0 it is the stated contract:** see [phone-database.md](../phone-database.md). The rest describes 0.4.0.

- **Found by** an independent tester (a model).
- **Symptom:** With a round trip of 200 to 300 ms, a stop near a step's last request, and the next session in the next run, 2 to 5 messages were never trained after 2 of 19 stops.
- **Cause, by reading:** The scheduler cancels a request that is still uploading, or is unanswered after the grace period. Its batch stays in the [record of sent batches](sent-steps-tracked-twice.md), and no `join` of that run follows.
- **Open:** No fix was attempted. An unanswered request cannot be decided on the phone. An incomplete upload could remove its batch, but only once the connection's thread can no longer send the rest.
- **Test:** `test_withdrawal_after_a_stop_during_an_upload_skips_no_untrained_message` is expected to fail.
