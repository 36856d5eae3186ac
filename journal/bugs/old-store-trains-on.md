# A restored old store trained on

**Found by** the promise check, by a model that read the code, and by an independent tester (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Restarted shards served an old store until a phone contradicted it | A shard forgot what it had seen | It saves the acknowledged tokens, rotations, revocations and version digests every second, and halts the run if the store has less |
| A running shard missed a loss of steps that no round had applied | It compared only versions | It compares those counts in each renewal |
| Other shards went on after one had found a loss | A failed write of the halt was not repeated | It is repeated after each renewal |
| A shard that saw an empty database during a complete restore refused phones until its restart | A missing run counted as a contradiction | The refusal ends once the store passes the comparison |
| After a SQLite store was replaced under running servers, receipts went to the deleted file | Pooled connections keep their file | The path's inode is compared before and after each transaction |
| After a rotation of the signing key, a phone silently lost the receipts that the store lacked, and trained on | A record that the current key had not signed was dropped | That phone gets `ledger_rollback`, and keeps its records. The shard logs it, and `SplittunePhoneContradictsStore` fires. |

The last rule covers any signature but the current key's, since a restore can also lose the rotation whose key signed the record. It has two
exceptions. In a run without a rotation, such a record is corrupt. In a closed run, the phone must learn to erase its text.

**What cannot be fixed.** Suppose that the shards' state directories are lost with the store.

- *A phone that saw nothing of the lost part trains.* Compare a run that stopped at the backup, and then got new shards. Every byte on
  the servers and on that phone is the same in both cases, and the second run must continue. Waiting for all earlier phones would stop it
  for good, since some never return. A further record outside the store only adds one more disk that must be lost.
- *A retired key's receipt stops only its phone.* Compare an intact run, and a holder of the retired key who signs the same receipt for a phone
  of their own. Again all bytes are equal, and the second run must not halt: that is the purpose of the rotation. A quorum of phones does not
  help, since that holder can have enrolled any number. Nor does a date in the receipt, which the signer chooses. Only the operator knows
  whether the store was restored, so the alert asks them.

**Cost.** One small file write a second on each shard, and two `stat` calls for each SQLite transaction. A shard that has served a trial
copy of the store past the original's state halts the original: give it another state directory.

**Tests.** `tests/shard/test_run_tracker.py`, `tests/faults/test_store_rollback.py` (one expected failure), and
`test_commit_to_a_store_whose_file_was_replaced_is_not_acknowledged`.
