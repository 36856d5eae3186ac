# With several runs, phones lost messages, repeated them, or crashed

- **Found by** a model as tester.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After one start in a `--share` run, the main run trained 256 of 1,253 tokens. One phone outside the share ended a fleet. | `train_phone` checked only the locale, and gave the run its messages before `join` refused it | It checks the share too | `test_train_phone_gives_no_message_to_a_run_whose_share_excludes_the_phone` |
| Unsent messages stayed in a paused general run, and a later run of their locale got 0 of 499 tokens | A run held a message from the call that stored it | An app's call releases the unsent ones that another run should take | `test_unsent_message_moves_to_a_later_run_of_its_locale` |
| After a restore, 408 of 204 tokens were trained | The messages that an ended run released were not counted as removed, so the checkpoint's count of IDs fell | One function counts every removal | `test_restored_phone_repeats_no_message_after_those_of_a_lost_request_were_deleted` |
| A second run raised `IndexError` at every start | The first had sent nothing, so the phrase filter had 0 bytes | No filter is read unless one exists | The same |
| A fleet directory for two locales' runs trained 1,827 of 609 tokens | Each start lists only its locale's rows, so the others counted as deleted | The assignment stores the locales, and refuses others. Passing all rows would give phones to users whom the run never takes. | `test_directory_of_another_locales_run_is_refused` |
