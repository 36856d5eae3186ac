# `report --eval-data` failed on a run that had lost a phone version under 0.3.0

- **Found by** an independent tester (a model).
- **Symptom:** After the upgrade, the report failed, and `status` listed a version that `export` could not read.
- **Cause:** Release 0.3.0 could prune the phone version of a retained shard version. The report's curve read every selected shard version.
- **Fix:** The curve and `status` use only versions with both streams' weights. `verify` still reports the lost weights.
- **Test:** `test_version_whose_phone_weights_an_earlier_release_pruned_is_skipped`.
- **Cost:** None. The lost version cannot be exported.
