# A returning evaluating user never evaluated, and blocked `export`

- **Found by** a model's review of 72c04c1f.
- **Symptom:** 5 phones were enrolled to evaluate, and 2 reported.
- **Cause:** Every withdrawal, and every lost database, recorded that the phone may have trained.
- **Fix:** A withdrawal keeps the role, and the marker has a copy of it. A checkpoint with unknown steps shows that a restored phone has trained.
- **Test:** `test_only_a_phone_that_has_trained_stops_evaluating`.
