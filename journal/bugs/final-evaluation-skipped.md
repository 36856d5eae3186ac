# A version was exported before its evaluation could reject it (K15, K50)

- **Found** by an independent tester (a model). A `simulate` that was interrupted after the sealing exported a version
  with perplexity 761, for 90 at the start. A deployed run did the same for up to an hour after `admin finish`.
- **Cause:** A sealed run counted as complete. Evaluating phones return only when they were told to, and nothing can
  call them.
- **Fix:** `simulate` resumes until its evaluating phones have reported on the final candidate. `export` and `init
  --after` refuse an unevaluated last version of a sealed run that phones evaluate. Shorter return delays were rejected:
  they multiply the traffic, and do not help if the app does not run.
- **Test:** `test_resumed_simulation_completes_the_final_evaluation`,
  `test_unevaluated_adapters_get_no_federated_figures_and_no_default_export`.
- **Cost:** The default export waits for the phones, up to about an hour. `--version latest` does not.
