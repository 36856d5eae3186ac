# `init --after --model COPY` dropped the Hub name and the pinned commit

- **Found by** an independent tester (a model).
- **Symptom:** The next run's export named the operator's directory, and a shard without that directory exited.
- **Cause:** The manifest recorded the copy's location as the model.
- **Fix:** A run that follows one with a Hub model keeps its name and commit.
- **Test:** `test_local_copy_keeps_the_hub_name_and_commit`.
- **Cost:** Servers without access to the Hub need `--model`, as in the first run.
