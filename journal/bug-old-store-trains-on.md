# A restored old store trained on

**Found by** the promise check, by a model that read the code, and by an independent tester (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Restarted shards served an old store until a phone contradicted it | A shard forgot what it had seen | It saves the acknowledged tokens, rotations, revocations and version digests every second, and halts the run if the store has less |
| A running shard missed a loss of steps that no round had applied | It compared only versions | It compares those counts in each renewal |
| Other shards went on after one had found a loss | A failed write of the halt was not repeated | It is repeated after each renewal |
| A shard that saw an empty database during a complete restore refused phones until its restart | A missing run counted as a contradiction | The refusal ends once the store passes the comparison |
| After a SQLite store was replaced under running servers, receipts went to the deleted file | Pooled connections keep their file | The path's inode is compared before and after each transaction |

**Still open.** If the shards' state directories are lost with the store, only phones know. A new phone then trains on the old store: nothing
on the servers differs from a run that stopped at the backup, so no fix is possible there. After a rotation of the signing key, old receipts
halt nothing either. Trusting them would let whoever has the retired key halt the run, which is what the rotation is meant to end.

**Cost.** One small file write a second on each shard, and two `stat` calls for each SQLite transaction. A shard that has served a trial
copy of the store past the original's state halts the original: give it another state directory.

**Tests.** `tests/shard/test_run_tracker.py`, `tests/faults/test_store_rollback.py` (two expected failures), and
`test_commit_to_a_store_whose_file_was_replaced_is_not_acknowledged`.
