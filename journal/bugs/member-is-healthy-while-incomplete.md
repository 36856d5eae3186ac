# A member called itself healthy while it lacked entries, and repaired slowly

- **Found by** a model's review of 72c04c1f, and by a model's run of 40,000 phones. It still showed at f48a332c.
- **How it showed:** cut off from the aggregators, a member answered 200 in 30 of 43 samples in which it lacked over 64 committed entries. After a pause of 8 s, it did so with up to 273 missing.
  In the large run, a replaced member had a fifth of the log after nine minutes and reported nothing missing, and complete members answered 503. A few damaged files among 5,000 took 355 s to find.
- **Cause:** health counted only the page of names that was being compared, and new entries are on the last one. The comparison paused for up to 5 s after each page, and the scrub after each 100 files. Both
  derived their pauses from wall time, so load lengthened them. A status also stayed valid through a pause of the process.
- **Fix:** a member compares all names once, without a pause, and then asks each peer five times a second for its additions. Each reply is a *checkpoint*: a time and each log's highest entry. A member is
  healthy until 2 s after the last checkpoint whose objects it has, and `store status` prints that entry. One peer suffices only if neither may have lost an object that the other
  lacks: after a start, the peer needs a checkpoint from after that start. Copies go in batches of 64. The scrub pauses for at most 0.5 s after 100 small files.
- **Rejected:** a limit on the number of missing objects. At 300 objects a second, one slow fsync exceeds 64, and an idle store could lack 63 for ever.
- **Cost:** if a member starts while another is down, both running ones answer 503 until that returns, as commits wait for it too.
- **Limit:** if the only reachable peer has not yet found that its copy is damaged, a member that lacks the object can answer 200 until its next request after the failed copy, normally 0.2 s.
  A model as tester showed that this had lasted for ever. A peer with damaged objects no longer suffices.
- **A fault of the first version,** found by reading it: deletions learnt from a peer were queued, so one could follow `clear_tombstones` and a new write of that name. The queue now skips a name without a tombstone.
- **A second one,** found by a model as tester: any peer that had once been complete sufficed. So a member that had been cut off vouched for an empty one, and that for it, while 46 of 111 entries were only
  on the stopped third. A reply now has the age of its sender's checkpoint.
- **A false alarm,** also found by a model as tester: a failed read marked any name as damaged, even a deleted one, which then counted as lost until a restart. A name that the index lacks is now forgotten.
- **Tests:** `tests/replica/test_repair.py`, and the pause in `test_commands.py`.
