# The example app erased nothing while its token service was unreachable

- **Found by** an independent tester (a model).
- **Symptom:** 5 of 5 deleted messages stayed, and an enrolled phone did not train.
- **Cause:** Every session fetched a token first.
- **Fix:** A failed fetch is logged, and the session runs without a token.
- **Test:** `test_unreachable_token_service_stops_no_session`.
- **Cost:** If a shard then refuses the enrolment, the app retries after a day instead of 15 minutes.
