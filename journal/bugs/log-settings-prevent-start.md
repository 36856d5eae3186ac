# Log settings in local.conf made all disks count as damaged

- **Found by** an independent tester (a model). With `logging_collector = on` or `log_error_verbosity = verbose`, the store did not restart after a [crash with open savepoints](savepoints-prevent-start.md).
- **Cause:** The supervisor matches text on the server's stderr, and `local.conf` could redirect or change that text.
- **Fix:** The five settings on which the text depends are required.
- **Test:** `test_log_settings_do_not_prevent_a_restart_with_open_savepoints`. The tester's script recovers (one run).
- **Cost:** `local.conf` can no longer change these settings. The server's log is on the member's stderr.
