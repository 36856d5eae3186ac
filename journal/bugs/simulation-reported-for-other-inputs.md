# A finished simulation was reported for other inputs (K51)

- **Found** by an independent tester (a model). With other weights at the path of `--initial-adapter`, or with another
  `--link`, `simulate` printed the old result, and recorded the new link as used.
- **Cause:** The run's identity held paths, not contents, and `settings.toml` was written before the check for a sealed
  run.
- **Fix:** The initial adapter is compared with version 0 in the store, which also covers older runs. The prior file's
  digest is stored. A sealed run keeps its `settings.toml`, and
  names the requested settings that it did not train with. A refusal was tried first: it broke the original command of a run
  that was resumed with another link.
- **Test:** `test_finished_simulation_is_not_reported_for_other_inputs`.
- **Cost:** A run of an earlier release has no digest of its prior file, so a change of that is not noticed.
