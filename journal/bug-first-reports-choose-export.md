# The first five evaluating phones decided the export

- **Found by** an independent tester (a model).
- **Symptom:** A last version with a perplexity of 185 was exported in place of one with 155. Only 5 of 21 phones had compared the two.
- **Cause:** Five reports without a significant regression made the newest candidate the best. Later phones, whose text had changed, then no longer scored the previous best.
- **Fix:** Phones score the best of the candidates before the newest one.
- **Test:** `test_late_phone_compares_the_last_version_with_the_best_one_before_it`.
- **Cost:** At most one more evaluation for each phone and candidate.
