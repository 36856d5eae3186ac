# `revoke-phone` refused a phone that had not returned to a next run of 0.3.0

**Found by** an independent tester (a model), as a lead. It was reproduced with two runs that 0.3.0 created on PostgreSQL:
the command failed with "no such phone is enrolled".

**Cause.** `init --after` of 0.3.0 wrote no `former_phones` ([next-run-policy.md](next-run-policy.md)).

**Fix.** `revoke-phone` also looks for the ID, and its token ID, in the manifest's previous runs. A next run keeps the store's URL by default.
The first version searched all runs of the store. Another independent tester (a model) showed that an unrelated run then confirmed the revocation, while the phone kept training.

**Test.** `test_phone_can_be_revoked_before_it_returns_to_a_run_without_former_phones`.

**Cost.** One more query for an ID that is not in `former_phones`.

**Still open.** If the runs have separate stores, as with the default SQLite file, the new store has no trace of the phone, and the command
fails until the phone returns. Accepting every ID was rejected: a misspelled one would be confirmed, and the user's token would stay valid.
Test, expected to fail: `test_phone_of_a_previous_run_with_another_store_can_be_revoked`.
