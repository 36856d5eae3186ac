# A phone with a small `max_bytes` never finished a replay of the last epoch

- **Found by** an independent tester (a model). [The first fix](replay-blocks-byte-limited-phone.md) only deferred the replay.
- **Cause:** Both sides deleted the reference when the last epoch's step was saved, before its phone update. So its replay needed keyframes.
- **Fix:** The reference stays until the batch's steps have their phone updates. The phone then deletes it, and names it in `dropped_batch_ids`.
- **The same mistake elsewhere:** The shard's collector now keeps batches with an uncovered step; a first attempt skipped the whole phone, and kept obsolete references. Under a byte limit, the last update precedes `leave`, which deletes all references. Once the phones' schedule is complete, `join` reports that no step needs a replay.
- **Tests:** `test_replay_fits_a_byte_limit_that_fits_only_later_visits` and the three after it. Two tests of the collector took a phone without phone updates for finished, and now send them.
- **Cost:** 18 bytes for each batch, and one request at the end of training under a byte limit. A phone that never sends its last update keeps its references until the run closes or they are evicted.
- **Limit:** A reference that is lost or evicted still costs keyframes, as for any step.
