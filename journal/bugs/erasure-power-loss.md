# A power loss during an erasure on full storage corrupted the snapshot

- **Found by** a developer (a model), as a cost of [the erasure in place](erasure-on-full-storage.md).
- **Symptom:** The state directory was refused as corrupt, and the phone's identity was lost.
- **Cause:** The overwrite is not atomic, and there was no second copy.
- **Fix:** A redo file of zeros is allocated before the snapshot grows. On full storage, the new snapshot is written and synced there first, then in place, and then the redo file is zeroed. An intact redo record supersedes the snapshot, also for a withdrawal.
- **Rejected on paper:** Salvaging the identity from a torn file loses the batch IDs, so the text would be trained on twice. Renaming a spare file frees blocks that another process can take before the next erasure.
- **Tests:** `tests/phone/test_full_storage.py` tears each of the three writes, also during the recovery. Five erasures in a row also passed on a full tmpfs.
- **Cost:** Twice the snapshot's storage, and two more syncs when it grows.

## Storage that has been full since the upgrade

- **Cause:** There is no redo file, so the overwrite was unprotected. Refusing it would keep deleted text.
- **Fix:** Such an erasure moves no byte. It replaces each deleted token with -1 of the same encoded size, and syncs the changed sectors in ascending order. A constant replaces the checksum meanwhile, and the next session completes the erasure. Loading drops the segments that start with -1. It assumes that a sector's write is atomic.
- **Tests:** The two tests `..._on_storage_that_is_full_since_the_upgrade` resume from the states that a sync or a single sector leaves, also with the fields of 0.3.0.
- **Cost:** One sync for each changed sector. The number and encoded sizes of the deleted tokens, and their repetition marks, stay until the next normal write. Other damage during the erasure is not detected.
