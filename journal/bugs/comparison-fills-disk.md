# On PostgreSQL 16 to 18, the comparison of copies filled every disk

- **Found by** an independent tester (a model), in a fix of this release.
- **Symptom:** After one restart of the primary with a table of 30 MiB, three disks of 2.5 GB were full and commits stayed stopped, on each of 16, 17 and 18.
- **Cause:** From version 16, the planner sorts an ordered aggregate's input before it computes the argument. Each 8 kB page was sorted with
  its whole chunk of 1 MiB, in temporary files.
- **Fix:** A subquery with `OFFSET 0` extracts the headers first. `enable_presorted_aggregate = off` also works, but version 15 rejects it.
- **Test:** `test_page_headers_are_read_without_temporary_files`. Since the query groups several files, version 15 sorts too, so the test also fails there without `OFFSET 0`.
- **Cost:** None measured.
