# `init --after` accepted a restored store that lacked revocations

- **Found by** a model that fixed the [other gaps of `init --after`](next-run-policy.md).
- **Symptom:** After a restore that lost only a `revoke-phone` or a `retire-previous`, the next run accepted that phone or secret.
- **Cause:** Both commands changed only the store. A shard's watermark shows the loss, but only if that shard runs after the restore.
- **Fix:** Once the store has confirmed the change, `admin` creates an empty file in `admin/revoked/`, named after the phone's ID or the retired
  hash or public key. `init --after` refuses a store in which one of them is valid, and names the command that repairs it.
- **Rejected:** A count of revocations is reached again by later withdrawals, and cannot name the lost one. A record written before the request
  would block `init` after a misspelled ID.
- **Test:** `test_next_run_is_refused_after_a_restore_that_readmits_phones`. It wrote to the ledger directly, and now uses the operator's commands.
- **Cost:** `revoke-phone` and `retire-previous` need a writable `admin/`. Without one they take effect, but exit with an error that says so.
- **Limit:** Nothing records a command of an earlier release, and one that ran in another copy of the directory is recorded only there.
