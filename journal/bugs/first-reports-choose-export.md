# The first five evaluating phones decided the export

- **Found by** an independent tester (a model).
- **Symptom:** A last version with a perplexity of 185 was exported in place of one with 155. Only 5 of 21 phones had compared the two.
- **Cause:** Five reports without a significant regression made the newest candidate the best. Later phones, whose text had changed, then no longer scored the previous best.
- **First fix:** Phones scored the best of the candidates before the newest one. Another tester showed two remaining ways: five phones
  accept a candidate just before the seal, or the operator exports after the fifth report of the last one (186 instead of 156).
- **Second fix:** Phones scored the last two accepted candidates, and the export waited for half of them. A third tester repeated both
  cases at the new limits, and showed that the export waited for phones that had withdrawn.
- **Fix:** A candidate is decided once half of the phones that are not revoked have scored it, up to 20. If its mean loss rose, but not
  significantly, it needs all of them. The export waits for that, and phones score every accepted candidate back to a decided one.
  A shard that has just started reads the results before its first grant.
- **Test:** `test_late_phone_compares_the_last_version_with_the_best_one_before_it`, and the last four of `tests/evaluation/test_results.py`.
- **Cost:** More evaluations for a phone that missed candidates or whose text changed, and a later export. If a phone never returns, an
  undecided run needs `--version`.
- **Fourth tester:** The export now also waits for an undecided baseline, and the limit on a phone's reports allows for all baselines.
- **Fifth tester:** See [withdrawn reporters](withdrawn-reports-decide-export.md) and [irrelevant baselines](export-awaits-irrelevant-baseline.md).
