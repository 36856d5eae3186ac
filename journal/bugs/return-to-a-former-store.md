# A store's entries after its closing or its halt blocked a copy

**Found by** a model as tester (the restore and `init --after`), a model's review of 72c04c1f (the return), and the state-machine test (the rest).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Once servers had halted an old copy, `restore` refused the newer backup, and recovery continued from 12 of its 24 steps | The election and the halt counted as later commits | If a closed or halted destination has confirmed nothing that the source lacks, the copy is merged into it, and `resume_history` continues the source's chain |
| A run could not return to a store on which servers had held an election after it left | The same | The same |
| An interrupted return left both stores open, so an outdated directory could revoke a phone in the wrong one | The first copy, which precedes the closing, replaced the former store's closed state | For a closed target, it copies only blobs |
| A copy that was interrupted after its claim left the destination unreadable | A higher claim hides whether the last entry is committed | The claim names that entry |
| After the first fix, a tester found that one record after the closing, such as the mark of a new format, still blocked a move | The last record was taken for the closing one | It is the last that names the target |
| The same tester found that `restore` did not repair a pack from a backup that had its entries unpacked | It copied only objects of the same name | It builds the pack |
| `init --after` a halted run failed if its newest version was lost | It read only the best version | It takes the newest that survives |

**Rejected.** Deleting the destination's log first: a crash between two deletions would reopen an older state. Merging into an open destination: its servers could acknowledge a step
between the comparison and the merge.

**The state-machine test** (`tests/run/operator_model.py`) draws backups, restores, moves, upgrades, losses of the store, rotations, revocations, pauses, new runs and restarts of a real
aggregator. It kills each command after a random number of requests, repeats it, and delivers its writes and calls late. It also showed that a late claim of a killed command leaves
a store unreadable for commands until the next election. That loses nothing, and the error says to start an aggregator.

**Tests.** `test_newer_backup_replaces_a_halted_old_copy_unless_that_has_saved_more`, `test_run_returns_to_a_store_in_which_servers_have_held_elections`,
`test_record_after_the_closing_blocks_neither_a_repeated_move_nor_a_return`, `test_pack_is_rebuilt_from_a_backup_that_has_its_entries`,
`test_return_that_crashes_at_any_write_never_leaves_both_stores_open`, and `test_next_run_continues_from_the_newest_version_that_a_halted_run_still_has`.

## A return that was killed after its claim could not be repeated

**Found by** the state machine of the operator's commands, in one full test run of three. 24 repetitions of that seed passed, so the cause came from the stores that the failure had left.

A former store in which servers have held elections has a history of its own, which a return ends with a claim. If the command was killed between that claim and its first entry, no reader could tell whether the last
entry was committed. Each repetition failed with "the stores disagree about the last entry", and the run stayed closed until an aggregator held an election there. Nothing was lost.

`set-store` now holds that election itself (`decide_last_entry`). A read of the target, which was tried first, holds none. The saved stores then completed their move.
`test_return_is_repeated_after_a_crash_between_a_claim_and_its_first_entry` crashes at every write, and fails without the fix. Nobody else has checked this fix.
