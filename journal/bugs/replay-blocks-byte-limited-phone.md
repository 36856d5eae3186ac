# A replay above `max_bytes` blocked the steps that fit

- **Found by** an independent tester (a model). The replays of bug-lost-phone-updates.md introduced it.
- **Symptom:** With a limit that fits later visits but no keyframes, a phone made no progress in 100 sessions after a last-epoch step lost its phone update.
- **Cause:** The last epoch deletes the reference, so its replay needs keyframes, and replays preceded all other steps.
- **Fix:** After a session has exceeded its limit without progress, the replays of complete batches follow the unsaved steps.
- **Rejected:** Deferring them under every `max_bytes` would also delay replays that fit, and the run might close first.
- **Test:** `test_last_epoch_replay_that_exceeded_the_byte_limit_follows_the_unsaved_steps`.
- **Limit:** The replay itself still needed keyframes, until [a later fix](last-epoch-replay-needs-keyframes.md).
