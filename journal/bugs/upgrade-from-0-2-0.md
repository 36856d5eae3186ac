# Two effects of upgrading from 0.2.0 (K22)

A reviewer (a model) found both by reading.

**A configured learning rate was rescaled (fixed).** 0.3.0 scales steps by the run's epochs and size, also in a run that an older release
had started with a rate of the operator's choice. Such a run, which its manifest identifies, now keeps that release's regularization.
The rate's decay over the run, and a default rate, still follow today's rules. Test: `test_configured_learning_rate_is_not_scaled_by_the_size_of_the_run`.
A run that `init --after` creates keeps the setting, and follows today's rules like any new run. An independent tester (a model) measured 0.74 times the
change of the weights, and perplexities of 147.6 and 148.0 against 148.4 and 150.5 under the old rules, so that stays.

**A user who withdrew stays revoked in later runs (open).** In 0.2.0, `leave` and `admin revoke-phone` called the same `revoke_phone`, which
wrote the same rows, and the phone erased its identity. Asking the user does not help, since an excluded one would give the same answer.
A run with a withdrawal and one with a revocation leave equal stores, and must have opposite results, so no rule is right for both.
Treating all such rows as withdrawals would
readmit the phones that an operator had excluded, which is worse. The user can enrol as a new phone, with a new token ID if the run requires tokens.
Test, expected to fail: `test_user_who_withdrew_under_0_2_0_may_enrol_in_the_next_run`.
