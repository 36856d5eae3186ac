# The conversion of a phone's snapshot kept text, and trained messages again

- **Found by** a model's review of 72c04c1f.

| Symptom | Cause | Fix | Test in `tests/upgrade/test_phone_state.py` |
| --- | --- | --- | --- |
| 386 of 420 tokens were marked as repetitions of erased text that was never sent | 0.4.0 counted every batch at `join`, and the import ignored `batch_counts` | It subtracts the unsent batches' shares | `test_counts_of_a_batch_that_0_4_0_has_not_sent_are_dropped` |
| A backup from before the upgrade trained 255 tokens again | Each import drew a new `message_secret`, and a checkpoint that did not decrypt was ignored | The import derives that key. An unreadable newer checkpoint skips the next list. | `test_backup_from_before_the_upgrade_*` |
| A partly sent message that was edited at the upgrade was trained again | Only equal tokens tied an old segment to an ID | A message with half of a sent segment's 12-character shingles counts as its edit | `test_edit_of_a_sent_message_at_the_upgrade_*` |
| A damaged snapshot, or a damaged marker beside a damaged database, was refused for good, with its text | The error asked a person to move the file | It is erased like a corrupt database. The identity stays if the progress file verifies it. | `test_damaged_snapshot_*`, `test_phone_trains_again_after_damage_to_both_*` |
| On full storage, unconverted state kept deleted text | The conversion needs space, and came first | The snapshot is overwritten in place before the call raises. Discarding it would have skipped all its messages. | `test_import_on_full_storage_*` |
| A fleet kept the text of users who were removed under 0.3.0 | No file names their phones | A zero-padded directory with an old snapshot counts as the fleet's | `test_phone_whose_user_was_removed_under_release_0_3_0_is_erased` |

The review's other two repeated messages seem to have been edited under 0.4.0, which itself stored the edit as new text. Nothing on the phone links the two.

## No fix is possible

The facts were never stored, so each case has two histories that leave equal files, and need opposite results:

- 0.3.0's cutoff is one time, whether or not every earlier message was sent. A withdrawal after a kill, and a step whose record 0.4.0 could not write, leave no trace of what was sent.
- In a directory without a record of its user, another user's `--user` looks like the owner who has deleted everything, and shares the old text with someone in the file.
- A 0.1.0 snapshot's batch IDs are digests of its text, so it cannot lose a message in place.
