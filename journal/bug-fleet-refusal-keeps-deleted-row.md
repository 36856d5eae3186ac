# `fleet` kept a deleted row that changed the order of the users

- **Found by** an independent tester (a model).
- **Symptom:** In a file with interleaved users, one user's first row was deleted. `fleet` failed with "would move", and the snapshot kept that message.
- **Cause:** A user's first row selects the phone, and a refused fleet ran no session.
- **Fix:** The [erasure before a refusal](bug-fleet-refusal-keeps-last-user.md) covers every assigned phone. Each keeps only the messages that the file lists for its owners.
- **Test:** `test_deleted_first_row_is_erased_although_it_moves_its_user`.
- **Cost:** A refusal tokenizes the whole file first. A phone with `harm = "garbage"` loses its random text. The file is still refused until its rows are grouped by user in the earlier order.
