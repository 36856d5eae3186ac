# `fleet` kept a deleted row that changed the order of the users

- **Found by** an independent tester (a model).
- **Symptom:** In a file with interleaved users, one user's first row was deleted. `fleet` failed with "would move", and the snapshot kept that message.
- **Cause:** A user's first row selects the phone, and a refused fleet ran no session.
- **Open.** Erasing before the refusal [was undone](fleet-refusal-keeps-last-user.md).
- **Test:** `test_deleted_first_row_is_erased_although_it_moves_its_user` is expected to fail.
- **Later:** fixed by [the stored assignment](../fleet-assignment.md), whose tests replace those named here.
