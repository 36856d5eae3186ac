# A returning phone's repetitive text weakened the training of all others

This describes releases up to 0.4.0. [Stateless rules](../update-weights.md) have replaced the mechanism, and its tests.

- **Found by** an independent tester (a model): a phone trained 5 messages, and returned with 600 identical replies beside the bundled example's phones. With pythia-14m the held-out perplexity was 185 to 225, against 127 to 138 with the replies on a new phone.
- **Cause:** Only a phone without saved steps [estimated its discount](repetitive-phone-schedule.md). The ledger extrapolated the saved steps' discount of 0 to the enlarged plan.
- **Fix:** Every phone estimates the discount of its unsaved tokens. The ledger stores that fraction when the plan changes, and uses it for the remaining tokens if it exceeds the extrapolation. Four reruns gave 117, 117, 129 and 134.
- **Tests:** `test_repetitive_text_of_a_returning_phone_is_discounted` and `test_estimate_of_a_changed_plan_applies_to_its_unsaved_tokens`.
- **Cost:** A returning phone counts its new text twice. Its estimate is too high for phrases that the model knows, and is corrected only as its steps are saved. The estimate of new text lacks the phrases of completed batches.
