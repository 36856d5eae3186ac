# A power loss during an erasure on full storage corrupted the snapshot

- **Found by** a developer (a model), as a cost of [the erasure in place](bug-erasure-on-full-storage.md).
- **Symptom:** The state directory was refused as corrupt, and the phone's identity was lost.
- **Cause:** The overwrite is not atomic, and there was no second copy.
- **Fix:** A redo file of zeros is allocated before the snapshot grows. On full storage, the new snapshot is written and synced there first, then in place, and then the redo file is zeroed. An intact redo record supersedes the snapshot, also for a withdrawal.
- **Rejected on paper:** Salvaging the identity from a torn file loses the batch IDs, so the text would be trained on twice. Renaming a spare file frees blocks that another process can take before the next erasure.
- **Tests:** `tests/phone/test_full_storage.py` tears each of the three writes, also during the recovery. Five erasures in a row also passed on a full tmpfs.
- **Cost:** Twice the snapshot's storage, and two more syncs when it grows.
- **Open:** If the storage has been full since the upgrade, there is no redo file, and the overwrite is unprotected. Refusing it would keep deleted text. `test_erasure_on_storage_that_is_full_since_the_upgrade` is expected to fail with a power loss.
