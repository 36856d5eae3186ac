# An evaluating phone kept its text after the seal

- **Found by** an independent tester (a model).
- **Symptom:** A session that spanned the seal returned `is_finished` without `is_run_closed`.
- **Cause:** Only `join` reports the closure, and the session had joined before it.
- **Fix:** Join again after the final candidate, which costs one request.
- **Test:** `test_evaluating_phone_erases_its_text_if_the_run_is_sealed_during_its_session`.
