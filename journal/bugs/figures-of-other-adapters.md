# Figures were attributed to other adapters or other text (K49, N11, N12)

- **Found** by an independent tester (a model). `report` gave perplexity 1,518 for an export that had 77.5. `evaluate`
  called both the average and the plain version "Version N". `compare` took two texts with an equal token count for the
  same.
- **Cause:** The report took the best evaluated candidate, while the export is the latest average. Labels ignored
  `is_average`. A summary did not identify its text.
- **Fix:** Federated headline figures come only from a candidate with the exported version numbers, and are otherwise
  null. Labels name the average. Summaries hold a digest of the evaluation text. Every command that selects adapters of
  a halted run warns.
- **Test:** `test_unevaluated_adapters_get_no_federated_figures_and_no_default_export`, `tests/report/test_labels.py`.
- **Cost:** A report during a run usually has only the table of candidates, unless it has `--eval-data`.
