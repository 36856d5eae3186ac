# Refused phones lowered the reported traffic per phone

- **Found by** an independent tester (a model).
- **Symptom:** In a next run with one training phone, one refused request of a revoked phone lowered `bytes_per_phone_mean` from 8,256 to 4,885.
- **Cause:** An inherited revocation has a row in `phones`. With the refusal's bytes it counted as a training phone without a history, so
  the report took the shards' counts and averaged over it.
- **Fix:** The shards' counts omit a revoked or withdrawn phone that has no saved step and does not evaluate.
- **Test:** `test_traffic_omits_phones_that_were_only_refused_or_withdrawn`.
- **Cost:** Those counts also omit a phone that enrolled and was revoked before its first step.
