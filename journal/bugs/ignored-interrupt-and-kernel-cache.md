# An interrupt could be ignored, and numba's cache had no lock (K21)

- **Found** by a developer (a model) while examining flaky tests. 9 of 600 interrupts during `read_status` were ignored.
  By reading, two processes could save different signatures of a kernel under one file name.
- **Cause:** Python ignores a `KeyboardInterrupt` in a finalizer. numba reads, changes and writes its index without a
  lock.
- **Fix:** The command line sends an ignored interrupt again after 0.1 s. A process saves a kernel only if it gets the
  cache directory's lock without waiting. The drain of 72 s in independent-check.md followed the documented rule, that
  each hint postpones the exit, and is unchanged.
- **Test:** `test_interrupt_inside_a_finalizer_stops_the_command`, `test_only_one_process_saves_to_the_cache_at_a_time`.
- **Cost:** A kernel that two processes finish at the same moment may be compiled once more. `splittune.simulate` leaves
  its caller's hooks alone.
