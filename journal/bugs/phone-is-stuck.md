# An app's phone could not reach its deployment, for good

- **Found by** a model's review of 72c04c1f, and the last three rows by models as testers.
- The list of runs had already fixed three of the review's finds: a removed shard, a missed run after a rotation, and the enrolment file from one random shard.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an announced move, every call timed out on the old address, and the closed run's text stayed. A withdrawal was never confirmed. | The URL was used only once an old shard had reported the end | Each listing stores it. If no known shard accepts a request, the phone fetches it, and installs the file once its servers answer. | `test_phone_follows_a_stored_announcement_*` |
| A flipped bit in the secret or the authority of `current-enrolment.json` was permanent | The file had no checksum | It has one, and the shipped file or the followed URL replaces it. Falling back to the shipped file after any failure would trust a removed authority again. | `test_current_enrolment_file_with_a_flipped_bit_is_replaced` |
| A stale DNS address with a foreign certificate hid the working one | The error ended the call | The connection tries the host's other addresses | `test_address_with_a_foreign_certificate_does_not_hide_the_next` |
| A reply that preceded the end of its upload was not read | A failed write ended the request | The phone reads what has arrived | `test_reply_that_precedes_the_end_of_its_upload_is_read` |
| Evaluating phones erased a sealed run while its shard restarted, so `export` waited for good | A closed run without a shard counted as ended | An evaluating phone keeps it until it is archived | `test_evaluating_phone_keeps_a_closed_run_that_has_no_shard_yet` |
| Phones trusted a removed authority again | They appended whatever `describe` returned, which a shard caches | The operator appends, so a description adds only authorities that follow the trusted ones, and removes only those before its own | `test_description_adds_a_new_authority_*` |
| A restored phone trained 251 tokens again in an announced deployment | Only `join` and `withdraw` returned the checkpoint | `runs` returns it with an announcement | `test_restored_phone_repeats_no_message_in_an_announced_deployment` |

**Cost:** If the old deployment is down for 30 s while an announced new one is up, the phone moves early, and its sent messages lose their remaining epochs.

`tests/phone/test_damage_machine.py` damages each of an app's files alone and in pairs. For it, a directory that has lost both its database and its marker counts as damaged, and not as new: it trained all again.
