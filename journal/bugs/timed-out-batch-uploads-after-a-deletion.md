# A timed-out batch of references kept uploading after a deletion

- **Found by** a model as tester, from reading 1f54900b. It was reproduced with a stand-in store, not with a bucket.
- **How it showed:** a store stalled in a batch's first upload until the batch timed out. A later batch deleted the second reference, and the phone had its confirmation. The first batch then uploaded it.
- **Cause:** a started call is never cancelled, and one call now has up to 128 uploads, which a bucket starts eight at a time and a directory one at a time. At f48a332c a call had one upload, which
  could also arrive late, but no queue behind it.
- **Fix:** after a timeout, the writer clears the batch's objects, and a bucket or directory starts no write of a name that is no longer among them. A later batch repeats the uploads, as before.
- **Cost:** a store that is always too slow for a full batch no longer receives its remainder in the background, which may cost keyframes. This was not measured.
- **Limit:** a request that was sent before its timeout may still take effect after a deletion, as at f48a332c. For a member of `splittune store`, that request is now a whole batch. Such a reference is encrypted
  with a key that no server keeps, and stays until its phone's or its run's references are deleted.
- **Tests:** `test_timed_out_batch_starts_no_upload_after_a_confirmed_deletion` in `tests/shard/test_reference_buffer.py`, and `test_directory_starts_no_write_*` in `tests/objects/test_cache.py`.
