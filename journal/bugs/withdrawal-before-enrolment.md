# A withdrawal between runs was confirmed, and revoked nothing (K42)

**Found by** two independent testers (models). A user withdrew after `init --after`, before the phone's first session in the new run.
`withdraw_phone` returned true, but an earlier copy of the phone's directory trained on under its ID, and other shards kept its references.

**Cause.** `Ledger.withdraw_phone` did nothing for an ID without a row in `phones`. A `withdraw` that overtook the phone's first `join` had the same result.

**Fix.** The withdrawal inserts the row and revokes it in one transaction, which also orders every shard to delete the references. The row counts in no total
of the training plan. It has no token ID, so the user can opt in again; a later `revoke-phone` adds the token ID from `former_phones`.

**Rejected.** Recording only the IDs in `former_phones`: a run that 0.3.0 created has none, and a delayed first `join` would still enrol. But any key yields an ID,
and a retired secret suffices, so the rows need a bound. After 100,000 withdrawals an unknown ID is refused, and `withdraw_phone` returns false.

**Tests.** `test_withdrawal_before_enrolment_in_a_run_revokes_the_phone`, and the three `test_withdrawal_*` in `tests/run/test_succession.py`.

**Cost.** Two rows for each such withdrawal, and a count over `phones` for an unknown ID. As before, `init --after` does not copy withdrawals.
