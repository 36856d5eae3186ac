# Clones of a serving primary deleted the intact copies of its zeroed block

- **Found by** an independent tester (a model). Both standbys in turn fell behind and were cloned before the next comparison. All members then had 774 of 1,000 rows.
- **Cause:** A clone was compared only with its source, and data of the primary's own term was deleted.
- **Fix:** A standby repeats its comparison when another member starts a clone. Replaced data of the same term is set aside as `*-outdated`, of which two stay. It is still deleted if it is itself a clone of that term that never voted, so repeated clones evict nothing.
- **A second bug** showed in the rerun: a clone of the rejected primary restarted without end, because a failed clone is not repeated. That limit now ends when the member follows another primary.
- **Rejected:** The check of indexes against tables needs a primary without writes.
- **Tests:** `test_clone_of_a_serving_primary_makes_the_other_standby_compare_its_files`, `test_clone_in_the_same_term_keeps_the_data_that_it_replaces` and `test_damaged_clone_that_was_never_a_voter_clones_the_next_primary`.
- **Cost:** One more comparison for each clone, and up to two more copies on disk.
- **Limit:** If both standbys are cloned before either finishes a comparison, the intact block is only in the data that is set aside, until two more clones of that member.

## Faults in that fix

A review (a model) suspected each. Its test is in `test_damaged_voters.py`, and fails without the change.

| Fault | Change |
| --- | --- |
| Two clones within a term evicted the data that an election had replaced, because both kinds shared one limit | Each kind has its own |
| After a restart, a clone that never voted was set aside, and evicted other data | A file in the data marks it |
| A standby that was paused throughout a clone never saw that role, and compared nothing | The state has a count of clones |
| After a match, a failed comparison was not repeated for five minutes | It is repeated after 1 s, with exponential backoff |
