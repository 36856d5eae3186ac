# Standbys leave a healthy primary while it replaces a hung standby

- **Found by** an independent tester (a model). It is a regression of [this fix](voter-set-change-cancels-election.md).
- **Symptom:** One standby was killed, the other's WAL receiver was paused, and the first restarted 3 s later. Commits stopped for 26 to 30 s (nine runs), instead of 15 to 16 s before that fix (six runs). No commit was lost.
- **Cause:** The primary's proposal to add the returning standby no longer restarts the outage's timer. Both standbys detach before `wal_sender_timeout` lets the primary remove the hung one, which cannot vote until its replay timeout of 20 s.
- **Open:** No fix was attempted. The earlier fix stays, because a failing primary could otherwise remain without limit.
- **Test:** `test_primary_that_adds_a_standby_beside_a_hung_one_is_not_suspected_at_once` is expected to fail.
