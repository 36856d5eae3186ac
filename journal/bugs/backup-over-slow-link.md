# A backup over a slow link never completed

**Found by** a model's review of 72c04c1f. With 50 s for one copy of the live blobs, `backup` uploaded newer ones again and again. After 20 passes it
blamed a lost object, and advised a restore.

**Cause.** A copy needs the blobs of one position, and the leader deletes a removed blob after 10 to 30 s.

**Fix.** The copy writes a *pin* every 2 s: an empty blob whose name has the copy's log index. While the leader lists one, it deletes no blob or snapshot
up to that index. It deletes a pin in the second pass that lists it, so a killed copy retains nothing for long, and no clock is involved. A copy that loses
its pins still advances to a newer position, and finally says that the store is intact. A copy's requests may take 10 minutes, since six share the link.

| Option | Why not |
| --- | --- |
| Copy to a local directory first | It does not help if the slow link is the one to the source, as for a backup to an operator's machine |
| Ask the leader to retain the blobs | The request is lost in a failover, and the operator may reach only the store |
| A record in the log | It needs a leader, and an expiry rule; it also makes the backup older than its store |
| A prefix of its own for pins | One more LIST in every pass |

**Wrong at first.** Eight transfers took all connections to PostgreSQL, so the pins expired behind them. And `restore` wrote pins into its backup; now only a store that a server has claimed gets any.

**Cost.** `backup` now writes to its source, if it may. Sums that were live at its start stay until about 20 s after its end.

**Measured.** Beside 1.9 rounds a second, over a link to MinIO that needs 300 s for one backup of 14.3 MB, the command ended after 342 s and 16.2 MB (one run, real processes, a tiny model).

**Tests.** `test_copy_that_takes_five_minutes_completes_in_one_pass_beside_rounds`, for a slow source and a slow destination, and the three after it.
