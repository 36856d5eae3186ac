# A crash with over 64 open savepoints made all disks count as damaged

- **Found by** an independent tester (a model). All three members reported incomplete WAL, and `store recover` refused.
- **Cause:** With over 64 subtransactions, PostgreSQL's record of the running transactions is incomplete. A standby that starts from it accepts no connection until a primary writes a later one. Every member starts as a standby, and the supervisor took that wait for missing WAL. A new clone had the same problem.
- **Fix:** Data that has reached consistency no longer counts as incomplete, and the supervisor controls such a server without a connection. It shuts the server down twice, after which `pg_control` has the exact end of the replay. It changes the role by a restart, and promotes by a signal. A server that accepts connections is handled as before.
- **Rejected:** Crash recovery outside an election writes WAL that belongs to no term. `pg_waldump` can find records that the server cannot replay. The LSN in the server's log is that of a read, and not of a record's end.
- **Tests:** The three tests with `open_savepoints` in `tests/replication/test_other_clients.py`. Nine more runs under load lost no commit: crashes, repeated crashes during this start, demotions, and a standby's restart.
- **Cost:** Such a restart took 7 s on a loaded machine. `store recover` shows the time of such a member's last checkpoint, instead of its last commit.
