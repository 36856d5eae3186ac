# The rehearsal could end with no phone that joins the restored store

`test_every_check_holds_in_a_rehearsal` failed once in CI on a loaded machine: no exchange followed the restore.
The failed record was not available, so the cause is inferred. In the stored record, no phone that saw the run close
gets `ledger_rollback`; on a slow machine a slot has no other phone. Each slot's last phone now returns with its state from
just before it saw the closure. The check is unchanged. The test passed once afterwards; the failure was not reproduced.
