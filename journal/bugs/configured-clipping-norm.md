# A simulation of 0.1.0 with a configured `max_update_norm` did not resume

- **Found by** an independent tester (a model).
- **Symptom:** The original command was refused, because the run "was created with 1000.0".
- **Cause:** Decoding raises that release's value to 1000, and `simulate` compared the request with the raised value.
- **Fix:** It also accepts the manifest's own value.
- **Test:** `test_simulation_with_a_configured_clipping_norm_resumes`.
- **Cost:** None.
