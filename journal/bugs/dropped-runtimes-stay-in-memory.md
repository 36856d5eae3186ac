# Runtimes that an app had dropped stayed in memory

- **Found by** an independent tester (a model).
- **Symptom:** An app that loads a runtime for each session, as the example does, held up to 4 with distilgpt2: 490 MB for 398. In a soak with pythia-14m about 39 accumulated.
- **Cause:** An ended session has reference cycles that reach its runtime: two callbacks, and the traceback of any refusal. With PyTorch's many objects, Python rarely runs a full collection.
- **Fix:** `load_phone_runtime` collects garbage first. Breaking the cycles one by one was rejected, because every stored exception makes another.
- **Test:** `test_runtime_of_an_earlier_session_is_freed_before_the_next_is_loaded`.
- **Cost:** About 0.1 s of CPU for each load. The last runtime can stay in memory until the next load.
