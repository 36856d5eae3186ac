# A running member stayed healthy after it had lost its files

- **Found by** a model as tester. It is a regression of 81c39d84, which added the index of names.
- **How it showed:** with 60,000 blobs, a member whose files were removed answered `/health` with 200 for about 20 s (f48a332c: 4 s). The time grew with the number of objects.
- **Cause:** only the scan corrected the index, and it works through a directory's listing for 2% of the time. A read that found no file for an indexed name told nobody.
- **Fix:** such a read, the scrub's too, wakes the scan, which checks those names at once. If one is lost, the member compares all names with its peers again, and the scan completes its pass and
  a new one without a pause. The tester's script then measured 0.5 s.
- **Rejected:** removing the name in the read. The read may have raced a deletion or preceded a write, and the scan's check already excludes both. A cancelled request could also have removed
  the name without restarting the comparisons.
- **Limit:** a single lost file that nothing reads is still found only when the scan or the scrub reaches it.
- **Tests:** `test_scrub_that_finds_files_missing_*`, `test_read_that_finds_a_file_missing_*` and `test_read_that_races_*` in `tests/replica/test_repair.py`.

The fix broke 54 tests in `tests/commitlog`, which had not been run with it: their simulated disk could not say whether it has a name. It now can.
