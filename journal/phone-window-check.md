# A third check of the phone: windows between two statements

A model that wrote none of the code read `src/splittune/phone` for what [the first](phone-database-check.md) and [the second check](phone-client-check.md) had left out.
Each suspicion became a test against a real shard and aggregator, which failed before its fix. Five of the finds need a restored backup and one further event.

## Finds

| Trigger | Effect | Fix |
| --- | --- | --- |
| A backup has unsent messages. Its run closes, the next one trains on them, and the backup is restored while a shard still serves the closed run. | Trained twice. The closed run's `join` used up the checkpoint, and counted those messages as known. | The checkpoint names the run of its step. Only that run's list is trusted. A message with any unsent part counts as lost. |
| The same, if `train_phone` has moved them from a run that is still open | Trained twice | The same. My first fix, to distrust closed runs, missed this one. |
| `overloaded` in reply to a pending withdrawal, inside `join` | The session counted as joined, so it trained without the checkpoint, `max_epochs` or the interval between epochs | `is_joined` is set last |
| Unsent messages of the backup were deleted since, and the restored app lists them before it has the newer ones | Each cancelled one lost message in the count, and that one was trained twice | The checkpoint also counts IDs that were erased unsent |
| `splittune phone` or `fleet` with a `locale` column, for a run of some locales | Every row was trained on, such as English in a Portuguese adapter | Both take only the run's locales, and rows without one |
| A batch is retried with a lower step index, that step commits after the next `join`, and the run closes | The final list lacked it, so the next run would train it again. The test edits the progress in place of the late commit. | The batch records the lowest index that it can get |
| A restore, then the deletion of a lost message | The phone kept the key of the shard's pages, which had that message's rows | A restore replaces the dictionary's key |
| After a move to an announced deployment, `current-enrolment.json` is lost or unreadable once | The old deployment's list ended the phone's runs, and their messages lost the remaining epochs | The announcement is followed first. A transient read error replaces no file. |
| `erase_deleted_messages` on a directory of `run_phone_session`, found by following the manual | It returned, and erased nothing | It raises, and names the call that erases |
| Two runs and full storage | Each change between them rewrites the marker, so the call failed, and a closed run kept its text | That write may fail |
| `ModelError` or `FrameError` in one run | The other runs had no session in that call | Only errors of the storage, of a later call and of `max_bytes` end the call |

### Options for the count of lost messages

| Option | Outcome |
| --- | --- |
| Count all of a backup's unsent messages as lost | Rejected on paper. With random IDs, every restore with a backlog would skip as many later messages. |
| Skip the range between the backup's highest ID and the checkpoint's for good | Rejected on paper. With random IDs and a small backup, that is most later messages. |
| One counter of erased IDs | Rejected on paper. An incomplete first list erases messages that a lost session has sent, which would then count as known. |
| **That counter, and its value at the last `join`** | Chosen. With random IDs, a restore skips one later message for each that was erased unsent since the backup. |

The run's two bytes came out of the waiting messages' digest, so a checkpoint still has 48. The price: if the last lost step was in another run, the joined run's unsent messages are skipped too.

## What held

| Check | Count | Result |
| --- | --- | --- |
| The model of `test_state_machine.py` with more backups, unsent batches and deletions, and two locales whose runs close five times while a shard serves them. Each call is a process, which may be killed or lose a request or a reply. | 48 phones, 960 actions, 106 restores, 20 withdrawals, 2,611 steps | No repetition, no skip of a message that is newer than a restore, and no erased text. Its first two seeds **also pass without the fixes**, so it does not reach these windows. |
| Data files with a `locale` column, rewritten as spreadsheets and people save them | 142 variants of CSV, TSV and JSON Lines | No misread. 16 refusals, each with its cause. |

By reading only:

- A request is sent at most once, so a failed handshake does mean that the batch is unsent.
- A list of runs rests on a view from after the request, so a lagging shard cannot end a run.
- Two processes that download, decode and empty one package file can fail a call or repeat a download. Every read checks a digest or a checksum first.
- A reference or page from another time fails its key or its digest. A deletion replaces both keys in the commit that erases the text.
- A call that resumes after a later one fails at its next read or request. Its late reference file has an erased key.

## Limits that no check in the library can remove

- An app that reuses IDs, as SQLite's row IDs do after a restore or the deletion of the last row, has its new messages skipped.
- The call that opens the directory last wins, even if its list is older. An app must read its list and make the call in one critical section with deletions and withdrawals.
- A backup from before the first run knows of no enrolment, so its withdrawal revokes nothing.
- Only an ID's first 15 bytes are ordered. IDs with a longer common prefix behave like random ones.
