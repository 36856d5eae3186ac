# With `--pack`, perplexity read 10% low, and `compare` ranked runs wrongly

- **Found by** an independent tester (a model).
- **Symptom:** A packed run reported 126.66 where stock PEFT gives 140.19 on each message. `compare` said -6.0% for a true +4.1%.
- **Cause:** Held-out text was packed too, so a message had the earlier ones as context.
- **Fix:** `evaluate`, the report and evaluating phones score each message alone.
- **Test:** `test_held_out_messages_are_not_packed`, `test_unpacked_samples_equal_those_without_pack`.
- **Cost:** Figures of packed runs differ from those of earlier releases.
