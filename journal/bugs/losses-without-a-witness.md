# Losses in the store: what is noticed, and what cannot be

A model's review of 72c04c1f listed these. [Scrubbing](../commit-log-scrubbing.md) and [partial packs](../commit-log-histories.md) have since closed most.

| Loss | Now |
| --- | --- |
| An older entry | The leader writes it again, and a partial pack has a second copy |
| A segment of histories, or an unclaimed sum | The run takes no update, and `store_damaged` alerts, until `restore` or `recover` |
| The last entries | A partial pack has them 1 to 5 s after their commit. Before that, a watermark halts the run. |
| A new leader's claim, before its first entry | If the old leader has committed meanwhile, the new epoch is foreign, and is ignored (`test_commits_survive_the_loss_of_a_claim_before_its_first_entry`) |
| A backup replaces the store under the only aggregator | **Fixed here** |

In the last case, the leader wrote its newest entry into the backup before it noticed, and then dropped its state. No process could load the log across that gap, although the backup had all that was acknowledged.
A follower would have filled the gap from its memory. The former leader now does the same with the chain that it had committed, but only if the log does not load. Doing it always lost: it also puts back
a round whose version is gone, where the backup alone would continue. Test: `test_only_aggregator_fills_the_gap_that_it_leaves_in_a_backup`.

A model as tester then showed that the usual case still put back such a round. `restore` of a complete backup under a running leader exited 0, but the latest version was lost, and `recover` halted the run.

| Option | Why not, or why |
| --- | --- |
| Continue from the backup's last entry | Exact, but the scrubber, each claimant and `restore` would have to agree not to fill the gap, and an emptied store is refilled before the backup arrives |
| Undo the round | The collector deletes its sums meanwhile |
| **Keep the blobs too** | Chosen. Once acknowledgements pause for 0.5 s, the leader reads the live blobs that were added after the last one, up to 256 MiB, and writes any of them again that is lost. |

That test then failed once in a model's review. The scrubber had rewritten the tail's parent, from which a claimant infers a rollback, so the gap stayed. The former leader no longer infers what it knows.

A follower that claims first still infers it, as a model's review pointed out. If both aggregators stopped before either had filled the gap, the log did not load, and steps that the follower had
acknowledged lay behind the gap. Reading every unpacked entry at each election would take up to 1,024 requests. A claimant that has been following now lists them instead, while it reads the tail's parent, and reads only those that
are not listed. A takeover still takes at most ten round trips in the simulation; a bucket may need a second page. Tests: `test_update_survives_a_gap_across_which_a_follower_has_claimed` and `test_claimant_fills_a_gap_before_the_parent_of_the_tail`.

The retention failed if the store was replaced within about a second of that round, before the leader had read its blobs. The leader writes those blobs itself, so it now keeps all that it has written in the last 2 s, up to 256 MiB.
Tests: `test_round_after_a_complete_backup_survives_its_restore_under_the_leader` and `test_round_directly_before_the_loss_survives_a_restore_under_the_leader`.

The retention still fails if the leader dies after it has written into the replacement. Stopping all aggregators, emptying the store and restoring again then works.

## Why the rest has no fix

Take two histories. In the first, the servers stop, and later start again. In the second, they acknowledge more steps, stop, and every copy of those entries and every watermark returns to the earlier state.
Every byte that a server can then read is the same in both. The first must continue, so the second does too, until a phone brings a later receipt. That covers:

- An old store after all watermarks are lost, and last entries that are deleted with their packs and all watermarks.
- An old copy that acknowledges a step before a server with a later watermark reaches it. Both stores then have steps that the other lacks.
- A newest entry with one copy damaged and the other gone. It equals an uncommitted write to one replica with a later bit error, which must not halt a run. A watermark tells them apart.

A database that fails over to an old disk, or a bucket that forgets an object, has broken its own promise of durability, and no client can read back what it lost. A watermark halts the run, and `splittune store` avoids the case.
A receipt under a retired key cannot halt a run, since whoever made the operator retire that key could forge it.

Tests of the limit: the expected failure `test_old_store_without_any_watermark_acknowledges_no_step`, and `test_old_store_without_any_watermark_serves_phones_until_one_contradicts_it`.
