# A standby whose promotion fails wins every election

- **Found by** an independent tester (a model).
- **Symptom:** A standby had 8 MB of free space, and the primary was restarted. No commit followed in 90 s, in 3 of 3 runs, although the other two members were intact. Commits resumed 8 to 14 s after space was freed, and none was lost. Release 0.3.0 has the bug too.
- **Cause:** A new timeline needs a WAL segment of 16 MB. The failed promotion ends the incarnation, and the next one inherits no `resigned_position`. So the member with the lowest index among equal WALs ranks first again.
- **Open:** No fix was attempted. A member could publish its failed promotion, and then stand only if no other can.
- **Test:** `test_standby_that_cannot_create_a_wal_segment_prevents_no_failover[True]`, in the model, is expected to fail.
