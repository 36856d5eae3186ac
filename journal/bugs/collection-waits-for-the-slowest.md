# Garbage collection waited for a paused member, but not for a slow upload

Both were found by a model's review of 72c04c1f, and still showed at f48a332c. The tests are in `tests/commitlog/test_garbage.py`.

## Removed blobs stayed for 57 s

- **Cause:** each of a pass's four listings waited for the paused member's timeout. The documented limit is about 30 s.
- **Fix:** a periodic pass waits for the last member as long as for the majority, or 0.5 s, in listings and in deletions. That member deletes its garbage in a later pass, or from its peers' tombstones.
- **Rejected:** passes at a fixed rate, which would shorten the interval that a reader of a removed blob is promised.

## A blob whose upload outlasted a pass was always refused

- **How it showed:** on a virtual clock, an upload of 15 s raised `StaleBlobError`. The timeout allows 20 s for pythia-1b's optimizer state, which on such a link was never saved.
- **Cause:** a blob's name has the log's index at the start of its upload, and the leader raises the floor past that after 10 to 20 s.
- **Fix:** every 4 s of an upload, its writer stores an empty pin. A pass that lists a new one does not raise the floor above its index.
- **Rejected:** a floor that lags by the largest object's timeout, over 8 minutes, would keep every gradient sum for as long. A reader's pin does not hold the floor, and making it do so would stop all collection during a backup.
- **Cost:** during such an upload, newer garbage stays too.
