# A withdrawal was lost on full storage

- **Found by** an independent tester (a model), and again by another after the first fix.
- **Symptom:** After a kill while offline, or if erasure freed no usable space, the phone was never revoked. A later call could return true.
- **Cause:** The snapshot, which has the only copy of the key, was erased although the pending withdrawal was not written.
- **Fix:** If that write fails, rename the snapshot so that its name holds the key, and truncate it, which needs no block. The first fix deleted files and retried the write; it failed when another process took the space. Until a server confirms, whoever can list the directory can read that key.
- **Test:** `test_withdrawal_on_full_storage_survives_a_kill`, `test_offline_withdrawal_keeps_its_key_if_no_space_is_ever_freed`.
