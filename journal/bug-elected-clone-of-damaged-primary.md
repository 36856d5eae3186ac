# An elected clone of a damaged primary stops commits for a minute

- **Found by** an independent tester (a model). A block was zeroed under the primary, and a standby returned with an empty disk. Commits later stopped for 65 to 69 s. Nothing was lost.
- **Cause:** The clone copies the damage and becomes a voter. The primary is rejected, and the clone is elected and rejected too. The intact member is no quorum with two damaged ones, until they retry their data after 60 s.
- **Partial fix:** The intact standby now [compares when the clone starts](bug-same-term-clones-delete-intact-copies.md). In the tester's script, the longest gap was 13 s on a loaded machine (one run).
- **Open:** The clone can still finish first and be elected. Letting the intact member continue alone would weaken the election rule. See the expected failure in `tests/replication/test_damaged_voters.py`.
