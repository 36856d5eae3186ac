# An upgraded run compared word figures of two definitions

- **Found by** an independent tester (a model). The new definition of a word introduced it.
- **Symptom:** With unchanged adapters, `status` gave a top-1 accuracy of 21.3% before and 10.0% after.
- **Cause:** A phone's report on the start, from 0.3.0, had the same batch ID as its reports after the upgrade.
- **Fix:** The ID's key has a new label, so each phone scores the start again, as after a change of its text.
- **Test:** `test_start_that_release_0_3_0_scored_with_other_words_is_scored_again`.
- **Cost:** One more evaluation for each evaluating phone of an upgraded run.
