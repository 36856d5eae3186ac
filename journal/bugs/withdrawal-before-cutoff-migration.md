# The upgraded example app trained twice if its first call was a withdrawal

- **Found by** an independent tester (a model): 90 samples for 50 messages after a new opt-in.
- **Cause:** Only a session migrates `next-cutoff-time`, so the withdrawal did not mark its messages as used.
- **Fix:** The withdrawal renames it to `cutoff-time`.
- **Test:** `test_withdrawal_before_the_migration_of_cutoff_files_keeps_the_trained_times`.
- **Cost:** None.
