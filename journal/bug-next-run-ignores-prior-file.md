# `init --after` ignored new text in the prior file

- **Found by** an independent tester (a model).
- **Symptom:** The package stayed that of the old text.
- **Cause:** Only the file's path was compared.
- **Fix:** The server's configuration records the file's digest. An absent file keeps the package.
- **Test:** `test_package_is_rebuilt_only_for_new_text_in_the_prior_file`.
- **Cost:** A run of an earlier release has no digest, so its successor builds the package once more if the file exists.
