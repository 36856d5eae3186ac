# A commit with over 64 savepoints waited for standbys that waited for it

- **Found by** an independent tester (a model). Both standbys restarted in turn while the transaction was open. Commits stopped until the primary was restarted.
- **Cause:** Such a standby [accepts no connection](savepoints-prevent-start.md) until the transaction ends, so it cannot be compared and become a voter. The transaction ends only when a voter confirms it.
- **Fix:** A standby whose comparison keeps failing suspects a primary that has no counted standby. That primary demotes itself, which ends the transaction. An election follows under the unchanged rule.
- **Rejected:** Terminating the waiting backend would show an unconfirmed commit to other clients.
- **Test:** `test_commit_with_open_savepoints_does_not_block_the_standbys_that_it_awaits`. The tester's script recovered in 40 s on a loaded machine (one run).
- **Cost:** The transaction is aborted if it is still open. While the other standby is a voter, a standby that waits for the transaction can still be cloned needlessly.
