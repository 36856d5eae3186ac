# The example app's withdrawal after a killed session

Found by an independent tester (a model).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a new opt-in, 50 messages were trained on instead of 10 | The app recorded the trained messages only after the session, and the withdrawal erased the progress | It records the offered messages first. A withdrawal after an interrupted session counts them as used | `test_user_who_withdraws_after_a_killed_session_is_not_trained_on_twice` |
| `withdraw_user` stayed false | A kill during the first write left only a partial file, for which `withdraw_phone` raised | It deletes that file and returns true, since the phone never enrolled | `test_withdrawal_after_a_kill_during_the_first_write_is_complete` |

Cost: one more synced write in each session. Text that an interrupted session offered and did not train on was skipped after a new opt-in, until [the record was replaced](example-app-guesses-trained-messages.md).
