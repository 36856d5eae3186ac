# With several runs, `phone` and `fleet` lost messages, repeated them, or crashed

- **Found by** a model as tester.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After one start in a `--share` run, the main run trained 256 of 1,253 tokens. One phone outside the share ended a fleet. | `train_phone` checked only the locale, and gave the run its messages before `join` refused it | It checks the share too | `test_train_phone_gives_no_message_to_a_run_whose_share_excludes_the_phone` |
| A second run raised `IndexError` at every start | The first had sent nothing, so the phrase filter had 0 bytes | No filter is read unless one exists | The same |
| A fleet directory for two locales' runs trained 1,827 of 609 tokens | Each start lists only its locale's rows, so the others counted as deleted | The assignment stores the locales, and refuses others. Passing all rows would give phones to users whom the run never takes. | `test_directory_of_another_locales_run_is_refused` |
