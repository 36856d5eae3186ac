# A terminated connection made a dropped table's file count as damage

- **Found by** an independent tester (a model), who read the code. It was reproduced by a test with real servers, but not in a running member's comparison.
- **Symptom:** If a standby still had the file of a dropped table, and the comparison's connection was terminated while it looked that file up, the file counted as a live table. The intact primary would then be reported as damaged.
- **Cause:** `_is_dropped` took every error for damaged catalogs. The supervisor and PostgreSQL both terminate readers that block the replay.
- **Fix:** If the comparison's own connection is lost, the comparison fails and is repeated. Any other error counts only if it occurs three times.
- **Test:** `test_terminated_connection_does_not_make_a_dropped_file_count_as_damage`.
- **Cost:** Two more queries if the catalogs are damaged.
