# An elected clone of a damaged primary stopped commits for a minute or more

- **Found by** an independent tester (a model). A block was zeroed under the primary, and a standby returned with an empty disk. Commits later stopped for 65 to 69 s. Nothing was lost.
- **Cause:** The clone copies the damage and becomes a voter. The primary is rejected, and the clone is elected if it has the most WAL. It was rejected too, and gave up its vote at once. The intact member is no quorum with two empty disks.
- **Partial fix:** The intact standby [compares when the clone starts](same-term-clones-delete-intact-copies.md), but the clone can finish first.
- **Fix:** A new primary that fails a comparison resigns, as after its own check, and votes for its successor. It counts as damaged only when it follows that successor, in whose term its exit then counts. If it is elected again, it serves nobody. The election rule is unchanged.
- **Tests:** The first two in `tests/replication/test_damaged_voters.py`.
- **Cost:** The damaged server restarts once more.
- **Limit:** If two members have the same damage, [their comparison can end first](two-damaged-members-match.md).
