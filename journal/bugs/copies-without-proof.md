# Backups, restores and moves reported success without proof

**Found by** a model's review of 72c04c1f, and by the model that fixed it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `backup` said "done" over a damaged object of an earlier copy | It skipped every name that the destination listed | A listed object is read, and written again if it is damaged |
| Nothing noticed a destination that drops a confirmed object | Nothing was read back | `read_back_log` loads the copy as a cold start does, and reads every live blob. Each copy and import ends with it |
| `set-store` opened an old copy, with 12 of 24 steps, while the old store's volume was not mounted | A store without a log counted as lost | Only `--old-store-lost` gives up a store |
| A repeated `set-store` opened the run a second time while the *new* volume was not mounted | The closed store was copied again | A store is closed only after a first copy, so a target without a log is refused |
| An interrupted `set-store` was completed in a copy that someone had written meanwhile, without the last steps | A target that was ahead counted as opened by the earlier attempt | It must contain the closed store's last record |
| `--old-store-lost` did not copy from a closed store that was readable, and failed on a read-only one | The option covered only a failed read | It copies what it can, and covers a failed closing |
| One lost old version stopped every backup, restore and move | Every live blob was required | A lost blob is named and omitted, unless an unfinished run takes no update without it |
| `restore` failed on a store that had kept only its snapshots | It repaired up to the last listed entry | A snapshot's name proves its entry too |
| An aggregator could start between a `restore`'s entries and its blobs, and give up the average | The order of writes | Blobs come first |

The interrupted move to another target, and the loss of only `log/`, no longer showed: a later change had refused the first, and partial
packs cover the second. An interrupted backup of an old release's store is either complete or resumes, and the former now says so.

**Rejected.** Recording in the old store that the move is complete: that entry would be missing in the new store, so the run could never return.
Giving up the old store on any error under `--old-store-lost`: a full disk at the *target* would then lose the steps of an intact source.

**Cost.** A copy reads everything once more. A renamed store directory needs `--old-store-lost`.

**Tests.** `tests/commitlog/test_copying.py`, and in `tests/run/test_store_moves.py` the tests from
`test_old_store_that_is_not_mounted_is_not_taken_for_a_lost_one` to `test_only_a_lost_version_that_training_needs_prevents_copies`.
