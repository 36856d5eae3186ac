# `decoded_directory` deleted the app's files

- **Found by** an independent tester (a model).
- **Symptom:** `load_phone_runtime(decoded_directory=...)` silently deleted 20 of 20 files of an app's content-addressed cache.
- **Cause:** one clean-up served both the package's `files/` and the decoded directory, so it treated the `.decoded` suffix as optional and deleted any file named by a SHA-256.
- **Fix:** each caller names the suffixes that it writes. In the decoded directory only `DIGEST.decoded` of other packages is deleted. Downloads already delete only the files that they recorded. No cost.
- **Test:** `test_only_stale_decoded_matrices_are_deleted_from_decoded_directory`.
