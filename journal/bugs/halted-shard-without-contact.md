# A shard that detected a rollback reported no contact with the store

Found by an independent tester (a model), in 3 of 3 forced recoveries that lost a version. The halt itself was correct, but `/health` answered 503
and `store_contact` was 0 until a restart, which raises the alert for an unreachable store.

Every renewal compared the shard's versions and rotations with the store again, and failed before it recorded the view. Once the shard has saved
its halt, and the store shows it, a contradiction no longer fails the renewal. The shard still refuses all steps.
`test_shard_keeps_contact_with_the_store_whose_rollback_it_detected` shows it. The fix has no cost.
