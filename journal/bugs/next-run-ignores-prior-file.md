# `init --after` ignored new text in the prior file

- **Found by** an independent tester (a model).
- **Symptom:** The package stayed that of the old text.
- **Cause:** Only the file's path was compared.
- **Fix:** The server's configuration records the file's digest. An absent file keeps the package. A second tester showed the same
  for `calibration_file`, which now has a digest too, and for a pipe, which counts as changed if the command names it.
  Counting an inherited `/dev/stdin` as changed was a mistake: a third tester saw `init` consume the script that called it.
- **Test:** The tests of rebuilding in `tests/run/test_next_run_inputs.py`.
- **Cost:** A run of an earlier release has no digest, so its successor builds the package once more if the file exists.
