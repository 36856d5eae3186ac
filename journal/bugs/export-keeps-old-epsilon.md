# A failed export left new weights beside the old epsilon

- **Found by** an independent tester (a model).
- **Symptom:** After the store stopped during an export, loadable weights with an epsilon of 5.076 stood beside a file that said 0.37.
- **Cause:** `differential_privacy.json` was written after the file that makes an export loadable. So was the tokenizer of `--llama-cpp`.
- **Fix:** The guarantee is read before any file changes, and both are written before the configuration.
- **Test:** `test_export_that_fails_at_its_privacy_guarantee_does_not_load`.
- **Cost:** None.
