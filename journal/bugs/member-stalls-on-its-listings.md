# Store members stalled on their own listings

- **Found by** a model's review of 72c04c1f, and by a model's run of 40,000 phones. It still showed at f48a332c.
- **How it showed:** under steady writes and with no fault, a member's listings stopped returning, and its peers timed out. In the large run, listings were the largest item of
  each member's profile, garbage collection timed out, and 34,600 blobs piled up. At f48a332c, 23,000 did.
- **Cause:** `readdir` has no order, so a listing repeated until a whole pass found no new name, and each page read the flat `blobs/` directory. Once a pass took longer than the
  interval between two blobs, it never ended. A caller's timeout did not end its thread.
- **Fix:** a member lists from an index in memory, with no thread and no disk ([store-members.md](../store-members.md)). It drops a read, write or deletion whose client has gone while it
  waited, and a log's entries never wait behind blobs. A `file:` store, which several processes share, cannot have that index. It reads anything but a log at most four times.
- **Cost:** outside a log, a `file:` store's listing under steady writes may lack a name that was written during the call, although it has a later one. Only the fence needs that order.
  A member's listing shows a file that something else has added or deleted after the next scan: a second or two, and minutes with a million objects.
- **Tests:** `tests/replica/test_index.py` and `test_api.py`.
- **Perhaps the same bug:** with 64 shards and a paused leader, two replicas once "stalled, unexplained" ([leader-election.md](../leader-election.md)). Its symptoms fit, but that run cannot be repeated.
