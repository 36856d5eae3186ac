# The manual's change of the authority left the old one trusted

- **Found by** an independent tester (a model).
- **Symptom:** After the three steps, a phone still trained on a shard with a certificate of the leaked authority.
- **Cause:** No step removed the old certificate.
- **Fix:** A fourth step does. A command cannot, since only the operator knows when all shards have changed.
- **Test:** `test_removed_authority_leaves_the_enrolment_file` follows that step. No code changed, so it also passes without the fix.
- **Cost:** Phones get the file twice.
