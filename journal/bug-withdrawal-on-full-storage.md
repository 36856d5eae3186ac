# A withdrawal was lost on full storage

- **Found by** an independent tester (a model).
- **Symptom:** after a kill while offline, the phone was never revoked.
- **Cause:** a failed write of the pending withdrawal was repeated only after the network retries.
- **Fix:** delete the run's files, then the snapshot, and retry the write after each, before any request. If even that frees no space, a kill still loses the withdrawal.
- **Test:** `test_withdrawal_on_full_storage_survives_a_kill`.
