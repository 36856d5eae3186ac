# A run was sealed while its phones obeyed a retry hint

- **Found by** an independent tester (a model).
- **Symptom:** After a store outage of 100 to 500 s, the cool-down was skipped, or a saved step's phone update was lost.
- **Cause:** Phones wait for up to a quarter of the outage, but the aggregator's timers resumed at once.
- **Fix:** The timers stay suspended for the longest hint that the outage can have produced.
- **Test:** `test_last_phone_update_is_awaited_until_the_retry_hint_of_an_outage_expires` and the test after it.
- **Cost:** A run is sealed later by that hint. An aggregator that starts during or after the outage cannot know its duration.
