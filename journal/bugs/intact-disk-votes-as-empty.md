# A start failure of a few seconds made an intact disk vote as an empty one

- **Found by** an independent tester (a model). A member's port was in use for 3 s while it had the last copy of 50 commits, because the other copy had returned as an old disk. The three members elected a history without them, in 3 of 3 runs. Release 0.3.0 has the bug too.
- **Cause:** After three equal failures, the start of a trial server with new data proved damage, although the cause could have ended in between. A damaged member then voted like an empty one, for any candidate.
- **Fix:** The data is damaged only if it fails in the same way again after the trial.
- **The same mistake elsewhere:** Other verdicts can hit intact or repairable data too: a checkpoint on a full disk, a file's wrong owner, a slow read of the WAL, or one corrupt page. So a damaged member now publishes its origin, and supports no candidate that lacks the commits recorded there. The store waits, `status` names the member, and its data is tried again every minute. A forced recovery overrides this. The recorded position now always ends a record, since the other copy may lose an incomplete one in a restart.
- **Also:** A data directory that could not be listed counted as empty. It is now an error.
- **Tests:** `tests/replication/test_misjudged_damage.py`. The state-machine model keeps a corrupt disk's origin, and its 400 seeds still need no operator. The tester's script keeps 50 of 50 rows.
- **Cost:** One more start before a verdict. A store that has lost the only copy of a commit to damage now waits for the operator.
- **Limit:** The origin lags by up to two seconds of commits, and protects nothing if it is corrupt itself.
