# Recurring store stalls kept a finished run open

- **Found by** an independent tester (a model). It is a regression of f107fe9.
- **Symptom:** With PostgreSQL paused for 3 s every 20 s, an idle run was still open 200 s and 300 s after `admin finish` (2 of 2).
- **Cause:** Each lease renewal older than 2.5 s, and each store error, restarted the whole idle timer.
- **Fix:** Nothing restarts the timers after an outage. They use a clock that advances by at most 1.25 s per confirmed renewal, and not during a failed poll.
- **Tests:** `test_recurring_store_stalls_do_not_prevent_the_end_of_the_cool_down` and `test_store_error_does_not_restart_the_idle_timeout`.
- **Cost:** After an outage, phones have only the rest of the timeout. Renewals more than 1.25 s apart lengthen it in proportion.
