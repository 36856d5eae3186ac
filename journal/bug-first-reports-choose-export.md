# The first five evaluating phones decided the export

- **Found by** an independent tester (a model).
- **Symptom:** A last version with a perplexity of 185 was exported in place of one with 155. Only 5 of 21 phones had compared the two.
- **Cause:** Five reports without a significant regression made the newest candidate the best. Later phones, whose text had changed, then no longer scored the previous best.
- **First fix:** Phones scored the best of the candidates before the newest one. Another tester showed two remaining ways: five phones
  accept a candidate just before the seal, or the operator exports after the fifth report of the last one (186 instead of 156).
- **Fix:** Phones score the last two accepted candidates, so later reports can reverse an acceptance. The export waits for half of the
  phones that have evaluated the run, up to 20. A shard that has just started reads the results before its first grant.
- **Test:** `test_late_phone_compares_the_last_version_with_the_best_one_before_it`,
  `test_first_reports_of_the_newest_candidate_do_not_change_its_baseline`, `test_export_waits_for_half_of_the_evaluating_phones`.
- **Cost:** At most two more evaluations for each phone and candidate, and a later export.
