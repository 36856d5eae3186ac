# References of deleted messages outlived an outage of their store

Found by a model as tester. A user deleted 40 messages while the store member with the phone's references restarted. All 14
encrypted references and pages were still on its disk 45 s after every server was healthy, and would have stayed until the run's end.

**Cause.** The shard tried the deletion once, and answered 200, so the phone forgot the batches' IDs. The sweep deletes only what the
ledger shows to be obsolete, and the ledger knows nothing of deleted batches.

**Fix.** Unless every store confirms the deletion, the shard records a `delete-references` order for the phone before it answers. The
sweep applies such orders to each store from a cursor on that store. If the ledger fails too, the request is refused, and the phone
sends the IDs again. The same script now finds 0 of 14.

Two options lost. Retries in the shard's memory end with the shard, which is a spot machine. A refusal until all members answer would stop
every phone that has deleted a message, for as long as one member is down.

**Cost.** Such a phone loses all its references, and so sends one keyframe for each batch. The ledger keeps one order for each such request.

**A late upload** had the same effect, as another model found when it tested that fix. A cut-off shard retried its uploads for 60 s, and so wrote 16
references after the phone had deleted their batches through another shard. A shard now uploads only with a recent view. When that returns, it deletes the names
whose upload was pending, since a request may have arrived late. A request that arrives even later can still leave one copy. The deletion costs at most one keyframe for each
(`test_shard_that_was_cut_off_leaves_no_reference_that_awaited_its_upload`).

**Still open:** a store that returns with a disk from before a confirmed deletion keeps the copies until the phone finishes
(`test_dropped_batch_is_deleted_again_from_an_old_disk`). By the code, so do the private directories of a phone's earlier shards under PostgreSQL.
The phone has erased their keys. An order for every deletion would reach them, but each deleted message would then cost all of its phone's references.

**Test.** `faults/test_shared_references.py::test_references_of_deleted_batches_leave_a_member_that_was_down`
