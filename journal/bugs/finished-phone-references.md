# A finished phone's references stayed on a shard (K13)

**Found by** the independent promise check, which then exempted it (T5): references outlasted a finished phone after an old disk on the phone or the shard,
a power loss, or a lost `leave`.

**Cause.** The deletion was one event. It needed the `leave` request, the phone's list of shards from a file without fsync, and a rename without fsync.

**Fix.** It now follows from the store's state. `phones.finished_step_index` records the phone's last step when it leaves as finished, or lowers its plan to what is
saved. Each shard compares its directories with the store in a loop. For a phone with that column or with no planned tokens left, it deletes every batch except
those with a later step and an epoch left. The check `reference_deletion` has no exemption any more.

**Rejected.** An order to all shards for each finished session misses a lost `leave`, and with daily sessions of 40,000 phones adds a million rows a month that
every starting shard reads. Deleting the whole phone once its plan is used up would hit live references, because a plan can be too low.

**Tests.** `test_finished_phone_is_deleted_*` in `tests/end_to_end/test_reference_deletion.py`, and `tests/shard/test_reference_collector.py`.

**Cost.** One nullable column, one write for each finished session, and up to two reads a second for each shard, with 256 phones each.

**Limit.** If the run closes on a phone with steps left, and its `leave` is lost, its references stay until its next session or the shard's next run.
