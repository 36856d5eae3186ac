# A restored backup published a private round again, with other noise

Found by a model's review of 72c04c1f. A backup had a step that awaited its round. The original and a trial copy each committed version 1, and both exports stated the same epsilon. Their mean has half the noise's variance.

Each leader drew a new seed, so that none had to be stored. The noise is now expanded from the round's random group IDs and the digest of its sum, so the same round has the same noise anywhere.

| Seed | Why not, or why |
| --- | --- |
| Stored, or derived from `server.json` and the group IDs | Whoever later reads the store could subtract the noise of all retained versions |
| The version's number | Two rounds with different groups would have one noise, and their difference none |
| The sum alone | Someone who knows all other updates could test a guess |
| **The group IDs and the sum** | Chosen. It takes both the store and the sum, which is deleted after the round, and is all that the noise hides. |

## What no design can fix

If the original adds further updates to that round, the copy's round is another one, and the pending updates are in both. The copy cannot learn whether the original published them. It could only drop them,
which loses acknowledged updates whenever the original did not. Separate noise for each group does not help: the noise that completes each round is still independent.

A private round counts as [acknowledged](watermark-halts-intact-store.md), so a deployment's own servers halt such a backup. A trial with new state directories has no watermark, and counts as another run.

Tests: `test_restored_backup_publishes_a_round_with_the_originals_noise`, and the expected failure `test_restored_backup_publishes_no_update_in_a_second_round`.
