# One run's fault stopped the others, or lasted for good

Found by models as testers.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A new run whose model the aggregators' user could not read ended every aggregator at each start, and could not be deleted | Loading caught only two kinds of error, and only a run with optimizers was sealed | Any error fails only that run, and the leader seals it if no update awaits a round | `test_run_whose_rounds_fail_leaves_the_others_alone[permission]`, `test_run_without_updates_is_sealed_although_its_model_does_not_load` |
| Deleting a run with a lost blob gave the phones of an intact run `ledger_rollback` | Until the commit, a lost name that no run referred to passed for a pack | A pack is recognized by its name | `test_deletion_of_a_run_with_a_lost_blob_never_blocks_another_run` |
| After an evaluating phone's withdrawal, `export` of an archived run refused for good | It waited for reports that no shard takes, and counted that phone twice | An archived run awaits no evaluation | `test_archived_run_awaits_no_evaluation` |
