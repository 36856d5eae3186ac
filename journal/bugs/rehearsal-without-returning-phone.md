# The rehearsal could end with no phone that joins the restored store (T1)

`test_every_check_holds_in_a_rehearsal` failed once in CI on a loaded machine: no exchange followed the restore.

**Wrong guess:** that a phone which has seen the run close never joins again. The first fix therefore returned phones with older state. An
independent tester (a model) showed that such phones do join, and that this fix stopped testing them. It is reverted.

**Cause:** a finished phone asks only once for the run's state, and returns if no shard listens. The tester showed that on real processes. The
rehearsal started phones and servers together, so on a slow machine every phone had returned before a shard listened. The failed record itself was
not available.

**Fix:** after the restore, phones start once the shards listen and have read the store. The check and the phones are unchanged.
